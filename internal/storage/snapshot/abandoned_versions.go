package snapshot

import (
	"fmt"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
)

// discardAbandonedVersions restarts the import without keys if header and body are those of a cutover that
// may keep versions which a recovery has abandoned. The cutover's hash covers no history.
func (r *Receiver) discardAbandonedVersions(header state.TransferHeader, body []byte) (hasDiscarded bool, err error) {
	machine := r.config.Machine
	// A member with other latest versions fails the cutover, and keeps them.
	if !header.IsCutover || header.KeyHash != machine.Store().Receiver().GetImportedHash() {
		return false, nil
	}
	if mayBeAbandoned, err := r.mayHaveAbandonedVersions(header, body); !mayBeAbandoned || err != nil {
		return false, err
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

// mayHaveAbandonedVersions compares the store with the source of a cutover. From cluster version 4, a revision has one meaning, so the
// source's gaps identify the abandoned ones. Terms do not: a rollback can get a lower term than the entries that it abandons, or the same.
func (r *Receiver) mayHaveAbandonedVersions(header state.TransferHeader, body []byte) (bool, error) {
	machine := r.config.Machine
	source, err := machine.DecodeCutover(header, body)
	if err != nil {
		return false, err
	}
	if machine.ImportSpansRecovery() || r.hasUnverifiedEntries(header, source.Position) {
		return true, nil
	}
	return machine.Store().Receiver().HasSkippedRevision(source.RevisionGaps)
}

// recordAncestry precedes the record of header. If that is the first chunk after a recovery which kept the imported entry,
// as one after a power loss does, it keeps discardAbandonedVersions from restarting the import. Only cluster versions below 4 need that.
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

// hasUnverifiedEntries reports whether the store has versions from before a recovery below cluster version 3 that may precede source.
// A recovery in cluster version 3 is recorded, so a member that has applied abandoned entries begins no import after it.
func (r *Receiver) hasUnverifiedEntries(header state.TransferHeader, source raft.Position) bool {
	applied, keys := r.config.Machine.Applied(), r.config.Machine.Store().Receiver()
	if r.areRecoveriesRecorded(header) || !raft.MaySpanRecovery(applied.Term, source.Term) || keys.HasOnlyImportedVersions() {
		return false
	}
	return keys.MayBeMarkedForDiscard() || !source.Configuration.HasRecoveryThatKept(raft.LogEnd{Index: applied.Index, Term: applied.Term})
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
