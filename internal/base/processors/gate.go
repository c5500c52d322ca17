package processors

import (
	"sync"
	"sync/atomic"
	"time"
)

// clockOrigin lets a monotonic time be stored as an integer.
var clockOrigin = time.Now()

// Gate gives one goroutine, its owner, priority over bulk work, which the Go scheduler cannot.
// It closes by itself when the owner is late, so after a pause of the process the backlog stays
// in the kernel whichever thread runs first. The zero value is open. See journal/cpu-starvation.md.
type Gate struct {
	// deadline is when the gate closes, as an offset from clockOrigin, or 0 for never.
	deadline  atomic.Int64
	holdCount atomic.Int32
	// isBypassed is set by SetBypassed.
	isBypassed atomic.Bool
	// hasWaiters keeps the owner from taking the mutex while it is punctual.
	hasWaiters atomic.Bool
	// reopenedAt is the offset at which the owner last replaced an expired deadline, or 0.
	reopenedAt atomic.Int64

	mutex sync.Mutex
	// changed is nil without waiters.
	changed chan struct{}
}

func (g *Gate) isExpired() bool {
	deadline := g.deadline.Load()
	return deadline != 0 && int64(time.Since(clockOrigin)) > deadline
}

// IsClosed reports whether WaitUntilOpen would wait.
func (g *Gate) IsClosed() bool { return !g.isBypassed.Load() && (g.IsHeld() || g.isExpired()) }

// IsHeld reports whether an AddHold lasts.
func (g *Gate) IsHeld() bool { return g.holdCount.Load() > 0 }

// SetBypassed keeps the gate open, whatever its deadline and holds, while isBypassed is true.
func (g *Gate) SetBypassed(isBypassed bool) {
	g.isBypassed.Store(isBypassed)
	g.wakeWaiters()
}

// WasLateWithin reports whether the owner is late, or was so within the last period.
func (g *Gate) WasLateWithin(period time.Duration) bool {
	if g.isExpired() {
		return true
	}
	reopenedAt := time.Duration(g.reopenedAt.Load())
	return reopenedAt != 0 && time.Since(clockOrigin)-reopenedAt < period
}

// OpenUntil opens the gate until deadline, or permanently if that is zero. Only the owner calls it.
func (g *Gate) OpenUntil(deadline time.Time) {
	if g.isExpired() {
		g.reopenedAt.Store(int64(time.Since(clockOrigin)))
	}
	if deadline.IsZero() {
		g.deadline.Store(0)
	} else {
		g.deadline.Store(int64(deadline.Sub(clockOrigin)))
	}
	g.wakeWaiters()
}

// AddHold keeps the gate closed, whatever its deadline, until ReleaseHold.
func (g *Gate) AddHold() { g.holdCount.Add(1) }

// ReleaseHold ends one AddHold.
func (g *Gate) ReleaseHold() {
	g.holdCount.Add(-1)
	g.wakeWaiters()
}

func (g *Gate) wakeWaiters() {
	if !g.hasWaiters.Load() {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasWaiters.Swap(false) {
		close(g.changed)
		g.changed = nil
	}
}

// WaitUntilOpen returns once the gate is open or done is closed. The caller must hold no lock.
func (g *Gate) WaitUntilOpen(done <-chan struct{}) {
	for g.IsClosed() {
		// The gate may have opened before addWaiter.
		if changed := g.addWaiter(); g.IsClosed() {
			select {
			case <-changed:
			case <-done:
				return
			}
		}
	}
}

func (g *Gate) addWaiter() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasWaiters.Swap(true) {
		g.changed = make(chan struct{})
	}
	return g.changed
}
