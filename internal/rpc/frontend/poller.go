package frontend

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	// maxPollers bounds the processors that decrypt and parse requests.
	maxPollers = 8
	// maxPollEvents bounds the sockets of one system call.
	maxPollEvents = 128
)

// readiness is a set of operations that would not block.
type readiness uint32

const (
	readable readiness = 1 << iota
	writable
)

// readBuffers is the memory for one read of a socket.
type readBuffers struct {
	records, plaintext [recordBufferBytes]byte
}

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// poller reads many gRPC connections on one goroutine, which never waits for any of
// them. Their sockets are not in the Go runtime's poller, where thousands of events
// would precede those of peers. See journal/idle-connections.md.
type poller struct {
	events *eventQueue

	mutex       sync.Mutex
	connections map[int]*Connection
}

func newPoller() (*poller, error) {
	events, err := newPolledQueue()
	return &poller{events: events, connections: make(map[int]*Connection)}, err
}

// addConnection makes conn's socket a polledSocket. After an error, conn is unchanged.
func (p *poller) addConnection(conn *Connection) error {
	s := conn.socket
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	polled := &polledSocket{poller: p}
	polled.sent.L = &polled.mutex
	if address, isTCP := s.RemoteAddr().(*net.TCPAddr); isTCP {
		polled.remoteAddress = address.AddrPort()
	}
	// Only closing a net.Conn removes its descriptor from the runtime's poller.
	var duplicateErr error
	err := s.raw.Control(func(descriptor uintptr) {
		polled.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return err
	}
	s.Conn.Close()
	s.Conn, s.raw, conn.polled = polled, polled, polled
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[polled.descriptor] = conn
	return nil
}

func (p *poller) removeConnection(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, descriptor)
}

func (p *poller) getConnection(descriptor int) *Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connections[descriptor]
}

// changeInterest closes a connection that the kernel refuses to observe.
func (p *poller) changeInterest(descriptor int, previous, next readiness) {
	if err := p.events.changeInterest(descriptor, previous, next); err != nil {
		conn := p.getConnection(descriptor)
		go func() {
			conn.frontend.LogWarning("cannot poll a client connection", conn.RemoteAddr(), err)
			conn.CloseSocket()
		}()
	}
}

// run returns once p.events is closed. A socket with more data is reported again after the others.
func (p *poller) run(pacer *pollPacer) {
	buffers := new(readBuffers)
	p.events.dispatchEvents(pacer, func(descriptor int, ready readiness) {
		// An event of a closed socket may reach the next one with its descriptor, which is harmless.
		conn := p.getConnection(descriptor)
		if conn == nil {
			return
		}
		ready &= conn.polled.getInterest()
		if ready&writable != 0 {
			conn.polled.writeUnsent()
		}
		if ready&readable != 0 {
			conn.frontend.waitForPriorityGate()
			conn.readInput(buffers)
		}
	})
}

// startPolling handles the input that protocol detection and TLS have read ahead,
// and leaves the rest to the poller.
func (c *Connection) startPolling() {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	c.readInput(buffers)
	c.polled.startReading()
}

// readInput reads the socket once, and passes all data that it can decrypt to gRPC.
func (c *Connection) readInput(buffers *readBuffers) {
	if secured, usesTLS := c.Conn.(*tls.Conn); usesTLS {
		c.records.attach(secured, buffers.records[:])
		defer pool.Poison(buffers.records[:])
		defer c.records.detach(secured)
	}
	c.polled.mayRead = true
	var err error
	for err == nil {
		data := buffers.plaintext[:0]
		for length := 0; err == nil && len(data) < cap(data); data = data[:len(data)+length] {
			length, err = c.Read(data[len(data):cap(data)])
		}
		if len(data) > 0 {
			c.grpc.Receive(data)
			pool.Poison(data)
		}
	}
	if !errors.Is(err, errWouldBlock) {
		c.polled.setPaused(true)
		c.frontend.handleDisconnection(c)
	}
}

// listReadable returns the connections that have unread input.
func listReadable(connections []*Connection) (result []*Connection) {
	polled := make([]unix.PollFd, len(connections))
	for index, conn := range connections {
		polled[index].Fd = -1
		// A descriptor that is reused meanwhile only changes the result.
		_ = conn.socket.raw.Control(func(descriptor uintptr) { polled[index] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN} })
	}
	_, _ = unix.Poll(polled, 0)
	for index, conn := range connections {
		if polled[index].Revents != 0 {
			result = append(result, conn)
		}
	}
	return result
}
