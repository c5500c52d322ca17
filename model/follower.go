package main

func (m *model) visitCandidacies(i, k uint8) {
	s := m.current
	c, d := s.campaignCount, &s.members[i].disks[k]
	if c > m.elections || s.entryCount == m.entries || d.status == statusStale && !d.isAccepted {
		return
	}
	if m.tracksLeaders && !s.wasEverVoter(i, d.lastEntry) {
		return
	}
	for term := d.term + 1; term <= m.elections; term++ {
		b, candidate := m.editDisk(i, k)
		m.next.campaigns[c] = campaign{term: term, baseEntry: d.lastEntry}
		m.next.campaignCount++
		m.castVote(b, candidate, c)
		if s.hasOperatorCommand {
			b.candidacies |= 1 << c
		}
		if m.weakened == ownDiskIsNeverMismatched {
			b.votes[c] = d.status
		}
		if m.tracksLeaders {
			m.assignCampaign(candidate, c)
		}
		m.emitStep("m#.# campaigns as L# in term #", i, k, c, term)
	}
}

func (m *model) assignCampaign(d *disk, c uint8) {
	d.ownCampaign = c + 1
	if m.hasFormerLeaderVotes {
		d.ownCampaigns |= 1 << c
	}
}

// getVoteEntry returns the log that a candidate needs for the vote of d. The code
// leaves out a former leader's entries only while a voter is unverified, or after it has lost its quorum.
func (m *model) getVoteEntry(s *state, d *disk) uint8 {
	c := d.lastEntry / entryStride
	switch {
	case d.lastEntry == 0 || d.ownCampaigns&(1<<c) == 0 && m.weakened != followerOmitsUncommitted:
		return d.lastEntry
	case m.weakened == formerLeaderOmitsCommitted:
		return s.getEntry(c, 0)
	default:
		return s.getEntry(c, min(s.campaigns[c].commitLength, d.lastEntry%entryStride))
	}
}

// countVote returns how a candidate with the log candidateEntry counts the vote of disk d of b.
func (m *model) countVote(s *state, candidateEntry uint8, b *member, d *disk) diskStatus {
	response := d.newAcknowledgement(0)
	if s.getLogRank(candidateEntry) < s.getLogRank(d.fenceEntry) && m.weakened != fencedVoteIsVerified {
		response.status = max(response.status, statusUnverified)
	}
	status := m.countResponse(s, candidateEntry, b, response, d.lastEntry)
	switch {
	case status == statusStale && m.weakened == staleVotes:
		return statusVerified
	case !b.memberships[candidateEntry].isVoter():
		return statusNone
	case status == statusStale && m.weakened == staleSecondVoterCounts:
		// A stale disk compares no logs.
		return statusStale
	case status == statusStale || s.getLogRank(candidateEntry) < s.getLogRank(m.getVoteEntry(s, d)):
		return statusNone
	default:
		return status
	}
}

func (m *model) castVote(b *member, d *disk, c uint8) {
	candidate := &m.next.campaigns[c]
	m.next.enterTerm(d, candidate.term)
	m.prepareGeneration(b, d)
	m.syncBeforeResponse(d, voteBeforeSync)
	b.votes[c] = m.countVote(&m.next, candidate.baseEntry, b, d)
	candidate.usesAcceptance = candidate.usesAcceptance || d.isAccepted
}

// visitResponses offers each reaction of a disk to a message of campaign c.
func (m *model) visitResponses(i, k, c uint8) {
	s := m.current
	b, d, sender := &s.members[i], &s.members[i].disks[k], s.campaigns[c]
	if sender.term < d.term {
		return
	}
	for l := range b.diskCount {
		if l != k && b.disks[l].ownCampaign == c+1 {
			// A member sends no message to its own ID.
			return
		}
	}
	switch {
	case s.hasWon(c) && d.needsGeneration():
		nextMember, follower := m.editDisk(i, k)
		m.next.enterTerm(follower, sender.term)
		m.prepareGeneration(nextMember, follower)
		m.emitStep("m#.# follows L# and draws a generation", i, k, c)
	case s.hasWon(c):
		m.visitAcknowledgements(i, k, c)
		m.visitFences(i, k, c)
		m.visitDemotion(i, k, c)
	case sender.term > d.term && !sender.hasEnded && s.entryCount < m.entries && m.countVote(s, sender.baseEntry, b, d) != statusNone:
		// A vote that cannot count would only disable steps.
		nextMember, voter := m.editDisk(i, k)
		m.castVote(nextMember, voter, c)
		m.emitStep("m#.# votes for L#", i, k, c)
	}
}

// visitAcknowledgements treats the leader's own disk as one more follower.
func (m *model) visitAcknowledgements(i, k, c uint8) {
	s := m.current
	d, leader, earlier := &s.members[i].disks[k], s.campaigns[c], s.members[i].acknowledgements[c]
	firstLength := uint8(1)
	if d.lastEntry/entryStride == c {
		firstLength = max(1, d.lastEntry%entryStride)
	}
	for length := firstLength; length <= leader.length; length++ {
		b, follower := m.editDisk(i, k)
		m.next.enterTerm(follower, leader.term)
		follower.lastEntry = s.getEntry(c, length)
		m.startWrite(follower)
		// Otherwise the loss of an acknowledgement would only disable steps.
		replacesResponse := earlier.length > 0 && earlier.generations.getNewest() != d.generations.getNewest()
		if (m.hasUnsyncedState || m.hasFormerLeaderVotes || leader.hasEnded || replacesResponse) && *follower != *d {
			m.emitStep("m#.# receives entry # of L#", i, k, length, c)
		}
		if leader.hasEnded {
			continue
		}
		m.syncBeforeResponse(follower, acknowledgeBeforeSync)
		if !m.next.isFenced(follower) {
			follower.fenceEntry = 0
		}
		b.acknowledgements[c] = m.next.newLeaderResponse(follower, c)
		m.advanceCommit(c)
		if m.next.campaigns[c].commitLength > leader.commitLength {
			m.emitStep("m#.# acknowledges entry # of L#, which commits", i, k, length, c)
		} else if *b != s.members[i] {
			m.emitStep("m#.# acknowledges entry # of L#", i, k, length, c)
		}
	}
}

// visitDemotion makes a disk stale that is mismatched to the leader of campaign c.
func (m *model) visitDemotion(i, k, c uint8) {
	s := m.current
	b, d, leader := &s.members[i], &s.members[i].disks[k], s.campaigns[c]
	// Until it commits in its term, a leader may know of no commit at all.
	committedEntry := uint8(0)
	if leader.commitLength > 0 {
		committedEntry = s.getEntry(c, leader.commitLength)
	}
	named := b.memberships[committedEntry].getGeneration()
	isCertain := leader.commitLength > 0 && !d.generations.contains(b.memberships[s.getLastEntry(c)].getGeneration())
	if d.generations.contains(named) || !isCertain && m.weakened != demoteByLaggingCommit || !s.hasSpareGenerations() {
		return
	}
	nextMember, demoted := m.editDisk(i, k)
	m.next.enterTerm(demoted, leader.term)
	m.next.endOwnCampaign(demoted)
	demoted.generations, demoted.offeredToken, demoted.isAccepted = nextMember.drawGeneration(1<<named), 0, false
	if m.weakened != demotionKeepsStatus {
		demoted.status, demoted.hasDrawn = statusStale, true
	}
	demoted.sync()
	m.emitStep("m#.# is foreign to L# and continues generation #", i, k, c, named)
}

// visitVerification verifies a disk that has its committed promotion.
func (m *model) visitVerification(i, k uint8) {
	s := m.current
	b, d := &s.members[i], &s.members[i].disks[k]
	// A promotion also names the process, so it verifies only the one that drew its generation.
	if d.status == statusVerified && !d.isAccepted || d.needsGeneration() {
		return
	}
	newest := d.generations.getNewest()
	for entry := s.getCommittedEntry(d.durable.lastEntry); entry > 0; entry = s.getPreviousEntry(entry) {
		if b.memberships[entry].getGeneration() != newest && m.weakened != commitIndexVerifies {
			continue
		}
		_, verified := m.editDisk(i, k)
		verified.status, verified.offeredToken, verified.isAccepted, verified.hasDrawn = statusVerified, 0, false, false
		if m.weakened != commitIndexVerifies {
			verified.generations = 1 << newest
		}
		if m.weakened != promotionKeepsTokens {
			verified.heldTokens = 0
		}
		m.startWrite(verified)
		m.emitStep("m#.# learns of a commit and is verified", i, k)
		return
	}
}
