package frontend

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"steadykv/internal/processors"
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

// connectionPacer admits events in FIFO order, at a rate that depends on the CPU's headroom.
type connectionPacer struct {
	isCongested func() bool
	// turn is held by the first waiter. The others reserve no time, so a delay of
	// the process does not release them together.
	turn    chan struct{}
	limiter *rate.Limiter
}

func newConnectionPacer(isCongested func() bool) *connectionPacer {
	return &connectionPacer{isCongested: isCongested, turn: make(chan struct{}, 1), limiter: rate.NewLimiter(connectionsPerSecond, connectionBurst)}
}

// waitForTurn returns at once after ctx has ended.
func (p *connectionPacer) waitForTurn(ctx context.Context) {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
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
}

func newHandshakeSlots(isCongested func() bool) *handshakeSlots {
	return &handshakeSlots{isCongested: isCongested, held: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

// handshake is one connection's use of handshakeSlots.
type handshake struct {
	slots *handshakeSlots
	// acquiredAt is zero unless a slot is held.
	acquiredAt time.Time
}

func (h *handshake) acquireSlot() error {
	select {
	case h.slots.held <- struct{}{}:
		h.acquiredAt = time.Now()
		return nil
	case <-time.After(maxHandshakeDelay):
		return fmt.Errorf("other handshakes occupied the CPU for %v", maxHandshakeDelay)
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

const (
	// The readers of full sockets share readerRoundDuration of each pass through a
	// processor's run queue. With the runtime's 10 ms each, everything else would wait
	// for them. With much less, requests would time out unread instead of being refused.
	readerRoundDuration = 20 * time.Millisecond
	maxReaderSlice      = 2 * time.Millisecond
)

// readerSlices divides the CPU among the readers of full sockets.
type readerSlices struct {
	isCongested        func() bool
	yieldedReaderCount atomic.Int64
}

// getReaderSlice returns how long the reader of a full socket may run before it yields.
func (r *readerSlices) getReaderSlice() time.Duration {
	return min(maxReaderSlice, readerRoundDuration*time.Duration(runtime.GOMAXPROCS(0))/time.Duration(r.yieldedReaderCount.Load()+1))
}

// yieldIfCongested ends the time slice of a full socket's reader, which began at
// sliceStart, once it is used up. It returns the start of the current slice.
func (r *readerSlices) yieldIfCongested(sliceStart time.Time) time.Time {
	if !r.isCongested() || time.Since(sliceStart) < r.getReaderSlice() {
		return sliceStart
	}
	r.yieldedReaderCount.Add(1)
	defer r.yieldedReaderCount.Add(-1)
	runtime.Gosched()
	return time.Now()
}
