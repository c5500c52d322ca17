package frontend

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// clockOrigin lets a monotonic time be stored as an integer.
var clockOrigin = time.Now()

// Connection is a client connection above TLS.
type Connection struct {
	net.Conn
	socket   *socket
	listener *listener
	// prefix holds the bytes that protocol detection consumed.
	prefix     []byte
	commonName string
	// readmissionTime is when delayReconnection released the connection, or zero.
	readmissionTime time.Time

	// The remaining fields are used only for HTTP/2. frontend is nil for a connection of ServeMixedHTTP2 too.
	grpc                  *grpcserver.Connection
	frontend              *Frontend
	isSampled, isDraining atomic.Bool
	// startOffset is when the gRPC server got the connection, as an offset from clockOrigin.
	startOffset time.Duration
	// polled is nil unless a poller reads the connection.
	polled  *polledSocket
	records recordBuffer
	client  client
	loss    lossDetector
}

func (c *Connection) Read(destination []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(destination)
	}
	return takeBytes(destination, &c.prefix), nil
}

// takeBytes moves bytes from source to destination, and sets an emptied source to nil.
func takeBytes(destination []byte, source *[]byte) int {
	length := copy(destination, *source)
	*source = (*source)[length:]
	if len(*source) == 0 {
		*source = nil
	}
	return length
}

func (c *Connection) Write(data []byte) (int, error) {
	if c.frontend != nil && !c.isSampled.Load() {
		c.frontend.monitor.offer(c)
	}
	length, err := c.Conn.Write(data)
	if err == nil && c.polled != nil {
		c.detectLoss()
		err = c.polled.waitUntilSent()
	}
	return length, err
}

// SetReading implements grpcserver.Transport.
func (c *Connection) SetReading(isEnabled bool) { c.polled.setPaused(!isEnabled) }

// Close closes the connection, after TLS's closing alert.
func (c *Connection) Close() error {
	if c.frontend != nil {
		c.frontend.removeConnection(c)
	}
	return c.Conn.Close()
}

// HasUndeliveredData implements grpcserver.Transport.
func (c *Connection) HasUndeliveredData() bool { return countUnacknowledgedBytes(c.socket.raw) > 0 }

// drain sends GOAWAY on a gRPC connection, without blocking. The calls in progress
// continue, and the connection closes after the last one.
func (c *Connection) drain() {
	c.markDraining()
	c.grpc.Drain()
}

func (c *Connection) drainForStop() {
	c.markDraining()
	c.grpc.DrainForStop()
}

// markDraining returns false if the connection was draining already.
func (c *Connection) markDraining() bool {
	if c.isDraining.Swap(true) {
		return false
	}
	c.frontend.connectionCounts.removeConnection(c)
	c.frontend.drainedCount.Add(1)
	return true
}

// IsDraining reports whether the client was sent a GOAWAY.
func (c *Connection) IsDraining() bool { return c.isDraining.Load() }

// getSource returns the client's address, which is invalid for a Unix socket.
func (c *Connection) getSource() netip.Addr {
	address, _ := c.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr().Unmap().WithZone("")
}

// IsClosed reports whether the socket is closed.
func (c *Connection) IsClosed() bool { return c.socket.budget.Load() == nil }

// IsClosedByClient reports whether the socket is closed, or the client has closed its half.
func (c *Connection) IsClosedByClient() bool { return c.IsClosed() || isClosedByPeer(c.socket.raw) }

// CloseSocket closes the connection without blocking. The kernel still sends the data that it has.
func (c *Connection) CloseSocket() {
	if c.polled == nil {
		c.socket.Close()
		return
	}
	// attachConnection sets grpc under the mutex.
	c.polled.poller.frontend.removeConnection(c)
	if c.grpc.HasOpenWrites() {
		// WaitForCancellations does not find a closed socket.
		c.grpc.CancelOpenWrites()
	}
	c.socket.Close()
	c.grpc.Close()
}

// UsesTLS reports whether the connection is encrypted.
func (c *Connection) UsesTLS() bool {
	_, usesTLS := c.Conn.(*tls.Conn)
	return usesTLS
}

// GetCommonName returns the common name of the client's verified certificate, or "".
func (c *Connection) GetCommonName() string { return c.commonName }

// GetWrittenBytes returns the number of bytes that the kernel has accepted, and those of a blocked write.
func (c *Connection) GetWrittenBytes() int64 { return c.socket.writtenBytes.Load() }

// Reset closes the connection with a TCP reset, which does not wait behind unacknowledged data.
func (c *Connection) Reset() {
	_ = c.socket.raw.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
	})
	c.CloseSocket()
}
