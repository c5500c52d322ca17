package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/state"
)

// maxUnappliedBytes bounds the committed entries that await the state machine.
// Beyond it a follower drops appends and a leader appends nothing.
const maxUnappliedBytes = 256 << 20

type appliedProgress struct{ index, term uint64 }

// blockedEntry is an entry whose application failed with state.ErrValueNeeded.
type blockedEntry struct {
	index uint64
	cause error
}

// applier is the state that Step and ApplyNext share.
type applier struct {
	wake signal
	// queuedCount and queuedBytes include the entry that is being applied.
	queuedCount, queuedBytes atomic.Int64
	expiredLeaseCount        atomic.Uint64
	// blocked is nil unless the last attempt left the first entry in the queue.
	blocked atomic.Pointer[blockedEntry]
	// absorbed belongs to Step. It is the progress whose lease changes the keeper has.
	absorbed appliedProgress
	// authCommandIndex is the last committed entry with an auth command. It belongs to Step.
	authCommandIndex uint64

	mutex    sync.Mutex
	queue    pool.Queue[*raft.Entry]
	progress appliedProgress
	// leaseChanges is emptied by every Step.
	leaseChanges []lease.Change
	// waiters are answered queries whose index is above progress.index.
	waiters []*queryBatch
	// queuedIndex is the last entry that enqueue has added, and authIndex the last one that may change the auth state.
	queuedIndex, authIndex uint64
	// stepIndex, if not 0, is the index whose application Step waits for.
	stepIndex uint64
	// isQueueObsolete asks ApplyNext to drop the queue, because an import replaces its effects.
	isQueueObsolete bool
}

func (a *applier) isFull() bool     { return a.queuedBytes.Load() > maxUnappliedBytes }
func (a *applier) hasBacklog() bool { return a.queuedCount.Load() > 0 }

func (a *applier) enqueue(entries []*raft.Entry) {
	if len(entries) == 0 {
		return
	}
	byteCount, authIndex := 0, uint64(0)
	for _, entry := range entries {
		if byteCount += len(entry.Data); state.MayChangeAuth(entry) {
			authIndex = entry.Index
		}
		if authIndex == entry.Index && entry.Type == raft.EntryCommand {
			a.authCommandIndex = entry.Index
		}
	}
	a.queuedCount.Add(int64(len(entries)))
	a.queuedBytes.Add(int64(byteCount))
	a.mutex.Lock()
	for _, entry := range entries {
		a.queue.Push(entry)
	}
	a.queuedIndex, a.authIndex = entries[len(entries)-1].Index, max(a.authIndex, authIndex)
	a.mutex.Unlock()
	a.wake.notify()
}

func (a *applier) discardQueue() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isQueueObsolete = a.queue.Len() > 0
	a.wake.notify()
}

// getNext returns the first entry of the queue, or nil, and whether it must be dropped.
func (a *applier) getNext() (entry *raft.Entry, isObsolete bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.queue.Len() == 0 {
		return nil, false
	}
	return a.queue.Items()[0], a.isQueueObsolete
}

// removeNext removes the result of getNext.
func (a *applier) removeNext() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.blocked.Store(nil)
	a.queuedBytes.Add(-int64(len(a.queue.Items()[0].Data)))
	a.queuedCount.Add(-1)
	a.queue.DropFirst(1)
	a.isQueueObsolete = a.isQueueObsolete && a.queue.Len() > 0
}

// addWaiter returns false if the state machine has already reached waiter.index.
func (a *applier) addWaiter(waiter *queryBatch) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if waiter.index <= a.progress.index || a.hasCurrentAuthState(waiter) {
		return false
	}
	a.waiters = append(a.waiters, waiter)
	return true
}

func (a *applier) removeWaiters(isSelected func(*queryBatch) bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waiters = slices.DeleteFunc(a.waiters, isSelected)
}

// ApplyNeeded receives a value when ApplyNext has an entry to apply.
func (r *Replica) ApplyNeeded() <-chan struct{} { return r.applier.wake }

// HasUnappliedEntries reports whether ApplyNext has more to apply.
func (r *Replica) HasUnappliedEntries() bool { return r.applier.hasBacklog() }

// ApplyNext applies one committed entry and answers the requests that waited for
// it. The entry is nil if there was none, and its Data is valid until the next Step. After state.ErrValueNeeded
// the caller waits for ApplyRetryInterval. Any other error means that the local state is corrupt.
func (r *Replica) ApplyNext() (*raft.Entry, state.Outcome, error) {
	a := &r.applier
	entry, isObsolete := a.getNext()
	for ; isObsolete; entry, isObsolete = a.getNext() {
		a.removeNext()
	}
	if entry == nil {
		return nil, state.Outcome{}, nil
	}
	outcome, err := r.config.Machine.Apply(entry, r.config.Raft.Incarnation)
	if err != nil {
		if err = fmt.Errorf("apply entry %d of term %d: %w", entry.Index, entry.Term, err); errors.Is(err, state.ErrValueNeeded) {
			a.blocked.Store(&blockedEntry{entry.Index, err})
		}
		return entry, outcome, err
	}
	if entry.Type == raft.EntryConfiguration {
		// The quorum after a power loss depends on which configuration is committed, and no write may follow.
		r.config.Log.LogApplied()
	}
	a.expiredLeaseCount.Add(uint64(outcome.ExpiredLeaseCount))
	r.reportApplied(appliedProgress{entry.Index, entry.Term}, outcome.LeaseChanges)
	if outcome.Sequence != 0 {
		r.proposals.complete(outcome.Sequence, outcome.Results)
	}
	a.removeNext()
	return entry, outcome, nil
}

func (r *Replica) reportApplied(progress appliedProgress, leaseChanges []lease.Change) {
	a := &r.applier
	var ready []*queryBatch
	a.mutex.Lock()
	a.progress, a.leaseChanges = progress, append(a.leaseChanges, leaseChanges...)
	a.waiters = slices.DeleteFunc(a.waiters, func(waiter *queryBatch) bool {
		if waiter.index > progress.index {
			return false
		}
		ready = append(ready, waiter)
		return true
	})
	if a.stepIndex != 0 && a.stepIndex <= progress.index {
		a.stepIndex = 0
		r.inbox.wake.notify()
	}
	a.mutex.Unlock()
	for _, waiter := range ready {
		r.finishQueries(waiter, nil)
	}
}

// requestStepAt makes StepNeeded fire once index is applied.
func (r *Replica) requestStepAt(index uint64) {
	a := &r.applier
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index <= a.progress.index {
		r.inbox.wake.notify()
	} else if a.stepIndex == 0 || index < a.stepIndex {
		a.stepIndex = index
	}
}

// absorbApplied passes the applier's lease changes to the keeper.
func (r *Replica) absorbApplied() {
	a := &r.applier
	a.mutex.Lock()
	changes := a.leaseChanges
	a.absorbed, a.leaseChanges = a.progress, nil
	a.mutex.Unlock()
	r.keeper.Apply(r.leaseClock.Now(), changes)
	r.leadership.unappliedLeases.removeApplied(a.absorbed.index)
}
