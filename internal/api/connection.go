package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// goAwayMarker is the debug data of the GOAWAY frame that grpc.Server.GracefulStop sends.
var goAwayMarker = []byte("graceful_stop")

// connection is a client connection above TLS. It is also the gRPC AuthInfo of its calls.
type connection struct {
	net.Conn
	socket *socket
	// prefix holds the bytes that protocol detection consumed.
	prefix   []byte
	tlsState *tls.ConnectionState

	// The remaining fields are used only for gRPC.
	generation *generation
	monitor    *lossMonitor
	isSampled  atomic.Bool
	// goAwayOffset is the number of TCP bytes up to the end of the first GOAWAY, or 0.
	goAwayOffset atomic.Uint64
	// lastCallTime is frontend.coarseTime at the latest call other than a watch or keepalive.
	lastCallTime atomic.Pointer[time.Time]
	retries      retryTracker
}

func (c *connection) AuthType() string { return "steadykv" }

func (c *connection) Read(destination []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(destination)
	}
	length := copy(destination, c.prefix)
	if c.prefix = c.prefix[length:]; len(c.prefix) == 0 {
		c.prefix = nil
	}
	return length, nil
}

func (c *connection) Write(data []byte) (int, error) {
	if c.generation == nil {
		return c.Conn.Write(data)
	}
	if c.monitor != nil && !c.isSampled.Load() {
		c.monitor.offer(c)
	}
	length, err := c.Conn.Write(data)
	if err == nil && c.generation.isDraining.Load() && c.goAwayOffset.Load() == 0 && bytes.Contains(data, goAwayMarker) {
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

// getConnection returns the client connection of a gRPC call. It is nil for
// calls from the gateway and from peers.
func getConnection(ctx context.Context) *connection {
	caller, ok := peer.FromContext(ctx)
	if !ok {
		return nil
	}
	conn, _ := caller.AuthInfo.(*connection)
	return conn
}

// grpcConnection is a connection as gRPC reads it.
type grpcConnection struct {
	*connection
	deferrer *pingDeferrer
	overload *overloadGuard
}

func (c grpcConnection) Read(destination []byte) (int, error) {
	if c.socket.hasBacklog {
		c.socket.hasBacklog = false
		c.overload.yieldIfCongested()
	}
	return c.deferrer.Read(destination)
}

// establishedCredentials gives gRPC the connections whose TLS handshake is already complete.
type establishedCredentials struct{ overload *overloadGuard }

func (c establishedCredentials) ServerHandshake(conn net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	established := conn.(*connection)
	return grpcConnection{established, newPingDeferrer(established), c.overload}, established, nil
}

func (establishedCredentials) ClientHandshake(context.Context, string, net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (establishedCredentials) Info() grpccredentials.ProtocolInfo {
	return grpccredentials.ProtocolInfo{}
}
func (c establishedCredentials) Clone() grpccredentials.TransportCredentials { return c }
func (establishedCredentials) OverrideServerName(string) error               { return errors.ErrUnsupported }
