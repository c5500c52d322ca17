package main

// faultKinds is a set of kinds of faults.
type faultKinds uint8

const (
	// faultReboot is an unclean reboot of one machine, or a move of its volume.
	faultReboot faultKinds = 1 << iota
	faultPowerLoss
	// faultReplacement starts an empty disk.
	faultReplacement
	// faultCopy starts a copy of a disk, which no marker shows to be old.
	faultCopy
	// faultDetectedCopy starts a copy of a disk that is behind the marker.
	faultDetectedCopy

	intactDiskFaults = faultReboot | faultPowerLoss
	allFaults        = intactDiskFaults | faultReplacement | faultCopy | faultDetectedCopy
)

// operatorMode is the effect of the operator's command on the disks that it reaches.
type operatorMode uint8

const (
	_ operatorMode = iota
	// acceptUnverified makes each unverified disk count as verified until its promotion. The other disks keep running.
	acceptUnverified
	// acceptOld makes each disk count as verified until its promotion. The other disks never return.
	acceptOld
	// acceptUnverifiedCopy is acceptUnverified where a disk can be a copy. The other disks never return.
	acceptUnverifiedCopy
	// restoreCopies accepts no disk. Each member keeps one of its disks, and the others never return. No copy runs before that.
	restoreCopies
)

func (o operatorMode) canLoseWrites() bool { return o >= acceptOld }

// parameters bounds a search and selects its steps.
type parameters struct {
	// learners start caught up. They include added voters that do not count yet, and can become voters with any disk.
	voters, learners uint8
	// lateVoters of the voters were absent when a majority of restored members formed the cluster, so they start stale.
	lateVoters uint8
	// elections counts the candidacies after the initial leader's.
	elections uint8
	// entries counts those of all leaders together.
	entries uint8
	// stops counts the clean stops that leave a token, and changes the voter changes.
	faults, stops, changes uint8
	// copyLimit is the initial one, and limitChanges counts the entries that set another.
	copyLimit      copyLimit
	limitChanges   uint8
	kinds          faultKinds
	operator       operatorMode
	onlyAddsVoters bool
	// hasUnsyncedState separates memory from the disk, and adds any number of process crashes.
	hasUnsyncedState bool
	hasImports       bool
	// hasFormerLeaderVotes lets a leader vote without the entries of its term that it has not committed.
	hasFormerLeaderVotes bool
	// hasFences lets a voter confirm a fence instead of an entry.
	hasFences bool
	// checksLiveness adds the invariants of the recovery table.
	checksLiveness bool
	// checksImports adds the invariants of abandoned_entries.go. It needs an operator who can lose writes.
	checksImports bool
	// checksRecovery starts with the faults, which overwrite the disks, and with no leader.
	checksRecovery bool
	weakened       weakness
	// walks, unless it is 0, replaces the exhaustive search by that many random walks.
	walks int
	// firstSteps are taken before a breadth-first search starts, which shortens it.
	firstSteps []string
}

// model generates the successors of a state. In its methods, i and j are
// indexes of members, k and l of their disks, and c of a campaign.
type model struct {
	parameters
	// tracksLeaders ties each campaign to a process. Only one and two voters, and hasFormerLeaderVotes,
	// depend on that; otherwise a campaign continues even after its process has ended.
	tracksLeaders bool

	current *state
	next    state
	visit   func(*state, label)
}

func newModel(p parameters) *model {
	return &model{parameters: p, tracksLeaders: p.voters <= 2+p.changes || p.hasFormerLeaderVotes}
}

func (m *model) getInitialState() (s state) {
	s.memberCount, s.campaignCount, s.copyLimits[0] = m.voters+m.learners, 1, m.copyLimit
	for i := range s.memberCount {
		b := &s.members[i]
		initial := record{status: statusVerified, generations: b.drawGeneration(0)}
		b.disks[0], b.diskCount = disk{record: initial, durable: initial}, 1
		if i < m.voters {
			b.memberships[0] = voterFlag
		}
		// The first configuration names no generation for a late voter, so none of its disks is mismatched to that.
		if i < m.voters && i >= m.voters-m.lateVoters {
			late := record{status: statusStale, generations: b.drawGeneration(initial.generations)}
			b.disks[0] = disk{record: late, durable: late, hasDrawn: true}
		}
	}
	if m.checksRecovery {
		s.firstLiveCampaign = 1
	} else if m.tracksLeaders {
		m.assignCampaign(&s.members[0].disks[0], 0)
	}
	return s
}

// visitSuccessors calls visit for each step from s. The state that it passes is valid only during that call.
func (m *model) visitSuccessors(s *state, visit func(*state, label)) {
	m.current, m.visit = s, visit
	if s.isLimitExceeded {
		return
	}
	m.visitFaults()
	if m.checksRecovery && s.faultCount < m.faults {
		return
	}
	m.visitOperatorCommands()
	for c := s.firstLiveCampaign; c < s.campaignCount; c++ {
		m.visitAppends(c)
	}
	for i := range s.memberCount {
		for k := range s.members[i].diskCount {
			if k > 0 && m.operator == restoreCopies {
				break
			}
			if b := &s.members[i]; b.canRespond(&b.disks[k]) {
				m.visitCandidacies(i, k)
				for c := s.firstLiveCampaign; c < s.campaignCount; c++ {
					m.visitResponses(i, k, c)
				}
			}
			m.visitVerification(i, k)
			m.visitTokenSteps(i, k)
			m.visitImports(i, k)
			m.visitSyncSteps(i, k)
		}
	}
}

// editDisk starts a step, and returns disk k of member i in m.next.
func (m *model) editDisk(i, k uint8) (*member, *disk) {
	m.next = *m.current
	return &m.next.members[i], &m.next.members[i].disks[k]
}

// emitStep ends a step whose result is m.next.
func (m *model) emitStep(format string, arguments ...uint8) {
	step := label{format: format}
	copy(step.arguments[:], arguments)
	m.visit(&m.next, step)
}
