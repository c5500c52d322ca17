package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// socketBufferBytes is the size of the pooled read and write buffers. An idle
// connection holds neither.
const socketBufferBytes = 32 << 10

var readBufferPool = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}

// goAwayMarker is the debug data of the GOAWAY frame that grpc.Server.GracefulStop sends.
var goAwayMarker = []byte("graceful_stop")

// socket is an accepted connection below TLS.
type socket struct {
	net.Conn
	raw syscall.RawConn
	io  socketIO

	// buffer is held only while unread is not empty.
	buffer *[socketBufferBytes]byte
	unread []byte
	// handshakeSlots is set during a TLS handshake, which holds one slot except
	// while it waits for the client.
	handshakeSlots chan struct{}
}

func newSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &socket{Conn: conn, raw: raw}
	s.io.initialize(raw)
	return s, err
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.handshakeSlots != nil {
			<-s.handshakeSlots
			defer func() { s.handshakeSlots <- struct{}{} }()
		}
		buffer, length, err := s.io.read()
		if err != nil {
			return 0, err
		}
		s.buffer, s.unread = buffer, buffer[:length]
	}
	length := copy(destination, s.unread)
	if s.unread = s.unread[length:]; len(s.unread) == 0 {
		readBufferPool.Put(s.buffer)
		s.buffer, s.unread = nil, nil
	}
	return length, nil
}

func (s *socket) Write(data []byte) (int, error) { return s.io.write(data) }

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
	lastCallTime atomic.Int64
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

// establishedCredentials gives gRPC the connections whose TLS handshake is already complete.
type establishedCredentials struct{}

func (establishedCredentials) ServerHandshake(conn net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	return conn, conn.(*connection), nil
}

func (establishedCredentials) ClientHandshake(context.Context, string, net.Conn) (net.Conn, grpccredentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}

func (establishedCredentials) Info() grpccredentials.ProtocolInfo {
	return grpccredentials.ProtocolInfo{}
}
func (c establishedCredentials) Clone() grpccredentials.TransportCredentials { return c }
func (establishedCredentials) OverrideServerName(string) error               { return errors.ErrUnsupported }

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

// socketIO reads and writes a non-blocking socket. It takes a read buffer from
// the pool only for the duration of a system call that may fill it.
type socketIO struct {
	raw syscall.RawConn

	// The callbacks are stored so that no call allocates a closure.
	tryRead, tryWrite func(descriptor uintptr) bool

	readBuffer *[socketBufferBytes]byte
	readLength int
	readErr    error

	writeMutex sync.Mutex
	unwritten  []byte
	writeErr   error
}

func (s *socketIO) initialize(raw syscall.RawConn) {
	s.raw = raw
	s.tryRead = func(descriptor uintptr) bool {
		buffer := readBufferPool.Get().(*[socketBufferBytes]byte)
		s.readLength, s.readErr = readDescriptor(descriptor, buffer[:])
		if s.readErr == nil && s.readLength > 0 {
			s.readBuffer = buffer
			return true
		}
		readBufferPool.Put(buffer)
		return !errors.Is(s.readErr, syscall.EAGAIN)
	}
	s.tryWrite = func(descriptor uintptr) bool {
		for len(s.unwritten) > 0 {
			var length int
			if length, s.writeErr = writeDescriptor(descriptor, s.unwritten); s.writeErr != nil {
				return !errors.Is(s.writeErr, syscall.EAGAIN)
			}
			s.unwritten = s.unwritten[length:]
		}
		return true
	}
}

// read waits for data and returns it in a buffer from readBufferPool.
func (s *socketIO) read() (*[socketBufferBytes]byte, int, error) {
	if err := s.raw.Read(s.tryRead); err != nil {
		return nil, 0, err
	}
	buffer := s.readBuffer
	s.readBuffer = nil
	if s.readErr == nil && buffer == nil {
		return nil, 0, io.EOF
	}
	return buffer, s.readLength, s.readErr
}

func (s *socketIO) write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unwritten, s.writeErr = data, nil
	err := s.raw.Write(s.tryWrite)
	if err == nil {
		err = s.writeErr
	}
	length := len(data) - len(s.unwritten)
	s.unwritten = nil
	return length, err
}
