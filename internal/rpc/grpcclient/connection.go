// Package grpcclient is the client side of gRPC over HTTP/2, for encoded messages.
//
// A connection has one goroutine, which reads, and no large buffer while it is idle. No method of
// a Stream blocks, so one goroutine can wait for the streams of several connections. A caller writes
// its own request to the socket. Nothing is repeated, and no error of the transport looks like a
// server's status. See journal/hedging.md.
package grpcclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// StreamWindowBytes bounds what a stream buffers before its owner takes or accepts a message.
	StreamWindowBytes = 256 << 10
	// The window of a stream whose owner keeps up grows to maxStreamWindowBytes, and those of a connection by maxWindowGrowthBytes in all.
	maxStreamWindowBytes, maxWindowGrowthBytes = 4 << 20, 32 << 20
	// connectionWindowBytes is large, so that an unread stream blocks no other.
	connectionWindowBytes = 1 << 30
	// idleReadBytes holds most responses to writes. After a read that fills it, the next one uses busyReadBytes.
	idleReadBytes, busyReadBytes = 1 << 10, 64 << 10
)

var (
	// ErrUnsent ends a stream that the server has not processed and never will.
	ErrUnsent = errors.New("the server did not accept the stream")
	// ErrLost is wrapped by every other error that ends a stream without a status from the server.
	ErrLost = errors.New("the stream ended without a status")

	errGoAway = errors.New("the server sent GOAWAY")
)

// Config holds the parameters of Connect.
type Config struct {
	// Authority is the host and port of the server.
	Authority string
	// TLS, if not nil, must have the server's name and the protocol "h2".
	TLS *tls.Config
	// Handshake, if not nil, replaces TLS.
	Handshake func(ctx context.Context, authority string, conn net.Conn) (net.Conn, error)
}

// SendQueue is the kernel's state of the bytes that a connection has written.
type SendQueue struct {
	UnsentBytes, AcknowledgedBytes uint64
	// IsFull is set while the kernel accepts no more. Its buffer is small on a slow link.
	IsFull bool
}

// Connection is one HTTP/2 connection. It is safe for concurrent use.
type Connection struct {
	// socket is nil on a polled connection.
	socket *socket
	// transport is socket, or TLS above it.
	transport         net.Conn
	authority, scheme string
	// usable ends, with the reason as its cause, once no stream can be opened.
	usable       context.Context
	markUnusable context.CancelCauseFunc
	readCount    atomic.Uint64
	// ordersCancellations is set by grpcwire.SettingOrdersCancellations.
	ordersCancellations atomic.Bool

	// Only the reading goroutine uses these.
	input  grpcwire.Input
	joiner grpcwire.HeaderJoiner
	table  grpcwire.HeaderTable

	// mutex guards the fields below and those of the streams.
	mutex                    sync.Mutex
	isClosed, closesWhenIdle bool
	streams                  map[uint32]*Stream
	nextStreamID             uint32
	// unopened wait for output space or for fewer than maxStreams, and senders for output space or sendWindow.
	unopened, senders             []*Stream
	maxStreams                    int
	sendWindow, initialSendWindow int
	// unacknowledgedBytes were received since the last WINDOW_UPDATE of the connection.
	unacknowledgedBytes int
	windowGrowthBytes   int
	output              grpcwire.Output
	// isFlushing is set while one goroutine has the right to write.
	isFlushing bool
}

// Connect takes over conn. ctx bounds the TLS handshake.
func Connect(ctx context.Context, conn net.Conn, config Config) (*Connection, error) {
	c := newConnection(config.Authority)
	c.socket = newSocket(conn)
	transport, err := config.secureConnection(ctx, c.socket)
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	c.transport = transport
	if config.TLS != nil || config.Handshake != nil {
		c.scheme = "https"
	}
	// A failure ends the reading goroutine.
	_, _ = c.transport.Write([]byte(http2.ClientPreface))
	c.addInitialFrames()
	go c.readFrames()
	return c, nil
}

func (config Config) secureConnection(ctx context.Context, conn net.Conn) (net.Conn, error) {
	switch {
	case config.Handshake != nil:
		return config.Handshake(ctx, config.Authority, conn)
	case config.TLS != nil:
		secured := tls.Client(conn, config.TLS)
		return secured, secured.HandshakeContext(ctx)
	}
	return conn, nil
}

func newConnection(authority string) *Connection {
	c := &Connection{
		authority: authority, scheme: "http", streams: map[uint32]*Stream{}, nextStreamID: 1,
		maxStreams: math.MaxInt32, sendWindow: grpcwire.InitialWindowBytes, initialSendWindow: grpcwire.InitialWindowBytes,
	}
	c.usable, c.markUnusable = context.WithCancelCause(context.Background())
	return c
}

func (c *Connection) addInitialFrames() {
	c.output.AddSettings([]http2.Setting{
		{ID: http2.SettingEnablePush}, {ID: http2.SettingInitialWindowSize, Val: StreamWindowBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: grpcwire.MaxHeaderListBytes},
	})
	c.output.AddWindowUpdate(0, connectionWindowBytes-grpcwire.InitialWindowBytes)
}

// Context ends once no stream can be opened. Its cause is the reason.
func (c *Connection) Context() context.Context { return c.usable }

// CountReads returns a number that grows whenever data arrives.
func (c *Connection) CountReads() uint64 { return c.readCount.Load() }

// OrdersCancellations reports whether the server has sent grpcwire.SettingOrdersCancellations, which precedes its first response.
func (c *Connection) OrdersCancellations() bool { return c.ordersCancellations.Load() }

// CountStreams returns the streams that are open or wait to be opened, and the server's limit.
func (c *Connection) CountStreams() (count, limit int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.streams) + len(c.unopened), c.maxStreams
}

// IsClosed reports whether the connection has ended.
func (c *Connection) IsClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed
}

// Close ends all streams because of cause. It does not block, and may be called again.
func (c *Connection) Close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *Connection) closeLocked(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.rejectStreams(cause)
	for _, s := range c.streams {
		s.finish(fmt.Errorf("%w: %s", ErrLost, cause.Error()))
	}
	if !c.isPolled() {
		c.socket.Close()
	}
}

// CloseWhenIdle closes the connection once it has no stream.
func (c *Connection) CloseWhenIdle() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.closesWhenIdle = true
}

func (c *Connection) rejectStreams(cause error) {
	c.markUnusable(cause)
	unopened := c.unopened
	c.closesWhenIdle, c.unopened = true, nil
	for _, s := range unopened {
		s.finish(ErrUnsent)
	}
}

func (c *Connection) readFrames() {
	idleBuffer, isBusy := make([]byte, idleReadBytes), false
	for {
		var pooled *pool.Buffer
		buffer := idleBuffer
		if isBusy {
			pooled = pool.Get(busyReadBytes)
			buffer = pooled.Data[:busyReadBytes]
		}
		length, err := c.transport.Read(buffer)
		c.readCount.Add(1)
		if err = errors.Join(c.receive(buffer[:length]), err); err != nil {
			c.Close(err)
			return
		}
		pooled.Release()
		// TLS returns one record at a time, so an incomplete frame also predicts more data.
		isBusy = length == len(buffer) || !c.input.IsEmpty()
	}
}

// flushAndUnlock makes one write at most on the calling goroutine, which never blocks.
func (c *Connection) flushAndUnlock() {
	defer c.mutex.Unlock()
	if c.closesWhenIdle && len(c.streams) == 0 && len(c.unopened) == 0 {
		c.closeLocked(net.ErrClosed)
	}
	if !c.fillOutput() || c.isFlushing || c.isPolled() {
		return
	}
	c.isFlushing = true
	if !c.socket.hasBacklog() {
		c.writeOutput()
		c.isFlushing = c.fillOutput()
	}
	if c.isFlushing {
		go c.flushAll()
	}
}

func (c *Connection) flushAll() {
	for hasOutput := true; hasOutput; {
		c.socket.waitUntilSent()
		c.mutex.Lock()
		c.writeOutput()
		hasOutput = c.fillOutput()
		c.isFlushing = hasOutput
		c.mutex.Unlock()
	}
}

// writeOutput releases the mutex meanwhile.
func (c *Connection) writeOutput() {
	buffer := c.output.TakeBuffer()
	c.mutex.Unlock()
	_, err := c.transport.Write(*buffer)
	grpcwire.ReleaseBuffer(buffer)
	c.mutex.Lock()
	if err != nil {
		c.closeLocked(err)
	}
}

// fillOutput adds one frame of each waiting stream in turn, and reports whether there is anything to write.
func (c *Connection) fillOutput() bool {
	for !c.isClosed && c.output.GetLength() < grpcwire.WriteBytes {
		if len(c.unopened) > 0 && len(c.streams) < c.maxStreams {
			popStream(&c.unopened).addHeaders()
		} else if len(c.senders) > 0 && c.sendWindow > 0 {
			popStream(&c.senders).addData()
		} else {
			break
		}
	}
	return !c.isClosed && c.output.GetLength() > 0
}

// popStream keeps the array of a queue that it empties, so that the usual queue of one allocates nothing.
func popStream(queue *[]*Stream) (first *Stream) {
	first, (*queue)[0] = (*queue)[0], nil
	if len(*queue) == 1 {
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[1:]
	}
	return first
}

func removeStream(queue *[]*Stream, s *Stream) {
	if index := slices.Index(*queue, s); index >= 0 {
		*queue = slices.Delete(*queue, index, index+1)
	}
}
