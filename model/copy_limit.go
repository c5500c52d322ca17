package main

// copyLimit is the setting that declares how many members' disks may come from copies.
type copyLimit uint8

const (
	anyCopies copyLimit = iota
	noCopies
	oneCopy
)

func (l copyLimit) getCount() uint8 {
	if l == anyCopies {
		return maxMembers
	}
	return uint8(l) - 1
}

// getMaxCopyCount returns the limit that a leader with the log lastEntry applies: the highest since its committed entry.
func (m *model) getMaxCopyCount(s *state, lastEntry uint8) uint8 {
	copyCount := s.copyLimits[lastEntry].getCount()
	if m.weakened == oneCopyRule {
		return 1
	}
	if m.limitChanges == 0 || m.weakened == uncommittedLimitApplies {
		return copyCount
	}
	for entry, committed := lastEntry, s.getCommittedEntry(lastEntry); entry != committed; {
		entry = s.getPreviousEntry(entry)
		copyCount = max(copyCount, s.copyLimits[entry].getCount())
	}
	return copyCount
}

// getDeclaredCopyCount returns the limit of the latest entry that any leader has committed.
func (s *state) getDeclaredCopyCount() uint8 {
	latest := uint8(0)
	for c := range s.campaignCount {
		if entry := s.getEntry(c, s.campaigns[c].commitLength); s.campaigns[c].commitLength > 0 && s.containsEntry(entry, latest) {
			latest = entry
		}
	}
	return s.copyLimits[latest].getCount()
}

// checkCommittedLimits precedes the commit of lastEntry in m.next.
func (m *model) checkCommittedLimits(lastEntry uint8) {
	s := &m.next
	if m.limitChanges == 0 {
		return
	}
	for entry, committed := lastEntry, s.getCommittedEntry(lastEntry); entry != committed; entry = s.getPreviousEntry(entry) {
		s.isLimitExceeded = s.isLimitExceeded || s.copiedCount > s.copyLimits[entry].getCount()
	}
}

// canCopyDisk applies the assumptions about a copy of disk k of member i. The copied members are within the limit that is committed,
// and within the one that the disk has. They are one member or no majority, unless restoreCopies overwrites the originals.
func (m *model) canCopyDisk(i, k uint8) bool {
	s, b := m.current, &m.current.members[i]
	if !m.canInjectFault(faultCopy) || b.diskCount == maxDisks {
		return false
	}
	copiedCount, maxCount := s.copiedCount, s.getDeclaredCopyCount()
	if !b.isCopied {
		copiedCount++
	}
	maxCount = min(maxCount, s.copyLimits[s.getCommittedEntry(b.disks[k].durable.lastEntry)].getCount())
	if m.operator != restoreCopies {
		maxCount = min(maxCount, max(1, m.getMinVoterCount()/2))
	}
	return copiedCount <= maxCount || m.weakened == copiesBeyondLimit
}

// getMinVoterCount returns the fewest voters that the bounds allow.
func (m *model) getMinVoterCount() uint8 {
	if m.onlyAddsVoters {
		return m.voters
	}
	return m.voters - min(m.voters, m.changes)
}

// visitLimitChanges offers each entry of the leader of campaign c that sets another limit.
func (m *model) visitLimitChanges(c uint8) {
	s := m.current
	for limit := anyCopies; limit <= oneCopy && s.limitChangeCount < m.limitChanges; limit++ {
		if limit != s.copyLimits[s.getLastEntry(c)] {
			entry := m.appendEntry(c)
			m.next.limitChangeCount++
			m.next.copyLimits[entry] = limit
			m.emitAppend(c, "L# appends a limit of # copies", c, limit.getCount())
		}
	}
}
