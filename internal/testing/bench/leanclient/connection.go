package leanclient

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// connectTimeout is that of grpc-go.
const connectTimeout = 20 * time.Second

// connection moves bytes between a non-blocking socket and a polled gRPC connection.
type connection struct {
	loop     *Loop
	endpoint *endpoint
	// descriptor is -1 after close.
	descriptor int
	grpc       *grpcclient.Connection
	// unwritten is the output that the socket has not accepted.
	unwritten   []byte
	isUnflushed bool
}

// dialSocket returns a connected, non-blocking socket that Go's runtime does not poll.
func dialSocket(ctx context.Context, address string) (descriptor int, err error) {
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, err)
}

func (l *Loop) addConnection(e *endpoint, descriptor int) *connection {
	c := &connection{loop: l, endpoint: e, descriptor: descriptor, grpc: grpcclient.NewPolled(e.address), unwritten: []byte(http2.ClientPreface)}
	l.connections[descriptor] = c
	c.markUnflushed()
	if err := l.poller.add(descriptor); err != nil {
		c.close(err)
	}
	return c
}

func (c *connection) isUsable() bool { return c.grpc.Context().Err() == nil }

// hasSettings reports whether the server has begun the protocol.
func (c *connection) hasSettings() bool { return c.grpc.CountReads() > 0 }

func (c *connection) markUnflushed() {
	if !c.isUnflushed {
		c.isUnflushed = true
		c.loop.unflushed = append(c.loop.unflushed, c)
	}
}

func (c *connection) read() {
	length, err := readSocket(c.descriptor, c.loop.readBuffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
	case err != nil:
		c.close(err)
	case length == 0:
		c.close(io.EOF)
	default:
		c.grpc.Feed(c.loop.readBuffer[:length])
		c.markUnflushed()
	}
}

// flush reports whether no output is left.
func (c *connection) flush() (isFlushed bool) {
	if c.grpc.IsClosed() {
		c.close(net.ErrClosed)
	}
	c.unwritten = c.write(c.unwritten)
	for len(c.unwritten) == 0 {
		output := c.grpc.TakeOutput()
		if output == nil {
			c.isUnflushed = false
			return true
		}
		c.unwritten = append(c.unwritten, c.write(*output)...)
		grpcwire.ReleaseBuffer(output)
	}
	return false
}

// write returns the part of data that is still to be written.
func (c *connection) write(data []byte) []byte {
	if len(data) == 0 || c.descriptor < 0 {
		return nil
	}
	length, err := writeSocket(c.descriptor, data)
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		c.close(err)
		return nil
	}
	return data[length:]
}

func (c *connection) close(cause error) {
	if c.descriptor < 0 {
		return
	}
	c.grpc.Close(cause)
	c.loop.poller.remove(c.descriptor)
	delete(c.loop.connections, c.descriptor)
	_ = syscall.Close(c.descriptor)
	c.descriptor = -1
}
