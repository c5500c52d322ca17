package frontend

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/testing/require"
)

// timedPipe is one end of a net.Pipe. It sums the time between its calls, in which its side computes.
type timedPipe struct {
	net.Conn
	resumedAt time.Time
	total     *time.Duration
}

func (p *timedPipe) transfer(call func([]byte) (int, error), data []byte) (int, error) {
	*p.total += time.Since(p.resumedAt)
	defer func() { p.resumedAt = time.Now() }()
	return call(data)
}

func (p *timedPipe) Read(data []byte) (int, error)  { return p.transfer(p.Conn.Read, data) }
func (p *timedPipe) Write(data []byte) (int, error) { return p.transfer(p.Conn.Write, data) }

func (p *timedPipe) runHandshake(newConn func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	p.resumedAt = time.Now()
	defer func() { *p.total += time.Since(p.resumedAt) }()
	return newConn(p, config).Handshake()
}

// BenchmarkMutualHandshake measures crypto/tls without sockets, which bounds a fleet's reconnection. Run it with -cpu 1.
func BenchmarkMutualHandshake(b *testing.B) {
	authority := require.Value(localca.NewAuthority())
	serverConfig, clientConfig := require.Value(authority.IssueTLSConfig("server", "server")), require.Value(authority.IssueTLSConfig("client"))
	clientConfig.ServerName = "server"
	var serverTime, clientTime time.Duration
	for b.Loop() {
		serverEnd, clientEnd := net.Pipe()
		clientResult := make(chan error)
		go func() {
			clientResult <- (&timedPipe{Conn: clientEnd, total: &clientTime}).runHandshake(tls.Client, clientConfig)
		}()
		if err := (&timedPipe{Conn: serverEnd, total: &serverTime}).runHandshake(tls.Server, serverConfig); err != nil {
			b.Fatal(err)
		}
		if err := <-clientResult; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(serverTime.Microseconds())/float64(b.N), "server-µs/op")
	b.ReportMetric(float64(clientTime.Microseconds())/float64(b.N), "client-µs/op")
}
