package frontend

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/admission"
)

// A probe needs a new connection. So while a listener has no descriptor left, it closes one whose client has stalled: an idle
// one of HTTP/1, or one whose handshake or request is silent or slow. Only the time that the socket blocks in Read or Write
// counts, so a connection that waits for this server stays open. Each completed Write starts that count again.

const (
	// These timeouts apply only while a new connection waits. That of the metrics URLs applies to a request in progress too.
	clientIdleTimeout  = time.Second
	metricsIdleTimeout = 500 * time.Millisecond
	// floodIdleTimeout replaces metricsIdleTimeout while idleEvictor.floodScore is at least minFloodScore.
	// The metrics URLs have few descriptors, and a probe waits behind all of the kernel's backlog.
	floodIdleTimeout             = 50 * time.Millisecond
	minFloodScore, maxFloodScore = 16, 32
	evictionCheckInterval        = 5 * time.Millisecond
)

var errEvicted = errors.New("the connection was silent while another one waited for its file descriptor")

// evictionPhase says which of a socket's waits count as waits for its client.
type evictionPhase int

const (
	// In phaseExempt the socket is never evicted.
	phaseExempt evictionPhase = iota
	// phaseBeforeRequest includes the handshake, and the time between requests.
	phaseBeforeRequest
	phaseRequestWithBody
	// In phaseRequestWithoutBody only Write counts. net/http reads just to notice a disconnection.
	phaseRequestWithoutBody
)

// idleEvictor has the sockets of one descriptor budget that may be closed.
type idleEvictor struct {
	timeout, floodTimeout time.Duration
	evictsRequests        bool
	// waitingCount is the number of calls of acquireDescriptor that have found no descriptor.
	waitingCount atomic.Int32

	mutex sync.Mutex
	// queue holds each *socket outside of phaseExempt, in the order of its startTime.
	queue list.List
	// floodScore rises with each eviction of a socket that was not kept alive, and falls when another
	// one closes. So a burst of ordinary clients leaves it at 0. It expires timeout after lastWaitTime.
	floodScore   int
	lastWaitTime time.Time
}

func newClientEvictor() *idleEvictor {
	return &idleEvictor{timeout: clientIdleTimeout, floodTimeout: clientIdleTimeout}
}

func newMetricsEvictor() *idleEvictor {
	return &idleEvictor{timeout: metricsIdleTimeout, floodTimeout: floodIdleTimeout, evictsRequests: true}
}

// evictionState is the part of a socket that its idleEvictor's mutex guards.
type evictionState struct {
	// isQueued is element != nil. It spares gRPC connections the mutex.
	isQueued atomic.Bool
	element  *list.Element
	phase    evictionPhase
	// startTime is the start of phase, or the end of a later Write.
	startTime time.Time
	// readDuration is the time in the completed calls of Read since startTime.
	readDuration time.Duration
	// readTime and writeTime are the starts of the calls in progress, or zero.
	readTime, writeTime time.Time
	// isKeptAlive is set if the latest response let the client keep the connection.
	isKeptAlive bool
	// isFinal is set once the socket is closed, or will be.
	isFinal bool
}

// setPhase returns errEvicted if that is too late.
func (e *idleEvictor) setPhase(s *socket, phase evictionPhase) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.requeueSocket(s, phase)
}

// requeueSocket is setPhase for a caller that holds the mutex.
func (e *idleEvictor) requeueSocket(s *socket, phase evictionPhase) error {
	state := &s.eviction
	if state.isFinal {
		return errEvicted
	}
	if state.element != nil {
		e.queue.Remove(state.element)
	}
	state.element, state.phase, state.startTime, state.readDuration = nil, phase, time.Now(), 0
	if phase != phaseExempt {
		state.element = e.queue.PushBack(s)
	}
	state.isQueued.Store(phase != phaseExempt)
	return nil
}

func (e *idleEvictor) removeSocket(s *socket) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requeueSocket(s, phaseExempt) == nil {
		e.floodScore = max(e.floodScore-1, 0)
	}
	s.eviction.isFinal = true
}

// readFromClient is s.Conn.Read, whose duration the evictor records.
func (s *socket) readFromClient(destination []byte) (int, error) {
	if state := &s.eviction; state.isQueued.Load() {
		s.updateEviction(func() { state.readTime = time.Now() })
		defer s.updateEviction(func() { state.readDuration, state.readTime = state.getReadDuration(time.Now()), time.Time{} })
	}
	return s.Conn.Read(destination)
}

// writeToClient is s.Conn.Write, whose duration the evictor records.
func (s *socket) writeToClient(data []byte) (int, error) {
	if state := &s.eviction; state.isQueued.Load() {
		s.updateEviction(func() { state.writeTime = time.Now() })
		defer s.updateEviction(func() {
			state.writeTime = time.Time{}
			_ = s.evictor.requeueSocket(s, state.phase) // The next call reports a closed socket.
		})
	}
	return s.Conn.Write(data)
}

func (s *socket) updateEviction(update func()) {
	s.evictor.mutex.Lock()
	defer s.evictor.mutex.Unlock()
	update()
}

// getReadDuration adds the Read in progress to readDuration.
func (s *evictionState) getReadDuration(now time.Time) time.Duration {
	return s.readDuration + min(now.Sub(s.readTime), now.Sub(s.startTime))
}

// isStalled reports whether s waits for its client, and has done so for timeout. It requires the evictor's mutex.
func (s *socket) isStalled(now time.Time, timeout time.Duration) bool {
	state := &s.eviction
	if !state.writeTime.IsZero() {
		return now.Sub(state.writeTime) >= timeout
	}
	if state.phase == phaseRequestWithoutBody || state.readTime.IsZero() || state.getReadDuration(now) < timeout {
		return false
	}
	// With unread data, the Read waits for a processor.
	unreadBytes := 0
	_ = s.raw.Control(func(descriptor uintptr) { unreadBytes = countUnreadBytes(int(descriptor)) })
	return unreadBytes == 0
}

// takeExpired runs while a new connection waits. It returns a socket that the caller closes, or nil.
func (e *idleEvictor) takeExpired() *socket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, timeout := time.Now(), e.timeout
	if now.Sub(e.lastWaitTime) > timeout {
		e.floodScore = 0
	}
	e.lastWaitTime = now
	if e.floodScore >= minFloodScore {
		timeout = e.floodTimeout
	}
	for element := e.queue.Front(); element != nil; element = element.Next() {
		s := element.Value.(*socket)
		if now.Sub(s.eviction.startTime) < timeout {
			break
		}
		if s.isStalled(now, timeout) {
			if !s.eviction.isKeptAlive {
				e.floodScore = min(e.floodScore+1, maxFloodScore)
			}
			_ = e.requeueSocket(s, phaseExempt) // It fails only for a socket outside of the queue.
			s.eviction.isFinal = true
			return s
		}
	}
	return nil
}

// acquireDescriptor waits for one unit of budget, or until ctx ends.
func (e *idleEvictor) acquireDescriptor(ctx context.Context, budget *admission.Budget) error {
	for isWaiting := false; ctx.Err() == nil; {
		if budget.IsExhausted() {
			if !isWaiting {
				isWaiting = true
				e.waitingCount.Add(1)
				defer e.waitingCount.Add(-1)
			}
			if expired := e.takeExpired(); expired != nil {
				expired.Close()
			}
		}
		attemptCtx, cancel := context.WithTimeout(ctx, evictionCheckInterval)
		err := budget.Acquire(attemptCtx)
		if cancel(); err == nil {
			return nil
		}
	}
	return ctx.Err()
}

// StartRequest precedes the handler of an HTTP/1 request. mustClose means that its response must
// close the connection, whose client could otherwise keep it busy while a new one waits.
func (c *Connection) StartRequest(hasBody bool) (mustClose bool) {
	e, phase := c.socket.evictor, phaseRequestWithoutBody
	if !e.evictsRequests {
		phase = phaseExempt
	} else if hasBody {
		phase = phaseRequestWithBody
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	mustClose = e.requeueSocket(c.socket, phase) != nil || e.waitingCount.Load() > 0
	c.socket.eviction.isKeptAlive = !mustClose
	return mustClose
}

// FinishRequest follows that handler.
func (c *Connection) FinishRequest() {
	c.socket.arrivals.idleTime = time.Now()
	e := c.socket.evictor
	_ = e.setPhase(c.socket, phaseBeforeRequest) // The next read reports a closed socket.
}
