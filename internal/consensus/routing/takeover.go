package routing

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// A leader's own handoff waits for its peers' reports, and then crosses its fault. So a healthy leader names a standby in
// its probes, which takes over as soon as the followers measure a severe fault. See journal/takeover.md. The invariants are:
//
//   - A takeover is the poll of a handoff, so it changes no rule of votes. One that cannot win raises no term.
//   - The leader names no standby during a hold-down, or while it can explain a delay by its load.
//   - A quorum of followers must measure the delay, and the rate of commits must have fallen. Load would raise it.
//   - One silence never suffices, because the failure detector has learned how long that may last.
//   - One exception to the hold-down: a follower sends little, so a capped link shows only once it leads. Where two voters
//     may fail, the successor of a slow leader is replaced once more, on far stronger evidence.
//   - A standby tries once in a term, and so does a second one a little later.

const (
	// takeoverTime is the time with a delayed leader from which the standby takes over. Delays above severeDelay count up to twice.
	takeoverTime = 80 * time.Millisecond
	// secondStandbyTime is added to it for the second standby. It outlasts the poll of the first, even if it counts twice.
	secondStandbyTime = 40 * time.Millisecond
	// maxInactivityTime is the most that one silence adds to that sum. A repeated one adds up to twice that.
	maxInactivityTime = 50 * time.Millisecond
	// commitRatePeriod is the time constant of the current rate of commits, and maxCommitShare its highest share of the earlier one.
	commitRatePeriod = 50 * time.Millisecond
	maxCommitShare   = 0.75
	// defaultMinTakeoverByteRate keeps the gaps between a few writes from passing for a fall of that rate.
	defaultMinTakeoverByteRate = 128 << 10
	// standbyPeriod is the time for which a leader keeps its choice, so that all followers know the same.
	standbyPeriod = time.Second
	// For probationPeriod after a first change for slow links, the next leader is replaced under these stricter limits.
	probationPeriod         = 2 * time.Second
	probationTakeoverTime   = 400 * time.Millisecond
	maxProbationCommitShare = 0.5
	minProbationVoterCount  = 5
)

// takeover has a leader's choice of a standby, and a follower's measurements of the leader of term.
type takeover struct {
	standbyID    uint64
	standbyUntil time.Duration

	term uint64
	// delayTime is the sum that takeoverTime bounds, and inactivityTime the part that the current silence has added.
	delayTime, inactivityTime time.Duration
	// earlierDelayTime is delayTime before that silence.
	earlierDelayTime time.Duration
	// currentRate and undelayedRate are in committed bytes per second.
	currentRate, undelayedRate float64
	earlierTermRate            float64 // the last undelayedRate of the previous term
	committedBytes             uint64
	hasTried                   bool
}

// isLeaderOnProbation reports whether the leader has replaced one with slow links within period, and may have the same fault.
func (s *Signals) isLeaderOnProbation(period time.Duration) bool {
	last := &s.LastHandoff
	return last.Term != 0 && last.Term+1 == s.Self.Report.Term && last.RepeatCount == 0 && s.Now-last.Time < period &&
		last.FaultKinds&(slowLinksKind|operatorKind) == slowLinksKind && s.Configuration != nil && s.Configuration.CountVoters() >= minProbationVoterCount
}

// selectStandby returns health.Report.StandbyID.
func (p *Policy) selectStandby(s *Signals) uint64 {
	t, last := &p.takeover, &s.LastHandoff
	isHeldDown := last.Term != 0 && s.Now-last.Time < p.config.HoldDown<<min(last.RepeatCount, maxDoublings)
	hasFaultyDisk := s.countPeers(func(peer *health.MemberStatus) bool { return peer.HealthStatus.HasDiskFault() }) > 0
	isProtected := (isHeldDown || s.Now-p.followerTime < minUndelayedLeadership) && !s.isLeaderOnProbation(probationPeriod)
	if len(s.Successors) == 0 || isProtected || hasFaultyDisk || p.slow.expectsDelay(s) {
		t.standbyID = 0
	} else if s.Now >= t.standbyUntil && s.Now >= p.slow.symptomUntil || !slices.Contains(s.Successors, t.standbyID) {
		t.standbyID, t.standbyUntil = 0, s.Now+standbyPeriod
		s.Successors = s.OrderSuccessors(s.Successors, true)
		if len(s.Successors) > 0 {
			t.standbyID = s.Successors[0]
		}
	}
	return t.standbyID
}

// decideTakeover returns the next Signals.LastHandoff if this member must take over now, and otherwise the zero value.
func (p *Policy) decideTakeover(s *Signals, elapsed time.Duration) health.HandoffRecord {
	t, own := &p.takeover, &s.Self.Report
	index := slices.IndexFunc(s.Peers, func(peer health.MemberStatus) bool { return peer.ID == own.LeaderID })
	if index < 0 {
		return health.HandoffRecord{}
	}
	leader := &s.Peers[index]
	if t.term != own.Term {
		*t = takeover{term: own.Term, committedBytes: s.CommittedBytes, earlierTermRate: t.undelayedRate}
	}
	t.measureLeader(s, elapsed)
	// This is the leader's own threshold, in which this member is one of the peers.
	peersShare := getMajorityShare(s, func(peer *health.MemberStatus) float64 {
		if peer == leader {
			return s.Self.SlowShare
		}
		return peer.SlowShare
	})
	threshold, isStandby := takeoverTime+scaleDuration(peerFactor*slowTimePeriod, peersShare), leader.Report.StandbyID == s.Self.ID
	if !isStandby && s.isSecondStandby(leader) {
		threshold, isStandby = threshold+secondStandbyTime, true
	}
	record, normalRate, maxShare := health.HandoffRecord{Term: own.Term, FaultKinds: cpuKind | slowLinksKind, Time: s.Now}, t.undelayedRate, maxCommitShare
	// The probe that names a standby can arrive after probationPeriod.
	if s.isLeaderOnProbation(max(p.config.HoldDown, probationPeriod)) {
		threshold += probationTakeoverTime - takeoverTime
		if getExcess(s.Delays.LeaderRoundTrip, s.Delays.LeaderDistance, probationTakeoverTime) > 0 { // The queue has lasted that long already.
			threshold = 0
		}
		record.RepeatCount, normalRate, maxShare = 1, t.earlierTermRate, maxProbationCommitShare
	}
	// Between two silences, a burst of commits raises currentRate.
	hasRateFallen := normalRate >= p.config.MinTakeoverByteRate && (t.currentRate < maxShare*normalRate || t.isSilenceRepeated(s) && record.RepeatCount == 0)
	isSlowItself := 2*p.slow.total >= p.slow.threshold
	if t.delayTime < threshold || !hasRateFallen || !isStandby || leader.Report.Term != own.Term || isSlowItself || t.hasTried {
		return health.HandoffRecord{}
	}
	t.hasTried = true
	return record
}

// isSecondStandby selects the follower with the lowest ID among the others, because the standby may have the leader's fault too.
func (s *Signals) isSecondStandby(leader *health.MemberStatus) bool {
	isEligible := func(member *health.MemberStatus) bool {
		return member != leader && member.ID != leader.Report.StandbyID && !member.IsLearner && canLead(member) && !s.getPlacement(member.ID).IsCordoned
	}
	return leader.Report.StandbyID != 0 && isEligible(&s.Self) &&
		s.countPeers(func(peer *health.MemberStatus) bool { return peer.ID < s.Self.ID && isEligible(peer) }) == 0
}

// isSilenceRepeated reports whether the leader has been silent for takeoverTime, after earlier delays of half of that.
func (t *takeover) isSilenceRepeated(s *Signals) bool {
	return s.LeaderInactivity >= takeoverTime && t.earlierDelayTime >= takeoverTime/2
}

func (t *takeover) measureLeader(s *Signals, elapsed time.Duration) {
	delay := getExcess(s.Delays.LeaderRoundTrip, s.Delays.LeaderDistance, slowDelay)
	var addition time.Duration
	if delay > 0 {
		addition = elapsed * min(max(delay, severeDelay), redirectAllDelay) / severeDelay
	}
	if s.LeaderInactivity < 2*health.DefaultProbeInterval {
		t.inactivityTime, t.earlierDelayTime = 0, t.delayTime
	} else {
		addition = max(min(addition, maxInactivityTime-t.inactivityTime), 0)
		if t.isSilenceRepeated(s) {
			addition = max(min(s.LeaderInactivity, 2*maxInactivityTime)-t.inactivityTime, 0)
		}
		t.inactivityTime += addition
	}
	t.delayTime = scaleDuration(t.delayTime, getDecay(elapsed, severeTimePeriod)) + addition

	rate := float64(s.CommittedBytes-t.committedBytes) / elapsed.Seconds()
	t.committedBytes, t.currentRate = s.CommittedBytes, rate+(t.currentRate-rate)*getDecay(elapsed, commitRatePeriod)
	if delay == 0 {
		t.undelayedRate = rate + (t.undelayedRate-rate)*getDecay(elapsed, recentRatePeriod)
	}
}
