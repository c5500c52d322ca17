package raft

// tally counts voters by DiskStatus.
type tally [diskMismatched + 1]int

// ballot is one voter's contribution to a quorum: an index, a round or a time.
type ballot struct {
	value  uint64
	status DiskStatus
}

// quorumCounter applies membership.hasQuorum to the voters of the latest configuration. The invariants are:
//
//   - Elections, commits and confirmations use the same rule.
//   - A learner never counts. This member counts only while it is a voter, even if it leads.
type quorumCounter struct {
	*memberState
	// acceptance belongs to the recoveryCoordinator, and is only read here.
	acceptance *acceptance

	// ballots is the buffer of findHighestValue.
	ballots []ballot
}

func (q *quorumCounter) hasQuorum(votes tally) bool {
	return q.members.hasQuorum(votes, q.isAcceptanceActive())
}

// isAcceptanceActive reports whether the operator's command is in effect.
func (q *quorumCounter) isAcceptanceActive() bool { return q.clock < q.acceptance.deadline }

// countVoters tallies this member, if it is a voter, and each other voter that
// getStatus includes.
func (q *quorumCounter) countVoters(ownStatus DiskStatus, getStatus func(*peer) (status DiskStatus, isIncluded bool)) tally {
	var votes tally
	if q.members.isVoter {
		votes[ownStatus]++
	}
	for _, peer := range q.peers {
		if status, isIncluded := getStatus(peer); isIncluded && peer.isVoter {
			votes[status]++
		}
	}
	return votes
}

// hasVerifiedMajority reports whether the grants that getRecord selects include a majority of verified disks,
// whatever the operator has accepted. Otherwise the winner can lack an entry that was committed on disks since replaced by copies.
func (q *quorumCounter) hasVerifiedMajority(getRecord func(*peer) *voteRecord) bool {
	votes := q.countVoters(q.getCandidateReport().classifyDisk(q.members.namedGeneration), func(p *peer) (DiskStatus, bool) {
		record := getRecord(p)
		return record.classifyDisk(p.namedGeneration), record.isGranted
	})
	return votes[DiskVerified] > q.members.voterCount/2
}

// getQuorumValue returns, on a leader, the highest value that a quorum has reached.
func (q *quorumCounter) getQuorumValue(ownValue uint64, getValue func(*peer) uint64) uint64 {
	return q.findHighestValue(ownValue, getValue, q.hasQuorum)
}

// findHighestValue returns, on a leader, the highest value whose voters satisfy isSufficient, or 0.
func (q *quorumCounter) findHighestValue(ownValue uint64, getValue func(*peer) uint64, isSufficient func(tally) bool) uint64 {
	ballots := q.ballots[:0]
	if q.members.isVoter {
		ballots = append(ballots, ballot{ownValue, q.getOwnQuorumStatus()})
	}
	for _, peer := range q.peers {
		if !peer.isVoter {
			continue
		}
		ballots = append(ballots, ballot{getValue(peer), peer.getQuorumStatus()})
		for i := len(ballots) - 1; i > 0 && ballots[i].value > ballots[i-1].value; i-- {
			ballots[i], ballots[i-1] = ballots[i-1], ballots[i]
		}
	}
	q.ballots = ballots
	var votes tally
	for _, ballot := range ballots {
		votes[ballot.status]++
		if isSufficient(votes) {
			return ballot.value
		}
	}
	return 0
}

// getQuorumStatus returns how peer's acknowledgements count. A committed
// promotion has cancelled whatever its earlier incarnations forgot.
func (p *peer) getQuorumStatus() DiskStatus {
	if p.isPromoted() && !p.isMismatched(p.namedGeneration) {
		return DiskVerified
	}
	return p.getCountedStatus(p.namedGeneration)
}
