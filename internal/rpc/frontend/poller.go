package frontend

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// maxReaders bounds the goroutines that take over from a poller, and so the processors that decrypt and parse requests.
	maxReaders = 8
	// maxPollEvents bounds the sockets of one system call.
	maxPollEvents = 64
	// readerTimeSlice is the time after which a goroutine that still finds ready sockets starts another reader.
	readerTimeSlice = 500 * time.Microsecond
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

// socketEvent says which operations on descriptor would not block.
type socketEvent struct {
	descriptor int
	ready      readiness
}

// poller reads all gRPC connections, and never waits for any of them. Their sockets are not in the Go runtime's
// poller, where thousands of events would precede those of peers. See journal/idle-connections.md.
//
// One goroutine wakes for all sockets, because each further one would wake a thread. Once that has worked for
// readerTimeSlice, it starts a reader and waits again. Readers start further ones in the same way, and end when no socket is ready.
// Each yields after its time slice, or a flood that is always ready would keep the processors from consensus and
// the admitted calls. See journal/write-cpu.md and journal/floods.md.
//
// Invariants:
//
//   - One goroutine at a time handles a socket, while it holds polledSocket.isHandled. Others skip its events.
//   - No event is lost. The queue is level-triggered, and whoever releases isHandled takes events again,
//     or leaves that to a running reader or to the pending alarm.
type poller struct {
	frontend *Frontend
	config   *Config
	// barrier is nil without Config.OrdersCancellations.
	barrier *inputBarrier
	// endBurst is nil without a Config.Batcher.
	endBurst func()
	events   *eventQueue
	alarm    *wait.Alarm
	// readerCount is the number of goroutines in runReader.
	readerCount atomic.Int32
	// emptyOffset, from pollOrigin, is the latest time at which no polled socket had input. emptyChecks starts its updates.
	emptyOffset atomic.Int64
	emptyChecks sync.Once

	// wakeMutex is held during handleWake, and guards pacer.
	wakeMutex sync.Mutex
	pacer     pollPacer

	mutex       sync.Mutex
	connections map[int]*Connection
}

func startPoller(frontend *Frontend) (*poller, error) {
	config := &frontend.config
	events, err := newPolledQueue()
	if err != nil {
		return nil, err
	}
	p := &poller{frontend: frontend, config: config, events: events, connections: make(map[int]*Connection)}
	if config.OrdersCancellations {
		if p.barrier, err = newInputBarrier(); err != nil {
			events.close()
			return nil, err
		}
	}
	if config.Batcher != nil {
		p.pacer.isBatching, p.endBurst = config.Batcher.IsBatching, config.Batcher.EndBurst
	}
	// The alarm may call handleWake before it is stored.
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	p.alarm, err = wait.NewAlarm(p.handleWake)
	if err != nil {
		p.closeQueues()
		return nil, err
	}
	go events.runWakeLoop(p.handleWake)
	return p, nil
}

func (p *poller) close() {
	p.alarm.Close()
	p.closeQueues()
}

func (p *poller) closeQueues() {
	p.events.close()
	if p.barrier != nil {
		p.barrier.events.close()
	}
}

// addConnection makes conn's socket a polledSocket. After an error, conn is unchanged.
func (p *poller) addConnection(conn *Connection) error {
	s := conn.socket
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	polled := &polledSocket{poller: p}
	polled.sent.L = &polled.mutex
	if p.barrier != nil {
		polled.progress = &inputProgress{barrier: p.barrier, conn: conn}
	}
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

// changeInterest closes a connection that the kernel rejects to observe.
func (p *poller) changeInterest(descriptor int, previous, next readiness) {
	if err := p.events.changeInterest(descriptor, previous, next); err != nil {
		conn := p.getConnection(descriptor)
		go func() {
			p.frontend.LogWarning("cannot poll a client connection", conn.RemoteAddr(), err)
			conn.CloseSocket()
		}()
	}
}

// handleWake follows a new event or, while the poller is paced, its alarm.
func (p *poller) handleWake() {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	wasPaced := p.pacer.isPaced
	if wasPaced {
		p.config.Batcher.BeginBurst()
		defer p.config.GRPCServer.RunAfterStartedCalls(p.endBurst)
	}
	hadEvents, hasMore := p.handleEvents(wasPaced)
	for hasMore && !p.startReader() {
		runtime.Gosched()
		_, hasMore = p.handleEvents(wasPaced)
	}
	pause := p.pacer.getPause(time.Since(pollOrigin), hadEvents)
	if p.pacer.isPaced != wasPaced {
		p.events.setWakesSuspended(p.pacer.isPaced)
	}
	if p.pacer.isPaced {
		p.alarm.Reset(pause)
	}
}

// startReader returns false if maxReaders are running, or one for each processor.
func (p *poller) startReader() bool {
	if int(p.readerCount.Add(1)) > min(maxReaders, runtime.GOMAXPROCS(0)) {
		p.readerCount.Add(-1)
		return false
	}
	go p.runReader()
	return true
}

func (p *poller) runReader() {
	defer p.readerCount.Add(-1)
	for {
		if _, hasMore := p.handleEvents(false); !hasMore {
			return
		}
		p.startReader()
		runtime.Gosched()
	}
}

// handleEvents handles ready sockets until none is left, or for readerTimeSlice, after which hasMore is true. A socket with more
// data is reported again after the others. With isPaced, it leaves what arrives meanwhile to the next period, but no backlog.
func (p *poller) handleEvents(isPaced bool) (hadEvents, hasMore bool) {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	var storage [maxPollEvents]socketEvent
	for deadline := time.Since(pollOrigin) + readerTimeSlice; ; {
		events := p.events.appendEvents(storage[:0])
		hasHandled, hasBacklog := false, len(events) == maxPollEvents
		for _, event := range events {
			isHandled, hasUnreadData := p.handleEvent(event, buffers)
			hasHandled, hasBacklog = hasHandled || isHandled, hasBacklog || hasUnreadData
		}
		hadEvents = hadEvents || len(events) > 0
		if !hasHandled || isPaced && !hasBacklog {
			return hadEvents, false
		}
		if time.Since(pollOrigin) > deadline {
			return true, true
		}
	}
}

// handleEvent reads the socket once, unless another goroutine handles it.
func (p *poller) handleEvent(event socketEvent, buffers *readBuffers) (isHandled, hasUnreadData bool) {
	// An event of a closed socket may reach the next one with its descriptor, which is harmless.
	conn := p.getConnection(event.descriptor)
	if conn == nil {
		return true, false
	}
	if conn.polled.isHandled.Swap(true) {
		return false, false
	}
	defer conn.polled.isHandled.Store(false)
	ready := event.ready & conn.polled.getInterest()
	if ready&writable != 0 {
		conn.polled.writeUnsent()
	}
	if ready&readable == 0 {
		return true, false
	}
	p.frontend.waitForPriorityGate()
	conn.readInput(buffers)
	return true, conn.polled.hasFilledBuffer
}

// startPolling handles the input that protocol detection and TLS have read ahead,
// and leaves the rest to the poller.
func (c *Connection) startPolling() {
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	if p := c.polled.poller; p.barrier != nil {
		if err := p.barrier.addConnection(c); err != nil {
			p.frontend.LogWarning("cannot poll a client connection", c.RemoteAddr(), err)
			c.CloseSocket()
			return
		}
	}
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
	if progress := c.polled.progress; progress != nil {
		progress.startInput()
		defer progress.finishInput()
	}
	if c.grpc.NeedsInputStartTime() {
		c.reportInputStartTime()
	}
	c.polled.mayRead = true
	var err error
	for err == nil {
		data := buffers.plaintext[:0]
		for length := 0; err == nil && len(data) < cap(data); data = data[:len(data)+length] {
			length, err = c.Read(data[len(data):cap(data)])
		}
		if len(data) > 0 {
			if len(data) >= minBacklogBytes {
				c.polled.recordActivity()
			}
			c.grpc.Receive(data)
			pool.Poison(data)
		}
	}
	if !errors.Is(err, errWouldBlock) {
		c.polled.setPaused(true)
		c.polled.poller.frontend.handleDisconnection(c)
	} else if c.grpc.NeedsInputStartTime() {
		c.polled.poller.emptyChecks.Do(func() { go c.polled.poller.runEmptyChecks() })
	}
}
