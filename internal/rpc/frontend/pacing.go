package frontend

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/processors"
)

// The Go runtime polls only 128 sockets every 10 ms while no processor is idle. The
// work for a fleet that connects or disconnects at once is therefore spread out, so
// that established clients and peers are still read. See journal/overload.md.
const (
	connectionsPerSecond          = 4000
	congestedConnectionsPerSecond = 1000
	connectionBurst               = 32
	// maxHandshakeDelay is below gRPC's connect timeout of 20 s, after which a handshake is wasted.
	maxHandshakeDelay = 15 * time.Second
)

var errHandshakeDelay = fmt.Errorf("other handshakes occupied the CPU for %v", maxHandshakeDelay)

// connectionPacer limits the loop of one goroutine to a rate that depends on the CPU's headroom.
type connectionPacer struct {
	isCongested func() bool
	limiter     *rate.Limiter
}

func newConnectionPacer(isCongested func() bool) *connectionPacer {
	return &connectionPacer{isCongested: isCongested, limiter: rate.NewLimiter(connectionsPerSecond, connectionBurst)}
}

// waitForTurn returns at once after ctx has ended.
func (p *connectionPacer) waitForTurn(ctx context.Context) {
	if p.isCongested() {
		p.limiter.SetLimit(congestedConnectionsPerSecond)
	} else {
		p.limiter.SetLimit(connectionsPerSecond)
	}
	_ = p.limiter.Wait(ctx)
}

// handshakeSlots keeps TLS handshakes to half of the processors.
type handshakeSlots struct {
	isCongested func() bool
	held        chan struct{}
	// firstWaiter is held by the only new handshake that waits for held, so those
	// that have begun overtake the others.
	firstWaiter chan struct{}
}

func newHandshakeSlots(isCongested func() bool, slotCount int) *handshakeSlots {
	return &handshakeSlots{isCongested: isCongested, held: make(chan struct{}, slotCount), firstWaiter: make(chan struct{}, 1)}
}

// handshake is one connection's use of handshakeSlots.
type handshake struct {
	slots *handshakeSlots
	// hold runs before the handshake of a gRPC client costs CPU time or bandwidth.
	hold func() error
	// acquiredAt is zero unless a slot is held.
	acquiredAt time.Time
	hasBegun   bool
}

func (h *handshake) acquireSlot() error {
	var timeout <-chan time.Time
	if !h.hasBegun {
		timeout = time.After(maxHandshakeDelay)
		select {
		case h.slots.firstWaiter <- struct{}{}:
			defer func() { <-h.slots.firstWaiter }()
		case <-timeout:
			return errHandshakeDelay
		}
	}
	select {
	case h.slots.held <- struct{}{}:
		h.acquiredAt, h.hasBegun = time.Now(), true
		return nil
	case <-timeout:
		return errHandshakeDelay
	}
}

// releaseSlot frees the slot, if one is held. Without CPU headroom, the slot first
// stays unused for as long as it was held.
func (h *handshake) releaseSlot() {
	if h.acquiredAt.IsZero() {
		return
	}
	held, heldDuration := h.slots.held, time.Since(h.acquiredAt)
	h.acquiredAt = time.Time{}
	if 2*cap(held) > runtime.GOMAXPROCS(0) || h.slots.isCongested() {
		time.AfterFunc(min(heldDuration, processors.MonitorPeriod), func() { <-held })
	} else {
		<-held
	}
}

// disconnectionQueue paces the cleanup after clients that have closed their connections.
type disconnectionQueue struct {
	pacer *connectionPacer

	mutex sync.Mutex
	// connections is bounded by the descriptor budget. A goroutine runs while it is not empty.
	connections []*Connection
}

// handleDisconnection omits TLS's closing alert, which the client's closed socket would answer with a reset.
func (f *Frontend) handleDisconnection(conn *Connection) {
	// A drain has been paced already, and its connection has no streams left.
	if conn.IsDraining() {
		conn.CloseSocket()
		return
	}
	q := &f.disconnections
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, conn)
	if len(q.connections) == 1 {
		go func() {
			for next := conn; next != nil; next = q.removeFirst() {
				q.pacer.waitForTurn(f.ctx)
				next.CloseSocket()
			}
		}()
	}
}

// removeFirst returns the connection that becomes the first, or nil.
func (q *disconnectionQueue) removeFirst() *Connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections[0], q.connections = nil, q.connections[1:]
	if len(q.connections) == 0 {
		q.connections = nil
		return nil
	}
	return q.connections[0]
}
