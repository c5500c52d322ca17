package main

// visitTokenSteps offers the clean stop of a disk, and the redemption of its token, with each possible holder.
func (m *model) visitTokenSteps(i, k uint8) {
	s := m.current
	d := &s.members[i].disks[k]
	isEligible := d.status == statusVerified || d.status == statusUnverified && m.weakened == tokenForUnverified
	isEligible = isEligible && (!s.isFenced(d) || m.weakened == tokenBesideFence)
	canStop := s.stopCount < m.stops && isEligible && s.hasSpareGenerations()
	canRedeem := d.offeredToken != 0 && d.status == statusUnverified && m.weakened != noTokens
	for j := uint8(0); j < s.memberCount && (canStop || canRedeem); j++ {
		for l := uint8(0); l < s.members[j].diskCount && j != i; l++ {
			holder := &s.members[j].disks[l]
			if s.isFenced(holder) {
				continue
			}
			if canStop && holder.status == statusVerified {
				m.visitCleanStops(i, k, j, l)
			}
			if canRedeem && holder.heldTokens&d.offeredToken != 0 && (holder.status == statusVerified || m.weakened == unverifiedHolderResponses) {
				m.redeemToken(i, k, j, l)
			}
		}
	}
}

// visitCleanStops stops disk k of member i, with its token on disk l of member j, and
// starts it again. A start is local, so taking it at once loses no behavior.
func (m *model) visitCleanStops(i, k, j, l uint8) {
	token := uint8(1) << m.current.stopCount
	stopDisk := func() (*member, *disk) {
		b, d := m.editDisk(i, k)
		m.next.stopCount++
		for other := range m.next.memberCount {
			if holder := &m.next.members[other].disks[l]; other == j || other != i && m.weakened == anyHolder {
				holder.heldTokens |= token
				holder.sync()
			}
		}
		d.sync()
		return b, d
	}
	startDisk := func(d *disk) {
		m.startWithoutMarker(d, statusUnverified)
		d.offeredToken = token
	}
	_, stopped := stopDisk()
	startDisk(stopped)
	m.emitStep("m#.# stops cleanly with its token at m#.#, and starts unverified", i, k, j, l)
	if !m.canCopyDisk(i, k) {
		return
	}
	b, d := stopDisk()
	startDisk(m.addCopy(b, d))
	if m.weakened == markerBesideToken {
		m.emitStep("m#.# stops cleanly with its token at m#.#, is copied, and its marker verifies it", i, k, j, l)
	}
	startDisk(d)
	m.emitStep("m#.# stops cleanly with its token at m#.#, and it and a copy start unverified", i, k, j, l)
}

func (m *model) redeemToken(i, k, j, l uint8) {
	_, d := m.editDisk(i, k)
	holder := &m.next.members[j].disks[l]
	if m.weakened != reusableToken {
		holder.heldTokens &^= d.offeredToken
	}
	if m.weakened != redeemBeforeSync {
		holder.sync()
	}
	d.status, d.offeredToken, d.hasDrawn = statusVerified, 0, false
	m.startWrite(d)
	m.emitStep("m#.# redeems its token at m#.# and is verified", i, k, j, l)
}
