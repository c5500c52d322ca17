package apply

import (
	"slices"

	"steadykv.example/steadykv/internal/base/wait"
)

// Waiter is a request that needs the state machine to reach an index.
type Waiter interface {
	// Finish answers the request. The Applier passes a nil error. It must not block.
	Finish(err error)
}

type indexWaiter struct {
	Waiter
	index uint64
	// needsOnlyAuth is set by AddAuthWaiter.
	needsOnlyAuth bool
}

// AddWaiter finishes waiter once the entry at index is applied, perhaps before it returns.
func (a *Applier) AddWaiter(index uint64, waiter Waiter) {
	a.addWaiter(indexWaiter{Waiter: waiter, index: index})
}

// AddAuthWaiter is AddWaiter for a request that reads only the auth state. It is finished earlier, by this
// call or by FinishAuthWaiters, if the entry at index is queued and no unapplied entry can change that state.
func (a *Applier) AddAuthWaiter(index uint64, waiter Waiter) {
	a.addWaiter(indexWaiter{Waiter: waiter, index: index, needsOnlyAuth: true})
}

func (a *Applier) addWaiter(waiter indexWaiter) {
	a.mutex.Lock()
	isReady := waiter.index <= a.progress.Index || a.hasCurrentAuthState(waiter)
	if !isReady {
		a.waiters = append(a.waiters, waiter)
	}
	a.mutex.Unlock()
	if isReady {
		waiter.Finish(nil)
	}
}

// hasCurrentAuthState reports whether waiter can be finished before its index is applied. The caller holds mutex.
func (a *Applier) hasCurrentAuthState(waiter indexWaiter) bool {
	return waiter.needsOnlyAuth && waiter.index <= a.queuedIndex && a.authIndex <= a.progress.Index
}

// FinishAuthWaiters finishes the waiters of AddAuthWaiter whose auth state has become current.
// The feeder calls it periodically, because the apply loop can spend seconds on one entry.
func (a *Applier) FinishAuthWaiters() {
	a.mutex.Lock()
	a.unlockAndFinishWaiters(a.hasCurrentAuthState)
}

// unlockAndFinishWaiters removes the waiters for which isReady is true, releases mutex, and then finishes them.
func (a *Applier) unlockAndFinishWaiters(isReady func(indexWaiter) bool) {
	// A few waiters need no heap allocation.
	ready := make([]Waiter, 0, 8)
	a.waiters = slices.DeleteFunc(a.waiters, func(waiter indexWaiter) bool {
		if !isReady(waiter) {
			return false
		}
		ready = append(ready, waiter.Waiter)
		return true
	})
	a.mutex.Unlock()
	for _, waiter := range ready {
		waiter.Finish(nil)
	}
}

// RemoveWaiters removes the waiters for which isSelected is true, without finishing them. isSelected must not call the Applier.
func (a *Applier) RemoveWaiters(isSelected func(Waiter) bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waiters = slices.DeleteFunc(a.waiters, func(waiter indexWaiter) bool { return isSelected(waiter.Waiter) })
}

// WakeFeederAt notifies Config.WakeFeeder once the entry at index is applied. Only the lowest
// pending index is kept, so a feeder that waits for several asks again after each notification.
func (a *Applier) WakeFeederAt(index uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index <= a.progress.Index {
		wait.Notify(a.config.WakeFeeder)
	} else if a.feederIndex == 0 || index < a.feederIndex {
		a.feederIndex = index
	}
}
