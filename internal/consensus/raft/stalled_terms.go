package raft

import (
	"cmp"
	"slices"
)

// maxStalledTerms bounds commitStall.earlierTerms. The entries of a term that is not recorded count as acknowledged.
const maxStalledTerms = 4096

// observedTerm is a term whose leader this process has seen.
type observedTerm struct {
	term, leaderIncarnation uint64
	// hasEnded is set once that process has reported commitIndex in a later term. It committed nothing beyond it.
	hasEnded    bool
	commitIndex uint64
}

// observeFormerLeader takes a message that carries its sender's commit index.
func (s *commitStall) observeFormerLeader(message *Message) {
	for i := range s.earlierTerms {
		if earlier := &s.earlierTerms[i]; !earlier.hasEnded && earlier.leaderIncarnation == message.Incarnation && earlier.term < message.Term {
			earlier.hasEnded, earlier.commitIndex = true, message.CommitIndex
		}
	}
}

// findCommitBound returns an index beyond which the leader of term has committed nothing, if one is known.
func (c *Core) findCommitBound(term uint64) (index uint64, isKnown bool) {
	observed := c.stall.lastTerm
	if i, isFound := slices.BinarySearchFunc(c.stall.earlierTerms, term, func(t observedTerm, term uint64) int { return cmp.Compare(t.term, term) }); isFound {
		observed = c.stall.earlierTerms[i]
	}
	return max(observed.commitIndex, c.log.commitIndex), observed.term == term && (observed.hasEnded || observed.leaderIncarnation == c.config.Incarnation)
}

// findUnacknowledgedSuffix returns the first entry of a suffix of the log that holds no acknowledged write, or zero.
// Without it, members that win elections in turn and cannot replicate would block a recovery with their longer logs.
func (c *Core) findUnacknowledgedSuffix() RecoveryEntry {
	if first := c.getUncommittedRecovery(); first.Index != 0 || c.stall.leaderCount < stalledLeaderCount {
		return first
	}
	end := c.findLastPossibleCommit()
	if end == c.log.getLastIndex() {
		return RecoveryEntry{}
	}
	return RecoveryEntry{end + 1, c.log.getTerm(end + 1), c.log.getTerm(end)}
}

// findLastPossibleCommit returns the last index that the leader of its term may have committed.
func (c *Core) findLastPossibleCommit() uint64 {
	end := c.log.getLastIndex()
	for end > c.log.commitIndex {
		term := c.log.getTerm(end)
		bound, isKnown := c.findCommitBound(term)
		if !isKnown || bound >= end {
			break
		}
		end = max(bound, c.log.findLastPossibleMatch(end, term-1))
	}
	return end
}

// blocksAcceptedDisks reports whether this member, which has failed as leader, alone has an entry
// that may be committed. The disks that the operator has accepted then elect no other member.
func (c *Core) blocksAcceptedDisks() bool {
	if !c.stall.hasFailedToReplicate || c.stall.leaderCount < 2 || !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.preVote.flags.has(acceptanceFlags) }) {
		return false
	}
	index := c.findLastPossibleCommit()
	return !slices.ContainsFunc(c.peers, func(p *peer) bool {
		return p.preVote.isAnswered && p.logReport.writeEnd.Compare(LogEnd{index, c.log.getTerm(index)}) >= 0
	})
}
