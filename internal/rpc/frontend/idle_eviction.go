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

// A probe needs a new connection. So while a listener has no descriptor left, it closes the connection that has
// waited longest for its client: an idle one of HTTP/1, or one whose handshake or request is silent or slow.

const (
	// These timeouts apply only while a new connection waits. That of the metrics URLs applies to a request in progress too.
	clientIdleTimeout  = time.Second
	metricsIdleTimeout = 500 * time.Millisecond
	// backlogIdleTimeout applies once new connections to the metrics URLs have waited for metricsIdleTimeout
	// without a break. Those have few descriptors, and a probe waits behind all of the kernel's backlog.
	backlogIdleTimeout    = 50 * time.Millisecond
	evictionCheckInterval = 5 * time.Millisecond
)

var errEvicted = errors.New("the connection was silent while another one waited for its file descriptor")

// idleEvictor has the sockets of one descriptor budget that may be closed.
type idleEvictor struct {
	// waitingCount is the number of calls of acquireDescriptor that have found no descriptor.
	waitingCount atomic.Int32

	mutex sync.Mutex
	// backlogStartTime and lastWaitTime enclose the latest period in which new connections kept waiting.
	backlogStartTime, lastWaitTime time.Time
	// idle waits for its clients, and working for its handlers. The timeout of working is 0 if those are never closed.
	idle, working evictionQueue
}

// evictionQueue holds each *socket in the order of its startTime.
type evictionQueue struct {
	list.List
	// backlogTimeout replaces timeout once a backlog has lasted for that.
	timeout, backlogTimeout time.Duration
}

// evictionState is the part of a socket that its idleEvictor's mutex guards.
type evictionState struct {
	// queue and element are nil while the socket may not be closed.
	queue     *evictionQueue
	element   *list.Element
	startTime time.Time
	// isFinal is set once the socket is closed, or will be.
	isFinal bool
}

// moveSocket puts s last in queue, or in none if that is nil or has no timeout. It returns errEvicted if that is too late.
func (e *idleEvictor) moveSocket(s *socket, queue *evictionQueue) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state := &s.eviction
	if state.isFinal {
		return errEvicted
	}
	state.leaveQueue()
	if queue != nil && queue.timeout > 0 {
		state.queue, state.element, state.startTime = queue, queue.PushBack(s), time.Now()
	}
	return nil
}

func (s *evictionState) leaveQueue() {
	if s.queue != nil {
		s.queue.Remove(s.element)
		s.queue, s.element = nil, nil
	}
}

func (e *idleEvictor) removeSocket(s *socket) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s.eviction.leaveQueue()
	s.eviction.isFinal = true
}

// takeExpired runs while a new connection waits. It returns a socket that the caller closes, or nil.
func (e *idleEvictor) takeExpired() *socket {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	if now.Sub(e.lastWaitTime) > backlogIdleTimeout {
		e.backlogStartTime = now
	}
	e.lastWaitTime = now
	for _, queue := range []*evictionQueue{&e.idle, &e.working} {
		timeout := queue.timeout
		if now.Sub(e.backlogStartTime) >= timeout {
			timeout = queue.backlogTimeout
		}
		if first := queue.Front(); first != nil && now.Sub(first.Value.(*socket).eviction.startTime) >= timeout {
			s := first.Value.(*socket)
			s.eviction.leaveQueue()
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
func (c *Connection) StartRequest() (mustClose bool) {
	e := c.socket.evictor
	return e.moveSocket(c.socket, &e.working) != nil || e.waitingCount.Load() > 0
}

// FinishRequest follows that handler.
func (c *Connection) FinishRequest() {
	c.socket.arrivals.idleTime = time.Now()
	e := c.socket.evictor
	_ = e.moveSocket(c.socket, &e.idle) // The next read reports a closed socket.
}
