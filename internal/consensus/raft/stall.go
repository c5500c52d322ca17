package raft

import "slices"

// stalledLeaderCount is the number of consecutive leaders without a commit from
// which an unverified voter reports NeedsOperator. The last one may have just begun.
const stalledLeaderCount = 4

// commitStall describes the time since this member last learned of a new commit.
// It spans terms: members whose datagrams pass while their sequenced messages are
// stuck can win every election in turn, and commit nothing.
type commitStall struct {
	// leaderCount counts the terms that had a leader, the last of which is lastTerm.
	leaderCount int
	lastTerm    observedTerm
	// earlierTerms has the former values of lastTerm, oldest first.
	earlierTerms []observedTerm
	// hasFailedAsLeader is set once this member has stepped down for lack of progress.
	hasFailedAsLeader bool
	// hasFailedToReplicate is set if no majority had an entry of its term by then. Otherwise only their disk status prevented the commit.
	hasFailedToReplicate bool
}

// observeLeader records that the current term has a leader.
func (c *Core) observeLeader(incarnation uint64) {
	if c.stall.lastTerm.term != c.term {
		if MaySpanRecovery(c.stall.lastTerm.term, c.term) {
			// The former leader's commits may have been given up.
			c.leaderCommitIndex = 0
		}
		if len(c.stall.earlierTerms) < maxStalledTerms {
			c.stall.earlierTerms = append(c.stall.earlierTerms, c.stall.lastTerm)
		}
		c.stall.lastTerm = observedTerm{term: c.term, leaderIncarnation: incarnation}
		c.stall.leaderCount++
		c.election.campaignCount = 0
		if c.changeReason != ReasonHandoff {
			c.detector.observeElection(c.clock)
		}
	}
}

// observeCommitIndex ends the stall if index exceeds every commit index known so far.
func (c *Core) observeCommitIndex(index uint64) {
	if index > max(c.log.commitIndex, c.leaderCommitIndex) {
		c.stall = commitStall{lastTerm: c.stall.lastTerm}
	}
}

// isTermOnMajority reports whether a majority of disks, whatever their status, has synced an entry of this leader's term.
func (c *Core) isTermOnMajority() bool {
	votes := c.countVoters(DiskVerified, func(p *peer) (DiskStatus, bool) { return DiskVerified, p.durableIndex >= c.leader.firstIndex })
	return votes[DiskVerified] > c.members.voterCount/2
}

// isUnverifiedInStall reports whether this member's disk status may be what makes
// every quorum depend on the members that lead without a commit.
func (c *Core) isUnverifiedInStall() bool {
	hasRecentLeader := c.role == RoleLeader || c.clock-c.election.leaderContactTime < c.getTimeout(blockedCommitTimeouts)
	return c.stall.leaderCount >= stalledLeaderCount && hasRecentLeader && c.members.isVoter && c.getOwnQuorumStatus() == DiskUnverified
}

// isStallingRecovery reports whether accepted disks have elected this member or wait for its log, and a majority does not receive its
// entries. It is then either re-elected after each demotion, or remains leader because the others are no quorum.
func (c *Core) isStallingRecovery() bool {
	isReelected := c.stall.leaderCount >= stalledLeaderCount && c.stall.hasFailedToReplicate
	if c.getUncommittedRecovery().Index == 0 {
		return c.blocksAcceptedDisks() || isReelected && slices.ContainsFunc(c.peers, func(p *peer) bool { return p.preVote.flags.has(acceptanceFlags) && p.preVote.hasShorterLog })
	}
	waitingCount := 0
	for _, peer := range c.peers {
		if c.role == RoleLeader && peer.isVoter && c.isActive(peer) && !peer.flags.has(FlagImporting|FlagNeedsSnapshot) &&
			c.clock-peer.waitStartTime > c.getTimeout(blockedCommitTimeouts) {
			waitingCount++
		}
	}
	return waitingCount > c.members.voterCount/2 || isReelected
}
