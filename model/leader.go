package main

// visitAppends offers each entry that the leader of campaign c can append. The first one wins the election.
func (m *model) visitAppends(c uint8) {
	s := m.current
	leader := s.campaigns[c]
	// A lost write needs a second leader, so the initial one leaves it an entry.
	isLastEntryReserved := c == 0 && leader.length+1 == m.entries && !m.checksLiveness
	if leader.hasEnded || s.entryCount == m.entries || leader.length == entryStride-1 || isLastEntryReserved {
		return
	}
	if !s.hasWon(c) && !m.hasElectionQuorum(c) {
		return
	}
	m.appendEntry(c)
	if !s.hasWon(c) && leader.usesAcceptance {
		m.promoteAcceptedDisks(c)
		m.emitAppend(c, "L# appends the promotion of the accepted disks", c)
		return
	}
	m.emitAppend(c, "L# appends a write as its entry #", c, leader.length+1)
	m.visitPromotions(c)
	m.visitVoterChanges(c)
	m.visitLimitChanges(c)
}

// appendEntry starts a step that appends an entry with an unchanged configuration.
func (m *model) appendEntry(c uint8) (entry uint8) {
	m.next = *m.current
	s := &m.next
	previous := s.getLastEntry(c)
	s.campaigns[c].skipsTerms = s.campaigns[c].skipsTerms || !s.hasWon(c) && m.mustSkipTerms(c)
	s.campaigns[c].length++
	s.entryCount++
	entry = s.getLastEntry(c)
	s.isResizing[entry], s.copyLimits[entry] = s.isResizing[previous], s.copyLimits[previous]
	for i := range s.memberCount {
		b := &s.members[i]
		if m.weakened == voteVerifies && b.votes[c] == statusUnverified {
			voter := &b.disks[b.diskCount-1]
			voter.status, voter.durable.status = statusVerified, statusVerified
		}
		b.memberships[entry], b.votes[c] = b.memberships[previous], statusNone
	}
	return entry
}

func (m *model) emitAppend(c uint8, format string, arguments ...uint8) {
	m.advanceCommit(c)
	m.emitStep(format, arguments...)
}

// visitPromotions promotes on any report that a disk has ever sent, since each can arrive now.
func (m *model) visitPromotions(c uint8) {
	s := m.current
	var newest [maxMembers]uint8
	promotedCount := uint8(0)
	for i := range s.memberCount {
		b := &s.members[i]
		named := b.memberships[s.getLastEntry(c)].getGeneration()
		for generation := range b.generationCount {
			if generation != named && (b.reportedLists[generation].contains(named) || m.weakened == promoteMismatched) {
				entry := m.appendEntry(c)
				m.next.members[i].memberships[entry].setGeneration(generation)
				m.emitAppend(c, "L# appends the promotion of m#, generation #", c, i, generation)
				newest[i] = generation
			}
		}
		promotedCount += min(newest[i], 1)
	}
	if promotedCount < 2 {
		return
	}
	entry := m.appendEntry(c)
	for i, generation := range newest {
		if generation != 0 {
			m.next.members[i].memberships[entry].setGeneration(generation)
		}
	}
	m.emitAppend(c, "L# appends the promotion of every restarted member", c)
}

func (m *model) visitVoterChanges(c uint8) {
	s := m.current
	leader, previous := s.campaigns[c], s.getLastEntry(c)
	isLogCommitted := leader.commitLength == leader.length && (s.hasWon(c) || m.weakened == changeBeforeCommit)
	if s.isResizing[previous] {
		entry := m.appendEntry(c)
		m.next.isResizing[entry] = false
		m.emitAppend(c, "L# appends the end of IsResizing", c)
	}
	if s.changeCount == m.changes || !isLogCommitted {
		return
	}
	voterCount := s.countVoters(previous)
	if m.hasResizeGuard(voterCount) && !s.isResizing[previous] && m.weakened != noResizingEntry {
		entry := m.appendEntry(c)
		m.next.isResizing[entry] = true
		m.emitAppend(c, "L# appends IsResizing", c)
		return
	}
	for i := range s.memberCount {
		isRemoval := s.members[i].memberships[previous].isVoter()
		if isRemoval && (voterCount == 1 || m.onlyAddsVoters) {
			continue
		}
		entry := m.appendEntry(c)
		m.next.changeCount++
		m.next.isResizing[entry] = false
		m.next.members[i].memberships[entry] ^= voterFlag
		switch {
		case isRemoval:
			m.emitAppend(c, "L# appends the removal of voter m#", c, i)
		case m.weakened == addVotersTogether:
			for j := range s.memberCount {
				m.next.members[j].memberships[entry] |= voterFlag
			}
			m.emitAppend(c, "L# appends one entry that makes every learner a voter", c)
		default:
			m.emitAppend(c, "L# appends the addition of voter m#", c, i)
		}
	}
}
