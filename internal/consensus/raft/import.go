package raft

import (
	"cmp"
	"fmt"
)

// importState describes the import of a snapshot that is due or in progress. The invariants are:
//
//   - During an import the log and its base index are constant, no entry is output, and the member does not campaign.
//   - The member votes for no log that ends before importedEntry.
type importState struct {
	// minSnapshotIndex is not 0 while the leader's log starts after this one ends.
	minSnapshotIndex uint64
	// minSnapshotTerm is the term of the entry that last set minSnapshotIndex.
	minSnapshotTerm uint64
	isImporting     bool
	// importedEntry is the highest argument of ObserveImportedEntry in the current import.
	importedEntry LogEnd
}

// BeginImport stops the member from campaigning, accepting entries and
// outputting entries until FinishImport. It still votes by its old log.
func (c *Core) BeginImport() {
	if c.role == RoleLeader {
		c.election.resign(ReasonNoCommitProgress)
	}
	c.role, c.isImporting = RoleFollower, true
	c.election.isPolling, c.election.isCampaigning = false, false
}

// FinishImport moves the log to position, where the state machine durably is.
// Committed entries resume after position.Index. The entries after it are kept
// only if the log has that very entry. position must not precede the log's base index.
func (c *Core) FinishImport(position Position) {
	if position.Index < c.log.baseIndex {
		panic(fmt.Sprintf("raft: imported index=%d precedes the log's base index=%d", position.Index, c.log.baseIndex))
	}
	if position.Term > c.term {
		c.election.enterTerm(position.Term)
	}
	if c.log.contains(position.Index, position.Term) {
		c.commitTo(position.Index)
		// These entries count as durable from now on, but their writes may be pending.
		for _, entry := range c.log.getEntries(c.log.disk.durableIndex, position.Index) {
			entry.buffer = nil
		}
	} else {
		c.log.reset(position.Index, position.Term)
		c.log.setTrimmedRecoveries(c.follower.leaderRecoveries)
		c.log.disk.truncateAfter(position.Index)
		c.follower.receivedIndex, c.follower.reportedDurableIndex, c.follower.rejection = 0, 0, rejection{}
		c.log.commitIndex = position.Index
		c.members.reset(position.Index, cmp.Or(position.Configuration, c.members.getCommitted()))
		c.handleConfigurationCommit()
	}
	c.log.disk.writtenIndex = max(c.log.disk.writtenIndex, position.Index)
	c.log.disk.durableIndex = max(c.log.disk.durableIndex, position.Index)
	c.isImporting, c.importedEntry, c.log.deliveredIndex = false, LogEnd{}, position.Index
	c.minSnapshotIndex, c.follower.needsResponse = 0, true
	// A rollback to a lower term may have abandoned an earlier leader's commits, although no skip of terms shows it.
	c.leaderCommitIndex = c.follower.announcedCommitIndex
	c.trust.verifyPromotedDisk()
}

// ObserveCommitted says that the entry with index and term is committed. A
// leader whose only quorum partner is importing can commit nothing itself, yet
// must apply as far as the importer's earlier source had.
func (c *Core) ObserveCommitted(index, term uint64) {
	if !c.isImporting && c.log.contains(index, term) {
		c.commitTo(index)
	}
}
