package raft

import "slices"

// A prototype that only measures the latency of a second round of syncs (journal/revision-gaps.md).
// An entry becomes visible once every voter has it, or a quorum has synced an entry that was appended after its commit.
// That later entry stands for a commit record. Recovery does not use it.

// pendingCommit is an index that a quorum has synced. The entry at recordIndex was appended after that.
type pendingCommit struct{ index, recordIndex uint64 }

// findVisibleIndex takes the highest index that a quorum has synced.
func (c *Core) findVisibleIndex(quorumIndex uint64) uint64 {
	leader := &c.leader
	if quorumIndex < leader.firstIndex {
		return 0
	}
	if firstNew := max(leader.recordedIndex, c.log.commitIndex); quorumIndex > firstNew {
		leader.recordedIndex = quorumIndex
		pending := pendingCommit{index: quorumIndex}
		if slices.ContainsFunc(c.log.getEntries(firstNew, quorumIndex), func(entry *Entry) bool { return entry.Type == EntryCommand }) {
			c.appendEntry(EntryNoop, nil)
			pending.recordIndex = c.log.getLastIndex()
		}
		leader.pendingCommits = append(leader.pendingCommits, pending)
	}
	allIndex := c.log.disk.durableIndex
	for _, peer := range c.peers {
		if peer.isVoter {
			allIndex = min(allIndex, peer.durableIndex)
		}
	}
	visibleIndex := min(allIndex, quorumIndex)
	for len(leader.pendingCommits) > 0 && (leader.pendingCommits[0].recordIndex <= quorumIndex || leader.pendingCommits[0].index <= allIndex) {
		visibleIndex, leader.pendingCommits = max(visibleIndex, leader.pendingCommits[0].index), leader.pendingCommits[1:]
	}
	return visibleIndex
}
