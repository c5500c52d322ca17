package frontend

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/processors"
)

// The Go runtime polls only 128 sockets every 10 ms while no processor is idle. The work for a fleet that
// connects or disconnects at once therefore runs in time slices, between which it yields to established
// clients and peers. It gets all the CPU time that they leave. See journal/fleet-reconnection.md.
const (
	// connectionBurst is the number of accepts or closes in a time slice.
	connectionBurst = 32
	// A time slice of handshakes is the duration of the preceding yield divided by yieldsPerSlice, within
	// these bounds. They so keep a quarter of the time of a process that is never idle.
	minHandshakeSlice, maxHandshakeSlice = 200 * time.Microsecond, 5 * time.Millisecond
	yieldsPerSlice                       = 3
	// maxHandshakeDelay is below gRPC's connect timeout of 20 s, after which a handshake is wasted.
	maxHandshakeDelay = 15 * time.Second
)

var errHandshakeDelay = fmt.Errorf("other handshakes occupied the CPU for %v", maxHandshakeDelay)

// connectionPacer divides the loop of one goroutine into time slices.
type connectionPacer struct {
	// yield is processors.YieldToNetwork.
	yield     func()
	turnCount int
}

func (p *connectionPacer) waitForTurn() {
	if p.turnCount++; p.turnCount%connectionBurst == 0 {
		p.yield()
	}
}

// handshakeSlots admits the computations of TLS handshakes.
//
// New handshakes begin in random order. A client dials its endpoints at once, so in the order of arrival all its
// connections would wait equally long, and a server that is slightly ahead would get the streams of every client.
//
// Invariant: while a handshake waits, a slot is held or isYielding is set. The end of either calls update.
type handshakeSlots struct {
	// countSlots returns at least 1, and yield is processors.YieldToNetwork.
	countSlots func() int
	yield      func()

	mutex      sync.Mutex
	heldCount  int
	sliceEnd   time.Time
	isYielding bool
	// begun precedes unbegun. Both are bounded by the descriptor budget.
	begun, unbegun []*handshake
}

// newHandshakeSlots leaves one of three or more processors to other work, or half of them during congestion.
func newHandshakeSlots(isCongested func() bool) *handshakeSlots {
	return &handshakeSlots{yield: processors.YieldToNetwork, countSlots: func() int {
		processorCount := runtime.GOMAXPROCS(0)
		if isCongested() {
			return max(processorCount/2, 1)
		}
		return max(processorCount-1, min(processorCount, 2))
	}}
}

// update calls change under the mutex, and then grants the free slots.
func (s *handshakeSlots) update(change func()) {
	slotCount := s.countSlots()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	for now := time.Now(); s.heldCount < slotCount && len(s.begun)+len(s.unbegun) > 0 && !s.isYielding; s.heldCount++ {
		if now.After(s.sliceEnd) {
			s.isYielding = true
			go s.startSlice(len(s.unbegun) >= connectionBurst)
			return
		}
		s.removeNext().granted <- struct{}{}
	}
}

func (s *handshakeSlots) startSlice(hasBacklog bool) {
	// Waiting handshakes are not runnable, so nothing else shows that they could use more processors.
	if hasBacklog {
		processors.PrepareBurst()
	}
	startTime := time.Now()
	s.yield()
	slice := min(max(time.Since(startTime)/yieldsPerSlice, minHandshakeSlice), maxHandshakeSlice)
	s.update(func() { s.isYielding, s.sliceEnd = false, time.Now().Add(slice) })
}

// removeNext requires the mutex and a waiting handshake.
func (s *handshakeSlots) removeNext() (next *handshake) {
	if len(s.begun) > 0 {
		next, s.begun[0], s.begun = s.begun[0], nil, s.begun[1:]
		return next
	}
	next = s.unbegun[rand.IntN(len(s.unbegun))]
	s.removeUnbegun(next)
	next.hasBegun = true
	return next
}

// removeUnbegun requires the mutex.
func (s *handshakeSlots) removeUnbegun(h *handshake) {
	lastIndex := len(s.unbegun) - 1
	last := s.unbegun[lastIndex]
	s.unbegun[h.index], last.index = last, h.index
	s.unbegun[lastIndex], s.unbegun = nil, s.unbegun[:lastIndex]
}

// handshake is one connection's use of handshakeSlots.
type handshake struct {
	slots *handshakeSlots
	// hold runs before the handshake of a gRPC client costs CPU time or bandwidth.
	hold    func() error
	granted chan struct{}
	hasSlot bool
	// During acquireSlot, the mutex of slots guards hasBegun, which the first grant sets, and the index in slots.unbegun.
	hasBegun bool
	index    int
}

func (h *handshake) acquireSlot() error {
	s := h.slots
	var timeout <-chan time.Time
	if h.hasBegun {
		s.update(func() { s.begun = append(s.begun, h) })
	} else {
		timeout, h.granted = time.After(maxHandshakeDelay), make(chan struct{}, 1)
		s.update(func() { h.index, s.unbegun = len(s.unbegun), append(s.unbegun, h) })
	}
	select {
	case <-h.granted:
	case <-timeout:
		s.update(func() {
			if !h.hasBegun {
				s.removeUnbegun(h)
			}
		})
		if !h.hasBegun {
			return errHandshakeDelay
		}
		<-h.granted
	}
	h.hasSlot = true
	return nil
}

// releaseSlot frees the slot, if one is held.
func (h *handshake) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		h.slots.update(func() { h.slots.heldCount-- })
	}
}

// disconnectionQueue paces the cleanup after clients that have closed their connections.
type disconnectionQueue struct {
	pacer connectionPacer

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
				q.pacer.waitForTurn()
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
