package frontend

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"steadykv/internal/grpcserver"
)

// clockOrigin lets a monotonic time be stored as an integer.
var clockOrigin = time.Now()

// Connection is a client connection above TLS.
type Connection struct {
	net.Conn
	socket *socket
	// prefix holds the bytes that protocol detection consumed.
	prefix   []byte
	tlsState *tls.ConnectionState

	// The remaining fields are used only for gRPC. The first two are nil for a connection of net/http.
	grpc                  *grpcserver.Connection
	frontend              *Frontend
	isSampled, isDraining atomic.Bool
	// sliceStart is when the reader began to work on a backlog without yielding, or zero.
	sliceStart time.Time
	// goAwayOffset is the number of TCP bytes up to the end of the first GOAWAY, or 0.
	goAwayOffset atomic.Uint64
	// lastCallTime is the argument of the latest RecordCall, as an offset from clockOrigin.
	lastCallTime atomic.Int64
}

func (c *Connection) Read(destination []byte) (int, error) {
	if c.frontend != nil && len(c.socket.unread) == 0 {
		c.limitTimeSlice()
	}
	if len(c.prefix) == 0 {
		length, err := c.Conn.Read(destination)
		if err != nil && c.frontend != nil && !errors.Is(err, net.ErrClosed) && !c.isDraining.Load() {
			c.frontend.disconnections.waitForTurn(c.frontend.ctx)
		}
		return length, err
	}
	length := copy(destination, c.prefix)
	if c.prefix = c.prefix[length:]; len(c.prefix) == 0 {
		c.prefix = nil
	}
	return length, nil
}

// limitTimeSlice runs before each read from the kernel.
func (c *Connection) limitTimeSlice() {
	switch {
	case !c.socket.hasBacklog:
		c.sliceStart = time.Time{}
	case c.sliceStart.IsZero():
		c.sliceStart = time.Now()
	default:
		c.sliceStart = c.frontend.readers.yieldIfCongested(c.sliceStart)
	}
}

func (c *Connection) Write(data []byte) (int, error) {
	if c.frontend != nil && !c.isSampled.Load() {
		c.frontend.monitor.offer(c)
	}
	return c.Conn.Write(data)
}

// Close closes the connection, after TLS's closing alert.
func (c *Connection) Close() error {
	if c.frontend != nil {
		c.frontend.removeConnection(c)
	}
	return c.Conn.Close()
}

// Drain sends GOAWAY on a gRPC connection, without blocking. The calls in progress
// continue, and the connection closes after the last one.
func (c *Connection) Drain() {
	c.isDraining.Store(true)
	c.grpc.Drain(func() { c.goAwayOffset.Store(countWrittenBytes(c.socket.raw)) })
}

// IsDraining reports whether Drain was called.
func (c *Connection) IsDraining() bool { return c.isDraining.Load() }

// IsClosed reports whether the socket is closed.
func (c *Connection) IsClosed() bool { return c.socket.budget.Load() == nil }

// AccelerateRetransmissions makes the kernel repeat lost data sooner, and abandon a silent client after seconds.
func (c *Connection) AccelerateRetransmissions() {
	shortenRetransmissionTimeout(c.socket.raw)
	limitRetransmissionBackoff(c.socket.raw)
}

// RecordCall stores the time of a call other than a watch or keepalive.
func (c *Connection) RecordCall(now time.Time) { c.lastCallTime.Store(int64(now.Sub(clockOrigin))) }

// HasCallSince reports whether RecordCall has stored a time after startTime.
func (c *Connection) HasCallSince(startTime time.Time) bool {
	return c.lastCallTime.Load() > max(0, int64(startTime.Sub(clockOrigin)))
}

// CloseSocket closes the connection without blocking. The kernel still sends the data that it has.
func (c *Connection) CloseSocket() { c.socket.Close() }

// UsesTLS reports whether the connection is encrypted.
func (c *Connection) UsesTLS() bool { return c.tlsState != nil }

// HasReceivedGoAway reports whether the client's kernel acknowledged the first GOAWAY.
func (c *Connection) HasReceivedGoAway() bool {
	offset := c.goAwayOffset.Load()
	sample, ok := readLinkSample(c.socket.raw)
	return !ok || offset != 0 && sample.acknowledgedBytes >= offset
}

// Reset closes the connection with a TCP reset, which does not wait behind unacknowledged data.
func (c *Connection) Reset() {
	if conn, isTCP := c.socket.Conn.(*net.TCPConn); isTCP {
		_ = conn.SetLinger(0)
	}
	c.socket.Close()
}

// GetCommonName returns the common name of the client's verified certificate, or "".
func (c *Connection) GetCommonName() string {
	if c.tlsState == nil || len(c.tlsState.VerifiedChains) == 0 {
		return ""
	}
	return c.tlsState.VerifiedChains[0][0].Subject.CommonName
}

// GetWrittenBytes returns the number of bytes that the kernel has accepted.
func (c *Connection) GetWrittenBytes() int64 { return c.socket.io.writtenBytes.Load() }
