package main

// A fed learner holds only entries that were committed, and takes part in no quorum. Like an
// import, it therefore needs no steps of its own: the checks cover every such entry in every state.

// checkLearner checks a learner whose committed log ends at learnerEntry, and whose source follows the leader of campaign c.
func (m *model) checkLearner(s *state, c, learnerEntry uint8) finding {
	leader := s.campaigns[c]
	isLost := !s.containsEntry(s.getLastEntry(c), learnerEntry) && s.getCommittedEntry(learnerEntry) != learnerEntry
	// A learner ignores the messages of an earlier term.
	if !isLost || leader.commitLength == 0 || s.getTerm(learnerEntry) > leader.term {
		return findingNone
	}
	// The learner's log cannot match, so only the terms keep it from using the leader's read index.
	if !s.maySpanRecovery(s.getTerm(learnerEntry), leader.term) || m.weakened == learnerTrustsReadIndex {
		return findingLostRead
	}
	// This is the shortest log with which a member may feed. If it has trimmed that, the learner has only its recovery entries to compare.
	sourceEntry := s.getEntry(c, 1)
	if m.weakened == sourceFeedsEarlierTerms {
		sourceEntry = leader.baseEntry
	}
	if !m.hasAbandoned(s, sourceEntry, learnerEntry, true) {
		return findingUndetectedLoss
	}
	return findingNone
}

// maySpanRecovery reports whether an election that skips terms has a term in (earlierTerm, laterTerm].
func (s *state) maySpanRecovery(earlierTerm, laterTerm uint8) bool {
	for _, election := range s.campaigns[:s.campaignCount] {
		if election.skipsTerms && earlierTerm < election.term && election.term <= laterTerm {
			return true
		}
	}
	return false
}
