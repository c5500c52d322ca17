package frontend

import (
	"net"
	"sync"
)

// connectionQueue is a net.Listener that yields the connections passed to offer.
type connectionQueue struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue() *connectionQueue {
	return &connectionQueue{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// offer waits until conn is accepted. It closes conn if the queue is closed first.
func (q *connectionQueue) offer(conn net.Conn) {
	select {
	case q.connections <- conn:
	case <-q.closed:
		conn.Close()
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.connections:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return &net.UnixAddr{Name: "in-process", Net: "unix"} }
