package main

// isFenced reports whether the synced log of d ends before its fence.
func (s *state) isFenced(d *disk) bool {
	return s.getLogRank(d.durable.lastEntry) < s.getLogRank(d.fenceEntry)
}

// visitFences offers each entry of campaign c that disk k of member i lacks as its fence. The code
// requests only an entry that a majority has synced. Only the liveness checks depend on that.
func (m *model) visitFences(i, k, c uint8) {
	s := m.current
	d, leader := &s.members[i].disks[k], s.campaigns[c]
	if !m.hasFences || leader.hasEnded || d.status == statusStale && !d.isAccepted {
		return
	}
	for length := leader.commitLength + 1; length <= leader.length; length++ {
		entry := s.getEntry(c, length)
		if s.getLogRank(entry) <= max(s.getLogRank(d.lastEntry), s.getLogRank(d.fenceEntry)) || m.checksLiveness && !s.isOnMajority(entry) {
			continue
		}
		b, follower := m.editDisk(i, k)
		m.next.enterTerm(follower, leader.term)
		follower.fenceEntry = entry
		follower.sync()
		b.acknowledgements[c] = m.next.newLeaderResponse(follower, c)
		m.advanceCommit(c)
		m.emitStep("m#.# confirms a fence at entry # of L#", i, k, length, c)
	}
}

func (s *state) isOnMajority(entry uint8) bool {
	diskCount := uint8(0)
	for i := range s.memberCount {
		if s.containsEntry(s.members[i].disks[0].durable.lastEntry, entry) {
			diskCount++
		}
	}
	return diskCount > s.memberCount/2
}

// newLeaderResponse returns the response of d, which has synced its log, to the leader of campaign c.
func (s *state) newLeaderResponse(d *disk, c uint8) acknowledgement {
	response := d.newAcknowledgement(0)
	if d.lastEntry/entryStride == c {
		response.length = d.lastEntry % entryStride
	}
	if d.fenceEntry/entryStride == c {
		response.fenceLength = d.fenceEntry % entryStride
	}
	return response
}

// hasMajority reports whether statuses include a majority of the voters of lastEntry, with disks that are not stale.
func (s *state) hasMajority(lastEntry uint8, statuses *ballots) bool {
	diskCount := uint8(0)
	for i := range s.memberCount {
		if s.members[i].memberships[lastEntry].isVoter() && (statuses[i] == statusVerified || statuses[i] == statusUnverified) {
			diskCount++
		}
	}
	return diskCount > s.countVoters(lastEntry)/2
}
