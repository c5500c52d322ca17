package raft

import "slices"

// RecoveryList has the recovery entries that the leader of Term has shown. Entries is immutable.
type RecoveryList struct {
	Term    uint64
	Entries []RecoveryEntry
}

// ProvesAncestry reports whether the log that ends with later has earlier. Both entries were committed, and MaySpanRecovery holds for their terms.
// isRecorded says that no recovery since earlier was below cluster version 3. A false result proves nothing.
func (l RecoveryList) ProvesAncestry(earlier, later LogEnd, isRecorded bool) bool {
	if later.Term > l.Term || isExcludedByAny(earlier, l.Entries) || isExcludedByAny(later, l.Entries) {
		return false
	}
	// Only an equal term shows that the leader's log has earlier. A rollback can have a lower term than the entries that it abandons.
	followsEarlier := func(r RecoveryEntry) bool { return earlier.Index < r.Index && r.PreviousTerm == earlier.Term }
	if len(l.Entries) > 0 && !slices.ContainsFunc(l.Entries, followsEarlier) {
		return false
	}
	// The leader's own entry follows exactly the recoveries of its log. A full list may omit some.
	if later.Term == l.Term && isRecorded && len(l.Entries) < maxEarlierRecoveries {
		return true
	}
	// Otherwise no unlisted recovery may fit between a listed one and later.
	return slices.ContainsFunc(l.Entries, func(r RecoveryEntry) bool { return r.Index <= later.Index && !MaySpanRecovery(r.Term, later.Term) })
}

// HasRecoveryThatKept reports whether c, which may be nil, records a recovery whose log had entry, with no skip of terms after it. entry was committed.
func (c *Configuration) HasRecoveryThatKept(entry LogEnd) bool {
	return c != nil && slices.ContainsFunc(append(slices.Clip(c.EarlierRecoveries), c.RecoveryEntry), func(r RecoveryEntry) bool {
		return entry.Index < r.Index && entry.Term <= r.PreviousTerm && !MaySpanRecovery(entry.Term, r.PreviousTerm)
	})
}
