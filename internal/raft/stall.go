package raft

// stalledLeaderCount is the number of consecutive leaders without a commit from
// which an unverified voter reports NeedsOperator. The last one may have just begun.
const stalledLeaderCount = 4

// commitStall describes the time since this member last learned of a new commit.
// It spans terms: members whose datagrams pass while their sequenced messages are
// stuck can win every election in turn, and commit nothing.
type commitStall struct {
	// leaderCount counts the terms that had a leader, the last of which is leaderTerm.
	leaderCount int
	leaderTerm  uint64
	// hasFailedAsLeader is set once this member has stepped down for lack of progress.
	hasFailedAsLeader bool
}

// observeLeader records that the current term has a leader.
func (c *Core) observeLeader() {
	if c.stall.leaderTerm != c.term {
		c.stall.leaderTerm = c.term
		c.stall.leaderCount++
		if c.election.campaignCount = 0; c.changeReason != ReasonHandoff {
			c.detector.observeElection(c.clock)
		}
	}
}

// observeCommitIndex ends the stall if index exceeds every commit index known so far.
func (c *Core) observeCommitIndex(index uint64) {
	if index > max(c.log.commitIndex, c.leaderCommitIndex) {
		c.stall = commitStall{leaderTerm: c.stall.leaderTerm}
	}
}

// isUnverifiedInStall reports whether this member's disk status may be what makes
// every quorum depend on the members that lead without a commit.
func (c *Core) isUnverifiedInStall() bool {
	hasRecentLeader := c.role == RoleLeader || c.clock-c.election.leaderContactTime < c.getTimeout(blockedCommitTimeouts)
	return c.stall.leaderCount >= stalledLeaderCount && hasRecentLeader && c.members.isVoter && c.getOwnQuorumStatus() == DiskUnverified
}

// isStallingRecovery reports whether old disks have elected this member, and a majority does not receive its
// entries. It is then either re-elected after each demotion, or remains leader because the others are no quorum.
func (c *Core) isStallingRecovery() bool {
	if c.getUncommittedRecovery().Index == 0 {
		return false
	}
	waitingCount := 0
	for _, peer := range c.peers {
		if c.role == RoleLeader && peer.isVoter && c.isActive(peer) && !peer.flags.has(FlagImporting|FlagNeedsSnapshot) &&
			c.clock-peer.waitStartTime > c.getTimeout(blockedCommitTimeouts) {
			waitingCount++
		}
	}
	return waitingCount > c.members.voterCount/2 || c.stall.leaderCount >= stalledLeaderCount && c.stall.hasFailedAsLeader
}
