package raft

import "slices"

// getVoteLogEnd returns the log that a candidate needs for this member's vote. While a voter is unverified, every quorum
// can include a faulty leader, whose log no other member can get. That leader then leaves out the entries of its own term
// that it has not committed. No other member can have counted its copy of them, so a crash before their sync has the same effect.
func (c *Core) getVoteLogEnd() LogEnd {
	first := c.election.firstOwnEntry
	// The addition of a second voter is answered before its commit.
	if first.Index == 0 || c.log.getLastTerm() != first.Term || c.members.getCommitted().CountVoters() <= 2 || !c.hasUnverifiedVoter() {
		return c.log.getEnd()
	}
	index := max(c.log.commitIndex, first.Index-1)
	return LogEnd{index, c.log.getTerm(index)}
}

// hasUnverifiedVoter uses the responses of this member's latest term as leader.
func (c *Core) hasUnverifiedVoter() bool {
	return slices.ContainsFunc(c.peers, func(p *peer) bool { return p.isVoter && p.incarnation != 0 && p.getQuorumStatus() == DiskUnverified })
}

// isBacklogDelayingPromotions reports whether an entry has waited for blockedCommitTimeouts while the commits needed unverified disks.
// A successor promotes those with its first entry, so it does not step down for the same reason.
func (c *Core) isBacklogDelayingPromotions() bool {
	leader, commitIndex := &c.leader, c.log.commitIndex
	votes := c.countVoters(c.getOwnQuorumStatus(), func(p *peer) (DiskStatus, bool) {
		return p.getQuorumStatus(), c.isActive(p) && p.durableIndex >= commitIndex
	})
	needsUnverified := votes[DiskVerified] <= c.members.voterCount/2 && c.hasQuorum(votes)
	if !needsUnverified || commitIndex < leader.firstIndex || commitIndex >= leader.backlogIndex {
		leader.backlogIndex, leader.backlogTime = c.log.getLastIndex(), c.clock
	}
	return c.clock-leader.backlogTime > c.getTimeout(blockedCommitTimeouts)
}
