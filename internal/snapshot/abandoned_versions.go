package snapshot

import (
	"steadykv/internal/raft"
	"steadykv/internal/state"
	"steadykv/internal/version"
)

// discardAbandonedVersions restarts the import without keys if record would combine versions from both sides
// of a recovery. The recovery may have abandoned the earlier ones, and the cutover's hash covers no history.
func (r *Receiver) discardAbandonedVersions(record []byte) (hasDiscarded bool, err error) {
	header, _, err := state.DecodeTransferHeader(record)
	if err != nil || r.streamPhase == PhaseHistory {
		return false, err
	}
	machine := r.config.Machine
	_, importedTerm := machine.GetImportedEntry()
	sourceTerm := max(header.SourceTerm, importedTerm)
	precedesRecovery := func(term uint64) bool {
		return term != 0 && raft.MaySpanRecovery(max(term, r.discardTerm), sourceTerm)
	}
	// From cluster version 3 on, a member that has applied abandoned entries stops before an import.
	// Below it, the discard waits for the cutover, so that a member with other latest versions stops and keeps them.
	hasUnverifiedHistory := header.IsCutover && machine.ClusterVersion() < version.Cluster3 &&
		precedesRecovery(machine.Applied().Term) && header.KeyHash == machine.Store().GetImportedHash()
	if !hasUnverifiedHistory && !precedesRecovery(importedTerm) {
		return false, nil
	}
	if err := r.rewindCursor(); err != nil {
		return false, err
	}
	if err := r.config.ApplyTransfer(state.NewDiscardRecord()); err != nil {
		return false, err
	}
	r.discardTerm, r.isFinalDue, r.previousRoundBytes = sourceTerm, false, 0
	return true, nil
}
