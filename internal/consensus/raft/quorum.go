package raft

// tally counts voters by DiskStatus.
type tally [diskForeign + 1]int

// ballot is one voter's contribution to a quorum: an index, a round or a time.
type ballot struct {
	value  uint64
	status DiskStatus
}

func (c *Core) hasQuorum(votes tally) bool {
	return c.members.hasQuorum(votes, c.isAcceptanceActive())
}

// isAcceptanceActive reports whether the operator's command is in effect.
func (c *Core) isAcceptanceActive() bool { return c.clock < c.acceptance.deadline }

// hasVerifiedVotes reports whether the votes of this member's latest campaign include a majority of verified disks,
// whatever the operator has accepted. Otherwise the winner can lack an entry that was committed on disks since replaced by copies.
func (c *Core) hasVerifiedVotes() bool {
	ownStatus := c.trust.getReport().classifyDisk(c.members.namedGeneration)
	votes := c.countVoters(ownStatus, func(p *peer) (DiskStatus, bool) { return p.vote.classifyDisk(p.namedGeneration), p.vote.isGranted })
	return votes[DiskVerified] > c.members.voterCount/2
}

// countVoters tallies this member, if it is a voter, and each other voter that
// getStatus includes.
func (c *Core) countVoters(ownStatus DiskStatus, getStatus func(*peer) (status DiskStatus, isIncluded bool)) tally {
	var votes tally
	if c.members.isVoter {
		votes[ownStatus]++
	}
	for _, peer := range c.peers {
		if status, isIncluded := getStatus(peer); isIncluded && peer.isVoter {
			votes[status]++
		}
	}
	return votes
}

// getQuorumValue returns, on a leader, the highest value that a quorum has reached.
func (c *Core) getQuorumValue(ownValue uint64, getValue func(*peer) uint64) uint64 {
	ballots := c.ballots[:0]
	if c.members.isVoter {
		ballots = append(ballots, ballot{ownValue, c.getOwnQuorumStatus()})
	}
	for _, peer := range c.peers {
		if !peer.isVoter {
			continue
		}
		ballots = append(ballots, ballot{getValue(peer), peer.getQuorumStatus()})
		for i := len(ballots) - 1; i > 0 && ballots[i].value > ballots[i-1].value; i-- {
			ballots[i], ballots[i-1] = ballots[i-1], ballots[i]
		}
	}
	c.ballots = ballots
	var votes tally
	for _, ballot := range ballots {
		votes[ballot.status]++
		if c.hasQuorum(votes) {
			return ballot.value
		}
	}
	return 0
}

// getQuorumStatus returns how peer's acknowledgements count. A committed
// promotion has cancelled whatever its earlier incarnations forgot.
func (p *peer) getQuorumStatus() DiskStatus {
	if p.isPromoted() && !p.isForeign(p.namedGeneration) {
		return DiskVerified
	}
	return p.getCountedStatus(p.namedGeneration)
}

func (c *Core) getOwnQuorumStatus() DiskStatus {
	if c.trust.isPromoted && !c.trust.getReport().isForeign(c.members.namedGeneration) {
		return DiskVerified
	}
	return c.getOwnVoteStatus()
}

// getOwnVoteStatus returns how this member's vote counts for itself.
func (c *Core) getOwnVoteStatus() DiskStatus {
	return c.trust.getReport().getCountedStatus(c.members.namedGeneration)
}
