package snapshot

import (
	"steadykv/internal/raft"
	"steadykv/internal/state"
	"steadykv/internal/version"
)

// discardAbandonedVersions restarts the import without keys if record is a cutover that would combine versions from both sides
// of a recovery. The recovery may have abandoned the earlier ones, and the cutover's hash covers no history.
func (r *Receiver) discardAbandonedVersions(record []byte) (hasDiscarded bool, err error) {
	header, _, err := state.DecodeTransferHeader(record)
	machine := r.config.Machine
	// A member with other latest versions fails the cutover, and keeps them.
	if err != nil || !header.IsCutover || header.KeyHash != machine.Store().GetImportedHash() {
		return false, err
	}
	_, sourceTerm := machine.GetImportedEntry()
	// A recovery in cluster version 3 is recorded, so a member that has applied abandoned entries begins no import after it.
	hasUnverifiedEntries := min(header.SourceVersion, machine.ClusterVersion()) < version.Cluster3 &&
		raft.MaySpanRecovery(machine.Applied().Term, sourceTerm) && !machine.Store().HasOnlyImportedVersions()
	if !hasUnverifiedEntries && !machine.ImportSpansRecovery() {
		return false, nil
	}
	if err := r.rewindCursor(); err != nil {
		return false, err
	}
	if err := r.config.ApplyTransfer(state.NewDiscardRecord()); err != nil {
		return false, err
	}
	r.isFinalDue, r.previousRoundBytes = false, 0
	return true, nil
}
