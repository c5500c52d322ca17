package replica

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// announceInterval is how often a leader sends its configuration to importing members.
const announceInterval = 250 * time.Millisecond

// importState tracks the replacement of the state machine by a peer's state.
type importState struct {
	// changed fires when GetImport starts to return true.
	changed  signal
	isActive bool
	// isDrained is set once the applier has finished, so that the importer is
	// the only writer of the state machine.
	isDrained bool
	// minIndex is not 0 if importPastCorruptedValue started the import.
	minIndex uint64
	// applierProgressAt is the last running time at which the applier waited for no corrupted value.
	applierProgressAt time.Duration
	// leaderConfiguration, if not nil, names the sources of the import. The members
	// in the local log may all have been replaced or have moved.
	leaderConfiguration *raft.Configuration
	// historyReachableAt is the running time from which IsHistoryUnreachable counts.
	historyReachableAt time.Duration
	// backfillResumesAt is the running time until which a lag pauses the backfill.
	backfillResumesAt time.Duration
	// nextPauseAt is the running time before which a lag pauses the backfill only for as long as it lasts.
	nextPauseAt time.Duration
	isLagging   bool
}

func (r *Replica) receiveConfiguration(from uint64, payload []byte) error {
	configuration, err := raft.DecodeConfiguration(payload)
	if err == nil && r.importState.isActive && from == r.status.Leader {
		r.importState.leaderConfiguration = configuration
		r.refreshPeers()
	}
	return err
}

func (r *Replica) updateImport() {
	i := &r.importState
	if r.status.NeedsSnapshot && !i.isActive {
		i.isActive = true
		r.core.BeginImport()
		r.logger.Info("the leader no longer has the entries that this member needs; importing state from a peer",
			"last_index", r.status.LastIndex, "min_index", r.status.MinSnapshotIndex)
	}
	r.importPastCorruptedValue()
	if i.isActive && !i.isDrained && !r.applier.HasBacklog() {
		i.isDrained = true
		// The imported state may include these batches, and does not have their results.
		r.proposals.failSent(func(*batch) bool { return true }, rpctypes.ErrGRPCTimeout)
		i.changed.notify()
	}
	if i.isDrained {
		index, term := r.config.Machine.GetImportedEntry()
		r.core.ObserveImportedEntry(raft.LogEnd{Index: index, Term: term})
	}
}

// ImportNeeded receives a value when GetImport starts to return true.
func (r *Replica) ImportNeeded() <-chan struct{} { return r.importState.changed }

// GetImport reports whether the caller must import a peer's state at minIndex or
// later, and then call FinishImport. minIndex can change meanwhile.
func (r *Replica) GetImport() (minIndex uint64, isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.status.MinSnapshotIndex, r.importState.minIndex, r.applied.Index), r.importState.isDrained
}

// FinishImport continues the log from the state machine's position, which is durable.
func (r *Replica) FinishImport() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.FinishImport(r.config.Machine.Applied())
	r.importState.isActive, r.importState.isDrained, r.importState.minIndex, r.importState.leaderConfiguration = false, false, 0, nil
	// No report may combine the coming promotion with the history from before the import.
	r.environment.ObserveHistory(r.config.Machine.Store())
	r.applier.FinishImport()
	r.absorbApplied()
	r.leases.expiryTracker.Load(r.leases.clock.Now(), r.config.Machine.Leases())
	r.inbox.wake.notify()
}

// ObserveCommitted reports that an importing peer holds state of the committed
// entry with index and term.
func (r *Replica) ObserveCommitted(index, term uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.ObserveCommitted(index, term)
	r.inbox.wake.notify()
}
