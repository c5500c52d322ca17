package main

// checkTermStarts checks each first entry of a term that a machine may have recorded against each entry that was
// committed in its own term. A log that ends there must keep it. The record outlasts every disk, so it needs no steps of its own.
func (m *model) checkTermStarts(s *state) finding {
	entries := s.listCommittedEntries()
	for _, start := range entries {
		if start%entryStride != 1 || s.campaigns[start/entryStride].skipsTerms {
			continue
		}
		for _, entry := range entries {
			own := s.campaigns[entry/entryStride]
			if entry%entryStride <= max(own.commitLength, own.forgottenLength) && m.discardsEntry(s, start, entry) {
				return findingDiscardedWrite
			}
		}
	}
	return findingNone
}

// discardsEntry holds whenever raft discards lastEntry, the end of a log, for start.
func (m *model) discardsEntry(s *state, start, lastEntry uint8) bool {
	startTerm, lastTerm := s.getTerm(start), s.getTerm(lastEntry)
	followsLog := lastTerm < startTerm && !s.maySpanRecovery(lastTerm, startTerm)
	if !followsLog && (m.weakened != termStartsApplyAcrossRecoveries || lastTerm == startTerm) {
		return false
	}
	return s.getIndex(lastEntry) >= s.getIndex(start) && !s.containsEntry(lastEntry, start) ||
		s.getIndex(lastEntry) < s.getIndex(start) && lastTerm > s.getTerm(s.getPreviousEntry(start))
}
