package raft

import "slices"

// excludesEntry reports whether no log has both r and entry.
func (r RecoveryEntry) excludesEntry(entry LogEnd) bool {
	if entry.Index < r.Index {
		return entry.Term > r.PreviousTerm
	}
	return entry.Term < r.Term
}

func isExcludedByAny(entry LogEnd, recoveries []RecoveryEntry) bool {
	return slices.ContainsFunc(recoveries, func(recovery RecoveryEntry) bool { return recovery.excludesEntry(entry) })
}

// IsAbandoned reports whether the leader of the current term has shown a recovery that gave up entry, which was committed.
// That leader's log says nothing about an entry of a later term. Until it is heard, the last leader's entries apply.
func (c *Core) IsAbandoned(entry LogEnd) bool {
	if !c.follower.hasContactedLeader {
		return slices.ContainsFunc(c.ListImportRecoveries(), func(recovery RecoveryEntry) bool {
			return entry.Term < recovery.Term && recovery.excludesEntry(entry)
		})
	}
	return entry.Term <= c.term && isExcludedByAny(entry, c.follower.leaderRecoveries)
}

// ListImportRecoveries returns the next value of Restored.ImportRecoveries, which is nil unless an import runs or is due. The result is immutable.
func (c *Core) ListImportRecoveries() []RecoveryEntry {
	if !c.isImporting && c.minSnapshotIndex == 0 {
		return nil
	}
	return c.follower.importRecoveries
}

// detectAbandonedImport is detectAbandonedEntries for the entry whose effects the import in progress holds.
func (f *followerRole) detectAbandonedImport(recovery RecoveryEntry) {
	if f.importedEntry.Term <= f.term && recovery.excludesEntry(f.importedEntry) {
		f.recordConflict(min(f.importedEntry.Index, recovery.Index))
	}
}

// hasAbandoned reports whether a recovery in this log gave up entry, which was committed or is zero.
func (l *memoryLog) hasAbandoned(entry LogEnd) bool {
	return entry.Index != 0 && isExcludedByAny(entry, l.listRecoveries(l.getLastIndex()))
}
