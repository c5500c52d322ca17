package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"steadykv/internal/grpcserver"
)

// connection is a client connection above TLS.
type connection struct {
	net.Conn
	socket *socket
	// prefix holds the bytes that protocol detection consumed.
	prefix   []byte
	tlsState *tls.ConnectionState
	backlog  responseBacklog

	// The remaining fields are used only for gRPC. The first three are nil for a connection of net/http.
	generation *generation
	monitor    *lossMonitor
	frontend   *frontend
	isSampled  atomic.Bool
	// sliceStart is when the reader began to work on a backlog without yielding, or zero.
	sliceStart time.Time
	// goAwayOffset is the number of TCP bytes up to the end of the first GOAWAY, or 0.
	goAwayOffset atomic.Uint64
	// lastCallTime is frontend.coarseTime at the latest call other than a watch or keepalive.
	lastCallTime atomic.Pointer[time.Time]
	retries      retryTracker
}

func (c *connection) Read(destination []byte) (int, error) {
	if c.frontend != nil && len(c.socket.unread) == 0 {
		c.limitTimeSlice()
	}
	if len(c.prefix) == 0 {
		length, err := c.Conn.Read(destination)
		if err != nil && c.frontend != nil && !errors.Is(err, net.ErrClosed) && !c.generation.isDraining.Load() {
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
func (c *connection) limitTimeSlice() {
	switch {
	case !c.socket.hasBacklog:
		c.sliceStart = time.Time{}
	case c.sliceStart.IsZero():
		c.sliceStart = time.Now()
	default:
		c.sliceStart = c.frontend.overload.yieldIfCongested(c.sliceStart)
	}
}

func (c *connection) Write(data []byte) (int, error) {
	if c.generation == nil {
		return c.Conn.Write(data)
	}
	if c.monitor != nil && !c.isSampled.Load() {
		c.monitor.offer(c)
	}
	length, err := c.Conn.Write(data)
	if err == nil && c.generation.isDraining.Load() && c.goAwayOffset.Load() == 0 && bytes.Contains(data, []byte(grpcserver.DrainReason)) {
		c.goAwayOffset.Store(countWrittenBytes(c.socket.raw))
	}
	return length, err
}

func (c *connection) Close() error {
	if c.generation != nil {
		c.generation.remove(c)
	}
	return c.Conn.Close()
}

// hasReceivedGoAway reports whether the client's kernel acknowledged the first GOAWAY.
func (c *connection) hasReceivedGoAway() bool {
	offset := c.goAwayOffset.Load()
	sample, ok := readLinkSample(c.socket.raw)
	return !ok || offset != 0 && sample.acknowledgedBytes >= offset
}

// reset closes the connection with a TCP reset, which does not wait behind unacknowledged data.
func (c *connection) reset() {
	if conn, isTCP := c.socket.Conn.(*net.TCPConn); isTCP {
		_ = conn.SetLinger(0)
	}
	c.socket.Close()
}

// getCommonName returns the common name of the client's verified certificate, or "".
func (c *connection) getCommonName() string {
	if c.tlsState == nil || len(c.tlsState.VerifiedChains) == 0 {
		return ""
	}
	return c.tlsState.VerifiedChains[0][0].Subject.CommonName
}

type connectionKey struct{}

// getConnection returns the client connection of a gRPC call. It is nil for
// calls from the gateway and from peers.
func getConnection(ctx context.Context) *connection {
	conn, _ := ctx.Value(connectionKey{}).(*connection)
	return conn
}
