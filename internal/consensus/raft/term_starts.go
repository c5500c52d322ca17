package raft

import (
	"slices"

	"steadykv.example/steadykv/internal/base/version"
)

// A leader gives the revisions of an absent voter's uncommitted entries to other writes. If the disks with those writes are lost, a
// recovery would commit the uncommitted entries, and their revisions would have two meanings. So each machine records, outside the
// data directory, the first entry of each term in the committed log. The invariants are:
//
//   - A term start was committed, so an entry that it excludes was not acknowledged, and can be discarded.
//   - A term start applies only to a log that ends in an earlier term, with no recovery between. A recovery may have abandoned it.
//   - A voter's response to a poll precedes its vote, so a candidate discards such entries before it wins with that voter.

// maxTermStarts is the limit of DecodeRecoveries.
const maxTermStarts = maxEarlierRecoveries

// recordTermStarts precedes the rise of the commit index to index. A recovery's term reuses no revision, so it is omitted.
func (m *memberState) recordTermStarts(index uint64) {
	// Release 0.5.0 skips no terms after a rollback, so its terms do not identify a history.
	if m.log.getTerm(index) == m.log.getTerm(m.log.commitIndex) || m.members.getCommitted().GetVersion() < version.Cluster5 {
		return
	}
	for _, entry := range m.log.getEntries(m.log.commitIndex, index) {
		start := RecoveryEntry{entry.Index, entry.Term, m.log.getTerm(entry.Index - 1)}
		if start.followsTerm(start.PreviousTerm) {
			earlier := slices.DeleteFunc(slices.Clone(m.termStarts), func(other RecoveryEntry) bool { return other.Term >= start.Term })
			m.termStarts = append(earlier[max(0, len(earlier)+1-maxTermStarts):], start)
		}
	}
}

// followsTerm reports whether r is of a later term than term, with no recovery between.
func (r RecoveryEntry) followsTerm(term uint64) bool {
	return r.Term > term && !MaySpanRecovery(term, r.Term)
}

// findLostTermStart returns the first term start that follows both lastTerm and this member's log, or nil. The result is immutable.
func (m *memberState) findLostTermStart(lastTerm uint64) []RecoveryEntry {
	for index, start := range m.termStarts {
		if start.followsTerm(lastTerm) && start.Term > m.log.getLastTerm() {
			return m.termStarts[index : index+1 : index+1]
		}
	}
	return nil
}

// discardOverwrittenEntries drops the entries that a result of findLostTermStart excludes, and reports whether there were any.
func (e *elector) discardOverwrittenEntries(starts []RecoveryEntry) bool {
	if len(starts) == 0 || e.isImporting || e.members.getCommitted().GetVersion() < version.Cluster5 {
		return false
	}
	start, committed := starts[0], LogEnd{e.log.commitIndex, e.log.getTerm(e.log.commitIndex)}
	if !start.followsTerm(e.log.getLastTerm()) || start.excludesEntry(committed) || !start.excludesEntry(e.log.getEnd()) {
		return false
	}
	index := e.log.findLastPossibleMatch(start.Index-1, start.PreviousTerm)
	e.config.Logger.Warn("discarding uncommitted entries, because a term that these disks lack has overwritten them",
		"first_index", index+1, "last_index", e.log.getLastIndex(), "lost_term", start.Term)
	// The new term ends each poll, campaign and acknowledgement that describes those entries.
	e.enterTerm(e.term + 1)
	e.truncateAfter(index)
	return true
}
