package main

func (d *disk) sync() { d.durable = d.record }

// startWrite follows a change of memory for which no message waits.
func (m *model) startWrite(d *disk) {
	if !m.hasUnsyncedState {
		d.sync()
	}
}

// syncBeforeResponse precedes a vote or an acknowledgement of d. The weakness skippedBy omits the sync.
func (m *model) syncBeforeResponse(d *disk, skippedBy weakness) {
	if m.weakened != skippedBy {
		d.sync()
	}
}

func (m *model) visitSyncSteps(i, k uint8) {
	current := &m.current.members[i].disks[k]
	if m.weakened == restartVerifies && current.status != statusVerified {
		_, d := m.editDisk(i, k)
		d.status, d.durable.status = statusVerified, statusVerified
		m.emitStep("m#.# restarts with a matching marker and is verified", i, k)
	}
	if current.fenceEntry != 0 && m.canInjectFault(faultReboot) {
		_, d := m.editDisk(i, k)
		m.next.faultCount++
		m.restartProcess(d)
		m.emitStep("m#.# crashes with a fence, and restarts with a matching marker", i, k)
	}
	if current.record == current.durable {
		return
	}
	_, d := m.editDisk(i, k)
	d.sync()
	m.emitStep("m#.# syncs", i, k)

	// A write has the hard state before the entries, and a crash can keep any prefix of it.
	d.durable.lastEntry = current.durable.lastEntry
	if d.durable != d.record && d.durable != current.durable {
		m.emitStep("m#.# syncs its hard state only", i, k)
	}

	_, d = m.editDisk(i, k)
	m.restartProcess(d)
	m.emitStep("m#.# crashes and restarts with a matching marker", i, k)
}

// visitImports imports each committed state that the disk's log lacks, from a peer that may lag.
func (m *model) visitImports(i, k uint8) {
	s := m.current
	for c := uint8(0); c < s.campaignCount && m.hasImports; c++ {
		for length := uint8(1); length <= s.campaigns[c].length; length++ {
			entry := s.getEntry(c, length)
			if s.getCommittedEntry(entry) != entry {
				break
			}
			_, d := m.editDisk(i, k)
			m.next.enterTerm(d, s.campaigns[c].term)
			if !s.containsEntry(d.lastEntry, entry) || m.weakened == importTruncates {
				d.lastEntry = entry
			}
			if m.weakened == importVerifies {
				d.status = statusVerified
			}
			d.sync()
			if *d != s.members[i].disks[k] {
				m.emitStep("m#.# imports the state at entry # of L#", i, k, length, c)
			}
		}
	}
}
