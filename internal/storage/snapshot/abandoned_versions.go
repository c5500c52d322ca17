package snapshot

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// discardAbandonedVersions restarts the import without keys if header is that of a cutover that would combine versions from both sides
// of a recovery. Unless recordAncestry has shown otherwise, it may have abandoned the earlier ones, and the cutover's hash covers no history.
func (r *Receiver) discardAbandonedVersions(header state.TransferHeader) (hasDiscarded bool, err error) {
	machine := r.config.Machine
	// A member with other latest versions fails the cutover, and keeps them.
	if !header.IsCutover || header.KeyHash != machine.Store().Receiver().GetImportedHash() {
		return false, nil
	}
	_, sourceTerm := machine.GetImportedEntry()
	hasUnverifiedEntries := r.maySpanUnrecordedRecovery(header, sourceTerm) && !machine.Store().Receiver().HasOnlyImportedVersions()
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

// recordAncestry precedes the record of header. If that is the first chunk after a recovery which kept the imported entry,
// as one after a power loss does, it keeps discardAbandonedVersions from restarting the import.
func (r *Receiver) recordAncestry(header state.TransferHeader) error {
	index, term := r.config.Machine.GetImportedEntry()
	source := header.GetSourceEntry()
	if term == 0 || !raft.MaySpanRecovery(term, source.Term) || r.config.GetRecoveries == nil {
		return nil
	}
	if !r.config.GetRecoveries().ProvesAncestry(raft.LogEnd{Index: index, Term: term}, source, r.areRecoveriesRecorded(header)) {
		return nil
	}
	return r.config.ApplyTransfer(state.NewAncestryRecord(source))
}

func (r *Receiver) areRecoveriesRecorded(header state.TransferHeader) bool {
	return min(header.SourceVersion, r.config.Machine.ClusterVersion()) >= version.Cluster3
}

// maySpanUnrecordedRecovery reports whether a recovery below cluster version 3 can lie between the applied entry and sourceTerm.
// A recovery in cluster version 3 is recorded, so a member that has applied abandoned entries begins no import after it.
func (r *Receiver) maySpanUnrecordedRecovery(header state.TransferHeader, sourceTerm uint64) bool {
	return !r.areRecoveriesRecorded(header) && raft.MaySpanRecovery(r.config.Machine.Applied().Term, sourceTerm)
}

// checkSourceTerm rejects a source whose state precedes a recovery that the import must pass. Its index proves nothing then.
func (r *Receiver) checkSourceTerm(sourceTerm uint64) error {
	if sourceTerm == 0 || r.config.GetMinTerm == nil {
		return nil
	}
	if minTerm := r.config.GetMinTerm(); raft.MaySpanRecovery(sourceTerm, minTerm) {
		return fmt.Errorf("the source's term %d precedes a recovery, expected at least %d", sourceTerm, minTerm)
	}
	return nil
}

// checkSourceEntry rejects a source that has applied an entry that a recovery gave up.
func (r *Receiver) checkSourceEntry(entry raft.LogEnd) error {
	if entry.Index != 0 && r.config.IsAbandoned != nil && r.config.IsAbandoned(entry) {
		return fmt.Errorf("a recovery has abandoned the source's entry at index %d of term %d", entry.Index, entry.Term)
	}
	return nil
}

// checkLogCompared rejects keys from after a recovery until the leader has shown that it abandoned no applied or imported entry.
// A recovery in cluster version 3 compacts, so such a chunk would delete abandoned keys, and the cutover's hash would match.
func (r *Receiver) checkLogCompared(header state.TransferHeader) error {
	applied, sourceTerm := r.config.Machine.Applied(), header.GetSourceTerm()
	if applied.Index == 0 {
		applied.Index, applied.Term = r.config.Machine.GetImportedEntry()
	}
	if applied.Index == 0 || r.config.GetComparedTerm == nil {
		return nil
	}
	if raft.MaySpanRecovery(max(applied.Term, r.config.GetComparedTerm()), sourceTerm) {
		return fmt.Errorf("the source's term %d follows a recovery, and no leader has confirmed that it kept applied index %d", sourceTerm, applied.Index)
	}
	return nil
}
