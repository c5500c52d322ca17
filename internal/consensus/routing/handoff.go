package routing

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// maxDoublings bounds the hold-down at 64 times Config.HoldDown, and the retry interval likewise.
	maxDoublings = 6
	// repeatResetFactor times Config.HoldDown after a hold-down has ended, the
	// next handoff counts as a first one again.
	repeatResetFactor = 3
	// retryInterval is the time before a leader repeats a handoff that did not
	// end its term. It doubles, because each attempt interrupts appends.
	retryInterval = time.Second
	// handoffBufferFill is the Report.BufferFill that overrides the hold-down.
	handoffBufferFill = 0.5
	// The probes that a large write displaced stay in the monitor's long window for residualLossPeriod.
	residualLossPeriod = 5 * time.Second
	maxResidualLoss    = 0.1
	// CPU starvation is mild below both of these.
	maxMildPause = 100 * time.Millisecond
	maxMildShare = 0.5
	// These are bits of getFaultKinds.
	diskKind, cpuKind, slowLinksKind = 1 << 0, 1 << 1, 1 << 3
	// saturationKinds has the bits of getFaultKinds for loss and slow links.
	saturationKinds = 1<<2 | slowLinksKind
	// operatorKind is the bit of health.HandoffRecord.FaultKinds which says that an operator chose the successor.
	operatorKind = 1 << 7
)

// Handoff is a decision to give up leadership.
type Handoff struct {
	// Successors lists the eligible voters, best first. It shares the array of Signals.Successors.
	Successors []uint64
	// Either Reason is a fault, or Cause is set.
	Reason health.HealthStatus
	Cause  string
	// Record is the next Signals.LastHandoff.
	Record health.HandoffRecord
}

// getFaultKinds returns the bits of health.HandoffRecord.FaultKinds for health status. A fault that
// follows the leadership, as the effects of overload do, has the same kind on each leader.
func getFaultKinds(healthStatus health.HealthStatus) (kinds uint8) {
	for bit, hasKind := range [...]bool{
		healthStatus.HasDiskFault(), healthStatus.Has(health.CodeCPUStarved), healthStatus.HasLoss(), healthStatus.HasSlowLinks(),
		healthStatus.Has(health.CodeIsolated) || healthStatus.Has(health.CodeSendBlocked),
	} {
		if hasKind {
			kinds |= 1 << bit
		}
	}
	return kinds
}

// RecordOperatorHandoff returns the record that follows last if an operator ends term. The hold-down of last continues.
func RecordOperatorHandoff(last health.HandoffRecord, term uint64) health.HandoffRecord {
	last.Term, last.FaultKinds = term, last.FaultKinds|operatorKind
	return last
}

// isChosenLeader reports whether an operator has moved the leadership here, and has changed no priority since.
func (p *Policy) isChosenLeader(s *Signals) bool {
	last := &s.LastHandoff
	return last.FaultKinds&operatorKind != 0 && last.Term+1 == s.Self.Report.Term && p.followerTime >= p.preference.changeTime
}

func (p *Policy) decideHandoff(s *Signals, slowness health.Slowness) Handoff {
	isRetry := s.LastHandoff.Term == s.Self.Report.Term
	if len(s.Successors) == 0 || isRetry && s.Now-s.LastHandoff.Time < retryInterval<<min(p.handoffRetryCount, maxDoublings) {
		return Handoff{}
	}
	handoff := p.decideFaultHandoff(s, slowness)
	if len(handoff.Successors) == 0 {
		handoff = p.decidePlannedHandoff(s)
	}
	if len(handoff.Successors) == 0 {
		return Handoff{}
	}
	p.handoffRetryCount++
	if !isRetry {
		p.handoffRetryCount = 0
	}
	return handoff
}

// decidePlannedHandoff hands off for a cordon or a priority. It starts no hold-down, so that a fault of the successor is masked at once.
func (p *Policy) decidePlannedHandoff(s *Signals) Handoff {
	handoff := Handoff{Cause: "the member is cordoned", Record: health.HandoffRecord{Term: s.Self.Report.Term, Time: s.Now}}
	if !s.getPlacement(s.Self.ID).IsCordoned {
		isPreferred := func(id uint64) bool { return p.preference.isPreferred(s, id, p.config.HoldDown) }
		// Without a handoff, selectStandby needs all of s.Successors.
		if s.Now-p.followerTime < p.config.HoldDown || p.isChosenLeader(s) || p.surges.isSurging || !slices.ContainsFunc(s.Successors, isPreferred) {
			return Handoff{}
		}
		handoff.Cause = "a healthy voter has a higher leader priority"
		s.Successors = slices.DeleteFunc(s.Successors, func(id uint64) bool { return !isPreferred(id) })
	}
	handoff.Successors = s.OrderSuccessors(s.Successors, false)
	return handoff
}

// decideFaultHandoff hands off for a current fault, at most once per hold-down for each kind.
func (p *Policy) decideFaultHandoff(s *Signals, slowness health.Slowness) Handoff {
	report, last, reason := &s.Self.Report, s.LastHandoff, s.CurrentHealthStatus
	last.FaultKinds &^= operatorKind
	isResidualLoss := reason.GetLoss() > 0 && reason.GetLoss() < maxResidualLoss &&
		p.slow.largeWriteUntil != 0 && s.Now < p.slow.largeWriteUntil+residualLossPeriod
	if isResidualLoss || p.slow.isLoad && !reason.HasDiskFault() { // A saturated interface drops probes.
		reason = health.HealthStatus{}
	}
	if s.Now < p.slow.symptomUntil {
		reason = reason.AddSlowness(slowness)
	}
	if p.surges.isSurging && last.FaultKinds&saturationKinds != 0 { // Each leader may notice another symptom first.
		last.FaultKinds |= getFaultKinds(reason) & saturationKinds
	}
	kinds, age, holdDown := getFaultKinds(reason), s.Now-last.Time, p.config.HoldDown<<min(last.RepeatCount, maxDoublings)
	isRetry, isRepeatedFault := last.Term == report.Term, kinds&^last.FaultKinds == 0
	maxSuccessorFill := handoffBufferFill / 2
	// A drain does not help while every write passes through its member, and has a budget of its own. But pauses
	// that follow the leadership drain each leader in turn, and the handoffs would keep every lease from expiring.
	ignoresHoldDown := p.isDrained && (!p.isDrainedAsLeader || reason.Code != health.CodeCPUStarved)
	if p.hasIndependentDelay(s, reason) && !s.HasOverdueLease {
		isRepeatedFault = false
	}
	switch {
	case report.BufferFill >= handoffBufferFill && s.IsDiskBehindQuorum:
		reason = health.HealthStatus{Code: health.CodeBufferFilling, Value: report.BufferFill, Threshold: handoffBufferFill}
		maxSuccessorFill, isRepeatedFault = report.BufferFill/2, false
	case kinds == cpuKind && slowness.Share < maxMildShare && s.Now >= p.longPauseUntil && last.FaultKinds&diskKind != 0 &&
		s.countPeers(func(peer *health.MemberStatus) bool { return peer.HealthStatus.HasDiskFault() }) > 0:
		// The disk fault has had its one leader change, and mild steal soon moves to other members.
		return Handoff{}
	case kinds == 0, !isRetry && isRepeatedFault && age < holdDown && !ignoresHoldDown:
		return Handoff{}
	case !isRetry && isRepeatedFault && reason.Code == health.CodeSendBacklog && age-s.Self.HealthStatus.Duration < holdDown:
		// The backlog has followed the leadership here, so the load exceeds every member's links.
		return Handoff{}
	case s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.Term == report.Term }) == 0:
		// The probes that announce the previous leader's handoff may be in flight.
		return Handoff{}
	}
	s.Successors = slices.DeleteFunc(s.Successors, func(id uint64) bool {
		return s.countPeers(func(peer *health.MemberStatus) bool {
			return peer.ID == id && (reason.Code != health.CodeLinkDelay || s.isFasterVoter(peer)) && peer.Report.BufferFill <= maxSuccessorFill &&
				(reason.Code != health.CodeSendBacklog || !s.dependsOnStalledLink(peer))
		}) == 0
	})
	record := health.HandoffRecord{Term: report.Term, FaultKinds: kinds, Time: s.Now}
	if age < holdDown+repeatResetFactor*p.config.HoldDown {
		record.RepeatCount, record.FaultKinds = last.RepeatCount, kinds|last.FaultKinds
		if isRepeatedFault && !isRetry {
			record.RepeatCount = min(last.RepeatCount, maxDoublings-1) + 1
		}
	}
	s.Successors = s.OrderSuccessors(s.Successors, true)
	return Handoff{Successors: s.Successors, Reason: reason, Record: record}
}
