package main

import "slices"

// An unfinished import holds the effects of one entry that was committed. The checks in this file
// cover every such entry in every state, so unfinished imports need no steps of their own.

func (s *state) getTerm(entry uint8) uint8 { return s.campaigns[entry/entryStride].term }

// hasAbandoned compares only the index and term of imported with the recovery entries of the log lastEntry.
// Unless hasContactedLeader, the importer has kept those entries from an earlier term or process.
func (m *model) hasAbandoned(s *state, lastEntry, imported uint8, hasContactedLeader bool) bool {
	for entry := lastEntry; entry != 0; entry = s.getPreviousEntry(entry) {
		recovery := s.campaigns[entry/entryStride]
		if entry%entryStride != 1 || !recovery.skipsTerms || m.weakened == trimForgetsRecoveries && recovery.commitLength > 0 {
			continue
		}
		isExcluded := s.getTerm(imported) < recovery.term
		if !hasContactedLeader && !isExcluded && m.weakened != keptRecoveriesExcludeLaterTerms {
			continue
		}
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
				if found := m.checkLearner(s, c, imported); found != findingNone {
					return found
				}
			}
		}
	}
	return m.checkAncestries(s)
}

// listCommittedEntries returns each entry that was ever committed.
func (s *state) listCommittedEntries() (entries []uint8) {
	for c := range s.campaignCount {
		length := max(s.campaigns[c].commitLength, s.campaigns[c].forgottenLength)
		for entry := s.getEntry(c, length); length > 0 && entry != 0 && !slices.Contains(entries, entry); entry = s.getPreviousEntry(entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

// checkAncestries checks an import with chunks from both sides of a recovery. It keeps its keys on the word of any leader, also a deposed one.
func (m *model) checkAncestries(s *state) finding {
	entries := s.listCommittedEntries()
	for _, earlier := range entries {
		for _, later := range entries {
			if !s.containsEntry(later, earlier) && m.passesGapCheck(s, earlier, later) {
				return findingMixedImport
			}
			if s.containsEntry(later, earlier) || !s.maySpanRecovery(s.getTerm(earlier), s.getTerm(later)) {
				continue
			}
			for c := range s.campaignCount {
				if s.hasWon(c) && m.provesAncestry(s, c, earlier, later) {
					return findingMixedImport
				}
			}
		}
	}
	return findingNone
}

// getRevision returns the latest recovery entry up to entry, which jumps to revisions of its own, or 0, and the index of entry.
func (m *model) getRevision(s *state, entry uint8) (revision [2]uint8) {
	revision[1] = s.getIndex(entry)
	for ; entry != 0 && m.weakened != recoverySkipsNoRevision; entry = s.getPreviousEntry(entry) {
		if entry%entryStride == 1 && s.campaigns[entry/entryStride].skipsTerms {
			revision[0] = entry
			break
		}
	}
	return revision
}

// passesGapCheck reports whether the log later has used the revision of earlier, so that a cutover finds it in no gap, and then has a recovery
// without a conflict with earlier. checkImport covers a source that precedes the recovery. It does not assume that a recovery has a higher term than the entries that it abandons.
func (m *model) passesGapCheck(s *state, earlier, later uint8) bool {
	isKept := false
	for entry := later; entry != 0; entry = s.getPreviousEntry(entry) {
		if recovery := s.campaigns[entry/entryStride]; entry%entryStride == 1 && recovery.skipsTerms {
			isKept = s.getTerm(earlier) <= s.getTerm(recovery.baseEntry)
		}
		if m.getRevision(s, entry) == m.getRevision(s, earlier) {
			return isKept
		}
	}
	return false
}

// provesAncestry holds whenever raft.RecoveryList.ProvesAncestry does, for the recovery entries of the leader of campaign c.
func (m *model) provesAncestry(s *state, c, earlier, later uint8) bool {
	lastEntry, leaderTerm, laterTerm := s.getLastEntry(c), s.campaigns[c].term, s.getTerm(later)
	if m.hasAbandoned(s, lastEntry, earlier, true) || m.hasAbandoned(s, lastEntry, later, true) {
		return false
	}
	if laterTerm >= leaderTerm {
		return laterTerm == leaderTerm || m.weakened == ancestryIgnoresLaterRecoveries
	}
	hasNextAfterEarlier, hasLastBeforeLater := false, false
	for entry := lastEntry; entry != 0; entry = s.getPreviousEntry(entry) {
		if recovery := s.campaigns[entry/entryStride]; entry%entryStride == 1 && recovery.skipsTerms {
			hasNextAfterEarlier = hasNextAfterEarlier || s.getIndex(earlier) < s.getIndex(entry) && !s.maySpanRecovery(s.getTerm(earlier), s.getTerm(recovery.baseEntry))
			hasLastBeforeLater = hasLastBeforeLater || s.getIndex(entry) <= s.getIndex(later) && !s.maySpanRecovery(recovery.term, laterTerm)
		}
	}
	return hasNextAfterEarlier && hasLastBeforeLater
}

// checkImport checks the decisions about imported, the entry of an importer or of its source, beside the leader of campaign c.
func (m *model) checkImport(s *state, c, imported uint8) finding {
	leader, lastEntry := s.campaigns[c], s.getLastEntry(c)
	isAbandoned, isInLog := m.hasAbandoned(s, lastEntry, imported, true), s.containsEntry(lastEntry, imported)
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
		return m.checkSourceWithoutLeader(s, c, imported, isLost)
	}
}

// checkSourceWithoutLeader checks an importer that has heard no leader since that of campaign c, whose recovery
// entries need not be committed. sourceEntry is the entry of its source, which a later leader may have committed.
func (m *model) checkSourceWithoutLeader(s *state, c, sourceEntry uint8, isLost bool) finding {
	isRejected := m.hasAbandoned(s, s.getLastEntry(c), sourceEntry, false) && m.weakened != importerForgetsRecoveries
	// A later leader can commit an entry that an uncommitted recovery excludes. A source at that entry may
	// be rejected, because it lacks the later leader's own entry, and so is not the last complete copy.
	isCommittedInOwnTerm := sourceEntry%entryStride <= s.campaigns[sourceEntry/entryStride].commitLength
	isRecoveryCommitted := s.campaigns[c].commitLength > 0
	switch {
	case isLost && !isRejected && isRecoveryCommitted:
		return findingUndetectedImport
	case !isLost && isRejected && (isRecoveryCommitted || isCommittedInOwnTerm):
		return findingRejectedImport
	default:
		return findingNone
	}
}
