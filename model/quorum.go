package main

// ballots holds the counted status of each member's vote or acknowledgement.
type ballots [maxMembers]diskStatus

func (d *disk) newAcknowledgement(length uint8) acknowledgement {
	return acknowledgement{length: length, status: d.status, generations: d.generations, isAccepted: d.isAccepted}
}

// countResponse returns how a counter with the log counterEntry counts a response
// of a disk of b, which had the log diskEntry.
func (m *model) countResponse(s *state, counterEntry uint8, b *member, response acknowledgement, diskEntry uint8) diskStatus {
	if m.weakened == countByCommittedConfiguration {
		counterEntry = s.getCommittedEntry(counterEntry)
	}
	named := b.memberships[counterEntry].getGeneration()
	isMismatched := !response.generations.contains(named)
	if m.weakened == listFromLog {
		isMismatched = b.memberships[diskEntry].getGeneration() < named
	}
	switch {
	case response.isAccepted:
		return statusVerified
	case !isMismatched || response.status == statusStale || m.weakened == noGenerationCheck:
		return response.status
	case m.weakened == mismatchedIsUnverified:
		return max(response.status, statusUnverified)
	default:
		return statusNone
	}
}

// hasQuorum is the quorum rule of elections and commits, for a leader with the log lastEntry.
func (m *model) hasQuorum(s *state, lastEntry uint8, statuses *ballots) bool {
	var tally [statusStale + 1]uint8
	for i := range s.memberCount {
		if s.members[i].memberships[lastEntry].isVoter() {
			tally[statuses[i]]++
		}
	}
	voterCount := tally[statusNone] + tally[statusVerified] + tally[statusUnverified] + tally[statusStale]
	majority, diskCount := voterCount/2+1, tally[statusVerified]+tally[statusUnverified]
	switch {
	case tally[statusVerified] >= majority, diskCount >= majority+m.getMaxCopyCount(s, lastEntry):
		return true
	case m.weakened == bareMajority:
		return diskCount >= majority
	case diskCount == voterCount:
		return !m.hasResizeGuard(voterCount) || !m.mayBeResized(s, lastEntry)
	default:
		return m.weakened == staleSecondVoterCounts && voterCount == 2 && tally[statusVerified] == 1 && tally[statusStale] == 1
	}
}

// hasResizeGuard reports whether a change away from voterCount voters is announced.
func (m *model) hasResizeGuard(voterCount uint8) bool {
	return voterCount%2 == 0 && (voterCount == 2 || m.weakened != onlyTwoVotersAnnounce)
}

// mayBeResized reports whether a configuration with other voters than that of lastEntry can be in effect elsewhere.
func (m *model) mayBeResized(s *state, lastEntry uint8) bool {
	committed, latestCount := s.getCommittedEntry(lastEntry), s.countVoters(lastEntry)
	for entry := lastEntry; ; entry = s.getPreviousEntry(entry) {
		switch voterCount := s.countVoters(entry); {
		case voterCount > latestCount && m.weakened != allVotersBeforeCommit, s.isResizing[entry]:
			return true
		case voterCount < latestCount, entry == committed:
			return false
		}
	}
}

// hasElectionQuorum reports whether campaign c has the votes to win.
func (m *model) hasElectionQuorum(c uint8) bool {
	s := m.current
	// Such a campaign skips the terms from before the command.
	for _, earlier := range s.campaigns[:min(c, s.firstLiveCampaign)] {
		if m.mustSkipTerms(c) && earlier.term >= s.campaigns[c].term && m.weakened != recoverySkipsNoTerm {
			return false
		}
	}
	if s.campaigns[c].usesAcceptance && c < s.firstLiveCampaign {
		return false
	}
	var statuses ballots
	for i := range s.memberCount {
		b := &s.members[i]
		statuses[i] = b.votes[c]
		if s.campaigns[c].usesAcceptance && b.isReachable && b.votes[c] == statusNone && !m.hasAllWritesOf(c, b) && m.weakened != acceptedMajorityElects {
			return false
		}
	}
	return m.hasQuorum(s, s.campaigns[c].baseEntry, &statuses)
}

// mustSkipTerms reports whether the votes of campaign c count accepted disks, or lack a verified majority after disks were restored.
func (m *model) mustSkipTerms(c uint8) bool {
	s := m.current
	if s.campaigns[c].usesAcceptance {
		return true
	}
	if m.operator != restoreCopies || !s.hasOperatorCommand || c < s.firstLiveCampaign || m.weakened == unverifiedElectionSkipsNoTerm {
		return false
	}
	verifiedCount := uint8(0)
	for i := range s.memberCount {
		if s.members[i].votes[c] == statusVerified {
			verifiedCount++
		}
	}
	return verifiedCount <= s.countVoters(s.campaigns[c].baseEntry)/2
}

// hasAllWritesOf reports whether old disks have elected b, and campaign c has the log with which b won. Until
// its first commit, b reports that its later entries hold no write. That report can arrive at any later time.
func (m *model) hasAllWritesOf(c uint8, b *member) bool {
	s := m.current
	for own := range s.campaignCount {
		if b.candidacies&(1<<own) != 0 && s.hasWon(own) && s.campaigns[own].usesAcceptance &&
			(s.containsEntry(s.campaigns[c].baseEntry, s.campaigns[own].baseEntry) || m.weakened == formerLeaderIsIgnored) {
			return true
		}
	}
	return false
}

// advanceCommit commits in m.next as early as possible, which enables the most steps.
func (m *model) advanceCommit(c uint8) {
	s := &m.next
	leader, lastEntry := &s.campaigns[c], s.getLastEntry(c)
	for length := leader.commitLength + 1; length <= leader.length; length++ {
		var statuses, statusesWithEntry ballots
		for i := range s.memberCount {
			b := &s.members[i]
			response := b.acknowledgements[c]
			if max(response.length, response.fenceLength) < length {
				continue
			}
			if response.status != statusVerified && m.isCountedAsPromoted(b, response, s.getCommittedEntry(lastEntry)) {
				response.status = statusVerified
			}
			statuses[i] = m.countResponse(s, lastEntry, b, response, s.getEntry(c, response.length))
			if response.length >= length || m.weakened == fenceCountsAsEntry {
				statusesWithEntry[i] = statuses[i]
			}
		}
		if m.hasQuorum(s, lastEntry, &statuses) && (!m.hasFences || s.hasMajority(lastEntry, &statusesWithEntry)) {
			m.checkCommittedLimits(s.getEntry(c, length))
			leader.commitLength = length
		}
	}
	for i := range s.memberCount {
		if response := &s.members[i].acknowledgements[c]; max(response.length, response.fenceLength) <= leader.commitLength {
			*response = acknowledgement{}
		}
	}
}

// isCountedAsPromoted reports whether a leader counts a disk as verified before the disk knows of its promotion.
func (m *model) isCountedAsPromoted(b *member, response acknowledgement, committedEntry uint8) bool {
	if m.weakened == staleAcknowledges && response.status == statusStale {
		return true
	}
	return m.weakened != generationPerDirectory && b.memberships[committedEntry].getGeneration() == response.generations.getNewest()
}
