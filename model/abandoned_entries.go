package main

// An unfinished import holds the effects of one entry that was committed. The checks in this file
// cover every such entry in every state, so unfinished imports need no steps of their own.

func (s *state) getTerm(entry uint8) uint8 { return s.campaigns[entry/entryStride].term }

// hasAbandoned compares only the index and term of imported with the recovery entries of the log lastEntry.
func (m *model) hasAbandoned(s *state, lastEntry, imported uint8) bool {
	for entry := lastEntry; entry != 0; entry = s.getPreviousEntry(entry) {
		recovery := s.campaigns[entry/entryStride]
		if entry%entryStride != 1 || !recovery.usesAcceptance || m.weakened == trimForgetsRecoveries && recovery.commitLength > 0 {
			continue
		}
		isExcluded := s.getTerm(imported) < recovery.term
		if s.getIndex(imported) < s.getIndex(entry) {
			isExcluded = s.getTerm(imported) > s.getTerm(recovery.baseEntry) || m.weakened == sourceRejectedByTerm && isExcluded
		}
		if isExcluded || m.weakened == onlyLatestRecovery {
			return isExcluded
		}
	}
	return false
}

// checkImports checks each leader since the operator's command against each entry that was ever committed.
func (m *model) checkImports(s *state) finding {
	for c := s.firstLiveCampaign; c < s.campaignCount; c++ {
		for source := uint8(0); source < s.campaignCount && s.hasWon(c); source++ {
			length := max(s.campaigns[source].commitLength, s.campaigns[source].forgottenLength)
			for imported := s.getEntry(source, length); length > 0 && imported != 0; imported = s.getPreviousEntry(imported) {
				if found := m.checkImport(s, c, imported); found != findingNone {
					return found
				}
			}
		}
	}
	return findingNone
}

// checkImport checks the decisions about imported, the entry of an importer or of its source, beside the leader of campaign c.
func (m *model) checkImport(s *state, c, imported uint8) finding {
	leader, lastEntry := s.campaigns[c], s.getLastEntry(c)
	isAbandoned, isInLog := m.hasAbandoned(s, lastEntry, imported), s.containsEntry(lastEntry, imported)
	isLost := !isInLog && s.getCommittedEntry(imported) != imported
	// A member rejects such a source at once. With such an import, it stops once the leader has committed.
	isRejected := isAbandoned && s.getTerm(imported) <= leader.term && m.weakened != importIsNotCompared
	countsVote := s.getLogRank(lastEntry) >= s.getLogRank(imported) && (!isAbandoned || m.weakened == importerVotesByLogEnd)
	switch {
	case isLost && !isRejected && leader.commitLength > 0:
		return findingUndetectedImport
	case isLost && countsVote:
		return findingUnusableVote
	case isInLog && isAbandoned, !isLost && isRejected && leader.commitLength > 0:
		return findingRejectedImport
	default:
		return findingNone
	}
}
