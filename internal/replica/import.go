package replica

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// importState tracks the replacement of the state machine by a peer's state.
type importState struct {
	// changed fires when GetImport starts to return true.
	changed  signal
	isActive bool
	// isDrained is set once the applier has finished, so that the importer is
	// the only writer of the state machine.
	isDrained bool
}

func (r *Replica) updateImport() {
	i := &r.importState
	if r.status.NeedsSnapshot && !i.isActive {
		i.isActive = true
		r.core.BeginImport()
		r.logger.Info("the leader no longer has the entries that this member needs; importing state from a peer",
			"last_index", r.status.LastIndex, "min_index", r.status.MinSnapshotIndex)
	}
	if i.isActive && !i.isDrained && !r.applier.hasBacklog() {
		i.isDrained = true
		// The imported state may include these batches, and does not have their results.
		r.proposals.failSent(func(*batch) bool { return true }, rpctypes.ErrGRPCTimeout)
		i.changed.notify()
	}
}

// ImportNeeded receives a value when GetImport starts to return true.
func (r *Replica) ImportNeeded() <-chan struct{} { return r.importState.changed }

// GetImport reports whether the caller must import a peer's state at minIndex or
// later, and then call FinishImport. minIndex can change meanwhile.
func (r *Replica) GetImport() (minIndex uint64, isNeeded bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.status.MinSnapshotIndex, r.applier.absorbed.index), r.importState.isDrained
}

// FinishImport continues the log from the state machine's position, which is durable.
func (r *Replica) FinishImport() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := r.config.Machine.Applied()
	r.core.FinishImport(position)
	r.importState.isActive, r.importState.isDrained = false, false
	r.reportApplied(appliedProgress{position.Index, position.Term}, nil)
	r.absorbApplied()
	r.keeper.Restart(r.runningTime, r.config.Machine.Leases().List())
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
