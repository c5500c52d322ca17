package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// serviceBacklog bounds the connections that wait for Accept.
	serviceBacklog = 64
	// maxServiceFrameBytes bounds the bytes that can arrive without a Read returning, so that a read timeout tells a slow link from a dead one.
	maxServiceFrameBytes = 16 << 10
)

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

// Dial opens a connection to service on peer, in whichever direction connections can be opened.
func (t *Transport) Dial(ctx context.Context, peer uint64, service Service) (net.Conn, error) {
	if t.ctx.Err() != nil {
		return nil, ErrClosed
	}
	l := t.ensureServiceLink(peer)
	if l == nil {
		return nil, fmt.Errorf("member %x is not a known peer", peer)
	}
	return l.connectService(ctx, service)
}

// ensureServiceLink is getLink, but gives an unlinked peer a link that dials no session.
func (t *Transport) ensureServiceLink(peer uint64) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	urls := t.peerURLs[peer]
	if urls == nil || t.removed[peer] || !slices.Contains(t.unlinked, peer) || t.identity.Load() == nil || t.ctx.Err() != nil {
		return t.links[peer]
	}
	l := t.ensureLink(peer)
	l.isUnlinked.Store(true)
	l.urls.Store(&urls)
	return l
}

func (l *link) dialService(ctx context.Context, service Service, segmentLimit int) (conn net.Conn, err error) {
	err = l.dial(ctx, segmentLimit, func(socket *peerSocket, stream net.Conn) error {
		_, err := exchangeHandshake(stream, l.newRequest(byte(service)))
		if err == nil {
			conn = l.newServiceConn(socket, stream, service)
		}
		return err
	})
	return conn, err
}

// acceptService answers a valid service request. It returns a Rejection unsent.
func (l *link) acceptService(socket *peerSocket, stream net.Conn, request *handshakeRequest) error {
	service := Service(request.purpose)
	listener := l.transport.findListener(service)
	if listener == nil {
		return RejectionUnavailable
	}
	if err := writeResponse(stream, request, handshakeResponse{}); err != nil {
		return err
	}
	return listener.enqueueConnection(l.newServiceConn(socket, stream, service))
}

// findListener returns nil if service has no open listener.
func (t *Transport) findListener(service Service) *serviceListener {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if listener := t.services[service]; listener != nil && listener.ctx.Err() == nil {
		return listener
	}
	return nil
}

func (l *serviceListener) enqueueConnection(conn net.Conn) error {
	select {
	case l.backlog <- conn:
		if l.ctx.Err() != nil {
			return l.Close()
		}
		return nil
	default:
		conn.Close()
		return fmt.Errorf("the service has %d connections waiting", serviceBacklog)
	}
}

// serviceConn counts a service's traffic, and paces it if it has low priority.
// It carries the bytes in frames with checksums. A corrupted frame ends the
// connection before any of its bytes is read.
type serviceConn struct {
	net.Conn
	socket      *peerSocket
	link        *link
	stopClosing func() bool

	readMutex  sync.Mutex
	frames     *bufio.Reader
	unread     []byte // the rest of the last frame's payload
	readOffset uint64

	writeMutex  sync.Mutex
	writeBuffer []byte
	writeOffset uint64
	pacer       *backgroundPacer // nil at normal priority
}

func (l *link) newServiceConn(socket *peerSocket, stream net.Conn, service Service) net.Conn {
	_ = socket.SetDeadline(time.Time{}) // A failure here recurs on first use.
	conn := &serviceConn{Conn: stream, socket: socket, link: l, frames: bufio.NewReaderSize(stream, frameHeaderBytes+maxFrameBytes)}
	conn.stopClosing = context.AfterFunc(l.ctx, func() { socket.Close() })
	socket.control(tolerateLoss)
	if service == ServiceCatchUp {
		socket.limitUnsentBytes()
		conn.pacer = &backgroundPacer{}
	}
	return conn
}

func (c *serviceConn) Read(buffer []byte) (int, error) {
	count, err := c.readPayload(buffer)
	c.link.metrics.receivedBytes.Add(float64(count))
	return count, err
}

func (c *serviceConn) readPayload(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for len(c.unread) == 0 && len(buffer) > 0 {
		f, payload, err := readFrame(c.frames)
		if err == nil && f.offset != c.readOffset {
			err = fmt.Errorf("%w: frame at offset %d, expected %d", errCorrupted, f.offset, c.readOffset)
		}
		if errors.Is(err, errCorrupted) {
			c.link.transport.reportCorruption(c.socket, err)
			c.socket.Close()
		}
		if err != nil {
			return 0, err
		}
		c.unread, c.readOffset = payload, c.readOffset+uint64(len(payload))
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// writePayload writes at most maxFrameBytes. It requires writeMutex.
func (c *serviceConn) writePayload(payload []byte) (int, error) {
	c.writeBuffer = c.writeBuffer[:0]
	offset := c.writeOffset
	for part := range slices.Chunk(payload, maxServiceFrameBytes) {
		c.writeBuffer = append(appendFrameHeader(c.writeBuffer, &frame{length: len(part), offset: offset}, part), part...)
		offset += uint64(len(part))
	}
	if _, err := c.Conn.Write(c.writeBuffer); err != nil {
		return 0, err
	}
	c.writeOffset = offset
	return len(payload), nil
}

func (c *serviceConn) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for err == nil && total < len(data) {
		if c.pacer != nil {
			c.pacer.updateSocket(c.socket, c.link)
		}
		var count int
		count, err = c.writePayload(data[total:min(len(data), total+maxFrameBytes)])
		c.link.metrics.sentBytes.Add(float64(count))
		total += count
	}
	return total, err
}

func (c *serviceConn) Close() error {
	c.stopClosing()
	return c.Conn.Close()
}

// GetPeerID returns the member at the other end.
func (c *serviceConn) GetPeerID() uint64 { return c.link.peer }
