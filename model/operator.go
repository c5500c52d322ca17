package main

// visitOperatorCommands runs accept-unverified-disks once, on each choice of one disk for each of a majority of members.
func (m *model) visitOperatorCommands() {
	s := m.current
	if m.operator == 0 || s.hasOperatorCommand || s.campaignCount > m.elections || !s.hasSpareGenerations() {
		return
	}
	// reachedDisks[i] is the index of a disk of member i, or its diskCount for none.
	var reachedDisks [maxMembers]uint8
	var chooseDisks func(i, reachedCount uint8)
	chooseDisks = func(i, reachedCount uint8) {
		if i == s.memberCount {
			if reachedCount == s.memberCount || reachedCount > s.memberCount/2 && m.operator != restoreCopies {
				m.acceptDisks(&reachedDisks)
			}
			return
		}
		for reachedDisks[i] = 0; reachedDisks[i] < s.members[i].diskCount; reachedDisks[i]++ {
			chooseDisks(i+1, reachedCount+1)
		}
		chooseDisks(i+1, reachedCount)
	}
	chooseDisks(0, 0)
}

func (m *model) acceptDisks(reachedDisks *[maxMembers]uint8) {
	m.next = *m.current
	s := &m.next
	s.hasOperatorCommand = true
	memberMask := uint8(0)
	for i := range s.memberCount {
		b, k := &s.members[i], reachedDisks[i]
		b.isReachable = k < b.diskCount
		if m.operator.canLoseWrites() {
			m.acceptOldDisk(b, k)
			k = 0
		}
		if !b.isReachable {
			continue
		}
		memberMask |= 1 << i
		if d := &b.disks[k]; m.operator != acceptOld && m.operator != restoreCopies && d.status == statusUnverified {
			m.prepareGeneration(b, d)
			d.isAccepted = m.weakened != acceptanceVerifies
			if !d.isAccepted {
				d.status, d.offeredToken, d.heldTokens, d.hasDrawn = statusVerified, 0, 0, false
			}
			m.startWrite(d)
		}
	}
	if m.operator.canLoseWrites() {
		s.firstLiveCampaign = s.campaignCount
		s.forgetLostCommits()
	}
	m.emitStep("the operator accepts one disk of each member in the bit mask #", memberMask)
}

// acceptOldDisk keeps disk k of b, if it exists, accepts it for acceptOld, and destroys b's other disks and its messages.
func (m *model) acceptOldDisk(b *member, k uint8) {
	disks := b.disks
	b.disks, b.diskCount = [maxDisks]disk{}, 0
	b.votes, b.acknowledgements = [maxCampaigns]diskStatus{}, [maxCampaigns]acknowledgement{}
	if b.isReachable {
		b.disks[0], b.diskCount = disks[k], 1
	}
	if d := &b.disks[0]; b.isReachable && m.operator == acceptOld {
		d.generations, d.isAccepted = b.drawGeneration(d.generations), d.status != statusStale || m.weakened != acceptNoStaleDisk
		d.hasDrawn = true
		d.sync()
	}
}

// forgetLostCommits exempts the entries that no remaining disk has from the invariants.
func (s *state) forgetLostCommits() {
	isStored := func(entry uint8) bool {
		for i := range s.memberCount {
			if s.containsEntry(s.members[i].disks[0].lastEntry, entry) {
				return true
			}
		}
		return false
	}
	for c := range s.campaignCount {
		for leader := &s.campaigns[c]; leader.commitLength > 0 && !isStored(s.getEntry(c, leader.commitLength)); {
			leader.forgottenLength = max(leader.forgottenLength, leader.commitLength)
			leader.commitLength--
		}
	}
}

// promoteAcceptedDisks names each accepted disk, mismatched or not, in the last entry of campaign c in m.next.
func (m *model) promoteAcceptedDisks(c uint8) {
	s := &m.next
	for i := range s.memberCount {
		b := &s.members[i]
		for k := range b.diskCount {
			if d := &b.disks[k]; d.isAccepted {
				b.memberships[s.getLastEntry(c)].setGeneration(d.generations.getNewest())
			}
		}
	}
}

// hasUndetectedLoss reports whether a member that returns with a forgotten commit would pass the
// comparison with RecoveryEntry, the first entry of a committed leader that skipped terms.
func (m *model) hasUndetectedLoss(s *state) bool {
	for _, recovery := range s.campaigns[s.firstLiveCampaign:s.campaignCount] {
		// Only the latest RecoveryEntry is kept, so nothing is promised after a second one.
		previous := recovery.baseEntry
		if !recovery.skipsTerms || recovery.commitLength == 0 || previous/entryStride >= s.firstLiveCampaign {
			continue
		}
		for c, lost := range s.campaigns[:s.firstLiveCampaign] {
			hasLaterTerm := lost.term > s.campaigns[previous/entryStride].term && m.weakened != recoveryEntryWithoutPreviousTerm
			if lost.forgottenLength > 0 && !hasLaterTerm && s.getIndex(s.getEntry(uint8(c), lost.forgottenLength)) <= s.getIndex(previous) {
				return true
			}
		}
	}
	return false
}
