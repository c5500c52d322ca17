package grpcserver

import (
	"context"
	"io"
	"net"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/wait"
)

const readBufferBytes = 32 << 10

// Transport carries a Connection. Its owner passes the input to Connection.Receive,
// and calls Connection.Close at the end of the input.
type Transport interface {
	// Write may block until Close, which is called once.
	io.WriteCloser
	// SetReading pauses or resumes the calls of Receive, of which those for data that
	// is read already may still follow. It must not block.
	SetReading(isEnabled bool)
	// HasUndeliveredData reports whether the client has yet to acknowledge data of a Write.
	HasUndeliveredData() bool
}

// blockingTransport is the Transport of a net.Conn.
type blockingTransport struct {
	net.Conn
	isPaused, isClosed atomic.Bool
	changed            chan struct{}
}

func (t *blockingTransport) SetReading(isEnabled bool) {
	t.isPaused.Store(!isEnabled)
	wait.Notify(t.changed)
}

func (*blockingTransport) HasUndeliveredData() bool { return false }

func (t *blockingTransport) Close() error {
	t.isClosed.Store(true)
	wait.Notify(t.changed)
	return t.Conn.Close()
}

// AddConnection is AddTransport with a goroutine and a buffer that read conn.
func (s *Server) AddConnection(ctx context.Context, conn net.Conn) *Connection {
	t := &blockingTransport{Conn: conn, changed: make(chan struct{}, 1)}
	c := s.AddTransport(ctx, t)
	go func() {
		defer c.Close()
		for buffer := make([]byte, readBufferBytes); !t.isClosed.Load(); {
			if t.isPaused.Load() {
				<-t.changed
				continue
			}
			length, err := conn.Read(buffer)
			c.Receive(buffer[:length])
			if err != nil {
				return
			}
		}
	}()
	return c
}
