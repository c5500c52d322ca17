package main

// With parameters.hasTags, a generation stands for an incarnation, and no list is ever shortened or continued.
// Two lists therefore share an element exactly if they belong to one directory, which is its tag.
// A process that becomes stale keeps its incarnation, so its messages from before and after look alike.

// isForeign reports whether list belongs to another disk of b than the generation named.
func (m *model) isForeign(b *member, list generationList, named uint8) bool {
	if m.hasTags {
		return list&b.reportedLists[named] == 0
	}
	return !list.contains(named)
}

// addTaggedDisk starts member i on an empty directory.
func (m *model) addTaggedDisk(i uint8) {
	b, _ := m.editDisk(i, 0)
	d := m.addDisk(b, record{status: statusStale, generations: b.drawGeneration(0)})
	d.hasDrawn = true
	m.emitStep("m#.# is an empty disk with a new tag and the generation #", i, b.diskCount-1, b.generationCount-1)
}

// visitReplacementDetection makes a disk stale, and report that, if both its latest and a committed configuration name another tag.
func (m *model) visitReplacementDetection(i, k uint8) {
	s := m.current
	b, d := &s.members[i], &s.members[i].disks[k]
	if !m.hasTags || d.needsGeneration() || !m.isForeign(b, d.generations, b.memberships[d.lastEntry].getGeneration()) {
		return
	}
	for entry := s.getCommittedEntry(d.lastEntry); entry >= d.knownCommit; entry = s.getPreviousEntry(entry) {
		if m.isForeign(b, d.generations, b.memberships[entry].getGeneration()) && s.findTagChange(b, entry) == entry {
			nextMember, demoted := m.editDisk(i, k)
			if d.status == statusVerified {
				demoted.demotionTerm = d.term + 1
			}
			m.next.endOwnCampaign(demoted)
			demoted.status, demoted.hasDrawn, demoted.knownCommit = statusStale, true, entry
			demoted.sync()
			if nextMember.staleReports[d.generations.getNewest()] = entry + 1; *nextMember != *b {
				m.emitStep("m#.# is stale after the commit of entry #", i, k, entry)
			}
		}
		if entry == 0 {
			return
		}
	}
}

// findTagChange returns the last entry of the log lastEntry that names another tag for b than its predecessor, or 0.
func (s *state) findTagChange(b *member, lastEntry uint8) uint8 {
	getList := func(entry uint8) generationList { return b.reportedLists[b.memberships[entry].getGeneration()] }
	for lastEntry != 0 && getList(lastEntry)&getList(s.getPreviousEntry(lastEntry)) != 0 {
		lastEntry = s.getPreviousEntry(lastEntry)
	}
	return lastEntry
}

// hasCurrentStaleReport reports whether the leader of campaign c may promote generation although it has another tag.
func (m *model) hasCurrentStaleReport(c uint8, b *member, generation uint8) bool {
	s, report := m.current, b.staleReports[generation]
	return report != 0 && (s.containsEntry(report-1, s.findTagChange(b, s.getLastEntry(c))) || m.weakened == promoteOnDelayedReport)
}

// getTaggedStatus returns the status that the leader of campaign c attributes to the disk of answer.
func (m *model) getTaggedStatus(s *state, c uint8, b *member, answer acknowledgement) diskStatus {
	lastEntry, commitLength := s.getLastEntry(c), s.campaigns[c].commitLength
	change := s.findTagChange(b, lastEntry)
	if change/entryStride == c && change%entryStride > commitLength && m.weakened != countDelayedReport {
		answer.status = statusStale
	}
	// Until it commits in its term, a leader may know of any earlier commit only.
	for entry := s.getCommittedEntry(lastEntry); ; entry = s.getPreviousEntry(entry) {
		if b.memberships[entry].getGeneration() == answer.generations.getNewest() && (entry >= change || m.weakened == countEarlierPromotion) {
			return statusVerified
		} else if entry == 0 || commitLength > 0 {
			return answer.status
		}
	}
}
