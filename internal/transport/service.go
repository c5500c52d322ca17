package transport

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// serviceBacklog bounds the connections that wait for Accept.
const serviceBacklog = 64

type serviceListener struct {
	address net.Addr
	backlog chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *serviceListener) Addr() net.Addr { return l.address }

func (l *serviceListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.backlog:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *serviceListener) Close() error {
	l.cancel()
	for {
		select {
		case conn := <-l.backlog:
			conn.Close()
		default:
			return nil
		}
	}
}

// Listen returns the listener for service. Its connections come from members of
// the same cluster. They end when that member is removed or the transport closes.
func (t *Transport) Listen(service Service) net.Listener {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	listener := t.services[service]
	if listener == nil || listener.ctx.Err() != nil {
		listener = &serviceListener{address: &net.TCPAddr{}, backlog: make(chan net.Conn, serviceBacklog)}
		if len(t.listeners) > 0 {
			listener.address = t.listeners[0].Addr()
		}
		listener.ctx, listener.cancel = context.WithCancel(t.ctx)
		t.services[service] = listener
	}
	return listener
}

// Dial opens a connection to service on peer, which must be in SetPeers.
func (t *Transport) Dial(ctx context.Context, peer uint64, service Service) (conn net.Conn, err error) {
	if t.ctx.Err() != nil {
		return nil, ErrClosed
	}
	l := t.getLink(peer)
	if l == nil {
		return nil, fmt.Errorf("member %x is not a known peer", peer)
	}
	err = l.dial(ctx, func(socket *peerSocket, stream net.Conn) error {
		if _, err := exchangeHandshake(stream, l.newRequest(byte(service))); err != nil {
			return err
		}
		conn = l.newServiceConn(socket, stream, service)
		return nil
	})
	return conn, err
}

// acceptService answers a valid service request. It returns a Rejection unsent.
func (l *link) acceptService(socket *peerSocket, stream net.Conn, service Service) error {
	l.transport.mutex.RLock()
	listener := l.transport.services[service]
	l.transport.mutex.RUnlock()
	if listener == nil || listener.ctx.Err() != nil {
		return RejectionUnavailable
	}
	if err := writeResponse(stream, handshakeResponse{}); err != nil {
		return err
	}
	conn := l.newServiceConn(socket, stream, service)
	select {
	case listener.backlog <- conn:
		if listener.ctx.Err() != nil {
			return listener.Close()
		}
		return nil
	default:
		conn.Close()
		return fmt.Errorf("service %d has %d connections waiting", service, serviceBacklog)
	}
}

// serviceConn counts a service's traffic, and paces it if it has low priority.
type serviceConn struct {
	net.Conn
	socket      *peerSocket
	link        *link
	stopClosing func() bool

	writeMutex sync.Mutex
	pacer      *backgroundPacer // nil at normal priority
}

func (l *link) newServiceConn(socket *peerSocket, stream net.Conn, service Service) net.Conn {
	_ = socket.SetDeadline(time.Time{}) // A failure here recurs on first use.
	conn := &serviceConn{Conn: stream, socket: socket, link: l}
	conn.stopClosing = context.AfterFunc(l.ctx, func() { socket.Close() })
	socket.control(tolerateLoss)
	if service == ServiceCatchUp {
		socket.limitUnsentBytes()
		conn.pacer = &backgroundPacer{}
	}
	return conn
}

func (c *serviceConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.link.metrics.receivedBytes.Add(float64(count))
	return count, err
}

func (c *serviceConn) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for err == nil && total < len(data) {
		if c.pacer != nil {
			c.pacer.updateSocket(c.socket, c.link)
		}
		var count int
		count, err = c.Conn.Write(data[total:min(len(data), total+maxFrameBytes)])
		c.link.metrics.sentBytes.Add(float64(count))
		total += count
	}
	return total, err
}

func (c *serviceConn) Close() error {
	c.stopClosing()
	return c.Conn.Close()
}
