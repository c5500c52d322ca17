package raft

import "slices"

// tally counts voters by DiskStatus.
type tally [DiskStale + 1]int

// ballot is one voter's contribution to a quorum: an index, a round or a time.
type ballot struct {
	value  uint64
	status DiskStatus
}

// hasQuorum is the only quorum rule. Elections, commits, confirmation rounds
// and check-quorum all use it. A quorum is a majority of verified disks, or one
// more than a majority with unverified ones, so that it still holds a majority
// of complete disks if one of them is old.
func (c *Core) hasQuorum(votes tally) bool {
	majority := c.voterCount/2 + 1
	switch {
	case votes[DiskVerified] >= majority:
		return true
	case c.voterCount == 2:
		return c.hasTwoVoterQuorum(votes)
	default:
		return votes[DiskVerified]+votes[DiskUnverified] >= min(c.voterCount, majority+1)
	}
}

// hasTwoVoterQuorum is the exception for two voters, where no quorum exists
// without a given member. Each of the two takes part in every election and
// commit, so one complete disk suffices. That holds only while no configuration
// with a different quorum can be in effect elsewhere.
func (c *Core) hasTwoVoterQuorum(votes tally) bool {
	hasStaleVoter := votes[DiskStale] > 0
	if votes[DiskVerified]+votes[DiskUnverified]+votes[DiskStale] < 2 || (hasStaleVoter && votes[DiskVerified] == 0) {
		return false
	}
	if c.clock < c.acceptDeadline {
		return true
	}
	for _, record := range slices.Backward(c.configurations) {
		switch voterCount := record.configuration.CountVoters(); {
		case voterCount > 2 || record.configuration.IsResizing:
			return false
		case voterCount == 1:
			return !hasStaleVoter || record.configuration.IsVoter(c.config.ID)
		}
	}
	return true
}

// countVoters tallies this member, if it is a voter, and each other voter that
// getStatus includes.
func (c *Core) countVoters(ownStatus DiskStatus, getStatus func(*peer) (status DiskStatus, isIncluded bool)) tally {
	var votes tally
	if c.isVoter {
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
	if c.isVoter {
		ballots = append(ballots, ballot{ownValue, c.getOwnQuorumStatus()})
	}
	for _, peer := range c.peers {
		if !peer.isVoter {
			continue
		}
		ballots = append(ballots, ballot{getValue(peer), c.getQuorumStatus(peer)})
		for i := len(ballots) - 1; i > 0 && ballots[i].value > ballots[i-1].value; i-- {
			ballots[i], ballots[i-1] = ballots[i-1], ballots[i]
		}
	}
	c.ballots = ballots
	var votes tally
	for _, ballot := range ballots {
		if votes[ballot.status]++; c.hasQuorum(votes) {
			return ballot.value
		}
	}
	return 0
}

// getQuorumStatus returns how peer's acknowledgements count. A committed
// promotion has cancelled whatever its earlier incarnations forgot.
func (c *Core) getQuorumStatus(peer *peer) DiskStatus {
	if c.isPeerPromoted(peer) {
		return DiskVerified
	}
	return peer.diskStatus
}

func (c *Core) getOwnQuorumStatus() DiskStatus {
	if c.isPromoted {
		return DiskVerified
	}
	return c.hardState.DiskStatus
}
