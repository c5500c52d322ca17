package main

// restartProcess drops the memory of d, a disk in m.next. The code then draws another generation unless
// the disk is verified. Process crashes are unbounded, so the model leaves that to faultReboot.
func (m *model) restartProcess(d *disk) {
	m.next.endOwnCampaign(d)
	if m.next.isFenced(d) && m.weakened != fenceIsNotDurable {
		// The fence is only in memory. The disk has the status, and no earlier promotion names the next process.
		d.durable.status, d.hasDrawn, d.offeredToken = max(d.durable.status, statusUnverified), false, 0
	}
	d.record, d.isAccepted, d.ownCampaigns, d.fenceEntry = d.durable, false, 0, 0
	if m.weakened != tokenStaysOnDisk {
		d.offeredToken = 0
	}
}

// startWithoutMarker starts d, a disk in m.next, with the marker's health status status.
func (m *model) startWithoutMarker(d *disk, status diskStatus) {
	m.restartProcess(d)
	d.status, d.hasDrawn = max(d.status, status), false
	d.sync()
}

// prepareGeneration precedes each vote and each contact with a leader of disk d of b, both in m.next.
func (m *model) prepareGeneration(b *member, d *disk) {
	if !d.needsGeneration() {
		return
	}
	d.hasDrawn = true
	if m.weakened != generationPerDirectory {
		d.generations = b.drawGeneration(d.generations)
	}
	if m.weakened != reportBeforeSync {
		d.sync()
	}
}

func (m *model) canInjectFault(kind faultKinds) bool {
	return m.kinds&kind != 0 && m.current.faultCount < m.faults && m.current.hasSpareGenerations()
}

// addDisk is the fault that gives b, in m.next, another disk with content.
func (m *model) addDisk(b *member, content record) *disk {
	m.next.faultCount++
	if !m.checksRecovery {
		b.diskCount++
	}
	b.disks[b.diskCount-1] = disk{record: content, durable: content}
	return &b.disks[b.diskCount-1]
}

// addCopy is addDisk for an undetected copy of original.
func (m *model) addCopy(b *member, original *disk) *disk {
	if !b.isCopied {
		b.isCopied = true
		m.next.copiedCount++
	}
	copied := m.addDisk(b, original.durable)
	// The start of the copy erases this token, unless that rule is weakened.
	copied.offeredToken = original.offeredToken
	return copied
}

func (m *model) visitFaults() {
	s := m.current
	if !m.canInjectFault(allFaults) || s.hasOperatorCommand && m.operator.canLoseWrites() {
		return
	}
	if m.canInjectFault(faultPowerLoss) {
		m.next = *s
		m.next.faultCount++
		for i := range s.memberCount {
			for k := range s.members[i].diskCount {
				m.startWithoutMarker(&m.next.members[i].disks[k], statusUnverified)
			}
		}
		m.emitStep("all machines lose power and start again")
	}
	for i := range s.memberCount {
		for k := range s.members[i].diskCount {
			m.visitDiskFaults(i, k)
		}
		if !m.canInjectFault(faultReplacement) || s.members[i].diskCount == maxDisks {
			continue
		}
		// An empty disk continues whichever generation it is told of.
		for named := range s.members[i].generationCount {
			b, _ := m.editDisk(i, 0)
			m.addDisk(b, record{status: statusStale, generations: b.drawGeneration(1 << named)}).hasDrawn = true
			m.emitStep("m#.# is an empty disk with the generations # and #", i, b.diskCount-1, named, b.generationCount-1)
		}
	}
}

func (m *model) visitDiskFaults(i, k uint8) {
	if m.canInjectFault(faultReboot) {
		_, d := m.editDisk(i, k)
		m.next.faultCount++
		m.startWithoutMarker(d, statusUnverified)
		m.emitStep("m#.# reboots uncleanly, or moves to another host", i, k)
	}
	if m.canCopyDisk(i, k) {
		b, original := m.editDisk(i, k)
		if copied := m.addCopy(b, original); m.weakened != passedMarkerVerifies {
			m.startWithoutMarker(copied, statusUnverified)
		}
		m.emitStep("m#.# is a copy of disk #, for use at any later time", i, b.diskCount-1, k)
	}
	if m.canInjectFault(faultDetectedCopy) && m.current.members[i].diskCount < maxDisks {
		b, original := m.editDisk(i, k)
		m.startWithoutMarker(m.addDisk(b, original.durable), statusStale)
		m.emitStep("m#.# is a copy of disk # that is behind its marker", i, b.diskCount-1, k)
	}
}
