// Package apply applies committed entries to the state machine, and tells those who wait for an index.
// It does not know how an entry became committed, so a consensus loop or a stream from a peer can feed it.
// It has no goroutine or clock.
//
// Two callers drive an Applier. The feeder calls Enqueue, DiscardQueue, FinishImport and TakeProgress.
// The apply loop calls ApplyNext. Neither waits for the other, because no lock is held while an entry is
// applied or a callback runs. All other methods are safe from any goroutine.
//
// Invariants:
//
//   - Entries are applied once each, in the order of Enqueue. An entry that fails stays first in the queue.
//   - An entry leaves the queue only after all its effects: the state change, the progress, its waiters and
//     Config.CompleteBatch. So while HasBacklog is false, the Applier neither writes to the state machine nor
//     runs a callback of ApplyNext. Only then may an import write to it, and FinishImport ends that period.
//   - TakeProgress returns an index together with every lease change up to it that it has not returned before.
//     The Data of the entries up to that index belongs to the feeder again.
//   - A waiter that was added is either finished once, when the state machine is recent enough, or removed by RemoveWaiters.
package apply

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	// RetryInterval is the delay before ApplyNext is called again after state.ErrValueNeeded.
	RetryInterval = 20 * time.Millisecond
	// maxQueuedBytes is the size of the queued entries beyond which IsFull is true.
	maxQueuedBytes = 256 << 20
)

// Progress identifies the last applied entry.
type Progress struct{ Index, Term uint64 }

// Config holds the parameters of New. All are required. The functions run on the apply loop and must not block.
type Config struct {
	Machine *state.Machine
	// Applied is the entry that precedes the first one of Enqueue.
	Applied Progress
	// Incarnation identifies the batches of this process.
	Incarnation uint64
	// CompleteBatch receives the results of each batch of Incarnation, unless it is a duplicate.
	CompleteBatch func(sequence uint64, results []state.Result)
	// LogApplied is called after each configuration entry, before its waiters are finished.
	LogApplied func()
	// WakeFeeder has a capacity of 1, and receives the notifications of WakeFeederAt.
	WakeFeeder chan<- struct{}
}

// BlockedEntry is an entry whose application failed with state.ErrValueNeeded.
type BlockedEntry struct {
	Index uint64
	Cause error
}

// Applier owns the queue of committed entries, the writes to the state machine, and the waiters for an index.
type Applier struct {
	config Config
	wake   chan struct{}
	// queuedCount and queuedBytes include the entry that is being applied.
	queuedCount, queuedBytes atomic.Int64
	expiredLeaseCount        atomic.Uint64
	// authCommandIndex is the last enqueued entry with an auth command.
	authCommandIndex atomic.Uint64
	// blocked is nil unless the last attempt left the first entry in the queue.
	blocked atomic.Pointer[BlockedEntry]

	// mutex guards the fields below.
	mutex    sync.Mutex
	queue    pool.Queue[*raft.Entry]
	progress Progress
	// leaseChanges is emptied by TakeProgress.
	leaseChanges []lease.Change
	// waiters have an index above progress.Index, and are in the order of their addition.
	waiters []indexWaiter
	// queuedIndex is the last enqueued entry, and authIndex the last one that may change the auth state.
	queuedIndex, authIndex uint64
	// feederIndex, if not 0, is the lowest pending index of WakeFeederAt.
	feederIndex uint64
	// isQueueObsolete asks ApplyNext to drop the queue, because an import replaces its effects.
	isQueueObsolete bool
}

// New returns an Applier with an empty queue.
func New(config Config) *Applier {
	return &Applier{config: config, wake: make(chan struct{}, 1), progress: config.Applied}
}

// Enqueue adds committed entries, which must continue the earlier ones without a gap. It retains the entries, but not the slice.
func (a *Applier) Enqueue(entries []*raft.Entry) {
	if len(entries) == 0 {
		return
	}
	byteCount, authIndex := 0, uint64(0)
	for _, entry := range entries {
		byteCount += len(entry.Data)
		if !state.MayChangeAuth(entry) {
			continue
		}
		authIndex = entry.Index
		if entry.Type == raft.EntryCommand {
			a.authCommandIndex.Store(entry.Index)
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
	wait.Notify(a.wake)
}

// IsFull reports whether the feeder must stop accepting entries. Enqueue still takes those that it has accepted.
func (a *Applier) IsFull() bool { return a.queuedBytes.Load() > maxQueuedBytes }

// HasBacklog reports whether an entry is queued or being applied.
func (a *Applier) HasBacklog() bool { return a.queuedCount.Load() > 0 }

// GetAuthCommandIndex returns the index of the last enqueued entry with an auth command, or 0.
func (a *Applier) GetAuthCommandIndex() uint64 { return a.authCommandIndex.Load() }

// CountExpiredLeases returns the number of leases whose expiry this Applier has applied.
func (a *Applier) CountExpiredLeases() uint64 { return a.expiredLeaseCount.Load() }

// GetBlockedEntry returns the first entry of the queue if it waits for a value. Otherwise its Cause is nil.
func (a *Applier) GetBlockedEntry() BlockedEntry {
	if blocked := a.blocked.Load(); blocked != nil {
		return *blocked
	}
	return BlockedEntry{}
}

// ApplyNeeded receives a value when ApplyNext has work to do.
func (a *Applier) ApplyNeeded() <-chan struct{} { return a.wake }

// ApplyNext applies one entry and answers the requests that waited for it. The entry is nil if there was
// none. The feeder may recycle its Data before ApplyNext returns, so only inspect may read that: unless nil, it is called
// between the state change and the progress. After state.ErrValueNeeded the caller waits for
// RetryInterval. Any other error means that the local state is corrupt.
func (a *Applier) ApplyNext(inspect func(*raft.Entry)) (*raft.Entry, state.Outcome, error) {
	entry, isObsolete := a.getNext()
	for ; isObsolete; entry, isObsolete = a.getNext() {
		a.removeNext()
	}
	if entry == nil {
		return nil, state.Outcome{}, nil
	}
	outcome, err := a.config.Machine.Apply(entry, a.config.Incarnation)
	if err != nil {
		err = fmt.Errorf("apply entry %d of term %d: %w", entry.Index, entry.Term, err)
		if errors.Is(err, state.ErrValueNeeded) {
			a.blocked.Store(&BlockedEntry{entry.Index, err})
		}
		return entry, outcome, err
	}
	if entry.Type == raft.EntryConfiguration {
		// The quorum after a power loss depends on which configuration is committed, and no write may follow.
		a.config.LogApplied()
	}
	if inspect != nil {
		inspect(entry)
	}
	a.expiredLeaseCount.Add(uint64(outcome.ExpiredLeaseCount))
	a.publishProgress(Progress{entry.Index, entry.Term}, outcome.LeaseChanges)
	if outcome.Sequence != 0 {
		a.config.CompleteBatch(outcome.Sequence, outcome.Results)
	}
	a.removeNext()
	return entry, outcome, nil
}

// getNext returns the first entry of the queue, or nil, and whether it must be dropped.
func (a *Applier) getNext() (entry *raft.Entry, isObsolete bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.queue.Len() == 0 {
		return nil, false
	}
	return a.queue.Items()[0], a.isQueueObsolete
}

// removeNext removes the result of getNext.
func (a *Applier) removeNext() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.blocked.Store(nil)
	a.queuedBytes.Add(-int64(len(a.queue.Items()[0].Data)))
	a.queuedCount.Add(-1)
	a.queue.DropFirst(1)
	a.isQueueObsolete = a.isQueueObsolete && a.queue.Len() > 0
}

// publishProgress records that the state machine has reached progress, and finishes the waiters up to it.
func (a *Applier) publishProgress(progress Progress, leaseChanges []lease.Change) {
	a.mutex.Lock()
	a.progress, a.leaseChanges = progress, append(a.leaseChanges, leaseChanges...)
	if a.feederIndex != 0 && a.feederIndex <= progress.Index {
		a.feederIndex = 0
		wait.Notify(a.config.WakeFeeder)
	}
	a.unlockAndFinishWaiters(func(waiter indexWaiter) bool { return waiter.index <= progress.Index })
}

// TakeProgress returns the last applied entry, and the grants and revocations of leases since the previous call.
func (a *Applier) TakeProgress() (Progress, []lease.Change) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	changes := a.leaseChanges
	a.leaseChanges = nil
	return a.progress, changes
}

// DiscardQueue makes ApplyNext drop the queued entries, because an import will replace their effects.
// The feeder must not call Enqueue before FinishImport.
func (a *Applier) DiscardQueue() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isQueueObsolete = a.queue.Len() > 0
	wait.Notify(a.wake)
}

// FinishImport continues from the position of the state machine, which an import has replaced while the
// queue was empty. TakeProgress does not report the leases that the import has added or removed.
func (a *Applier) FinishImport() {
	position := a.config.Machine.Applied()
	a.publishProgress(Progress{position.Index, position.Term}, nil)
}
