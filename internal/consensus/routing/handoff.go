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
	// diskKind and cpuKind are bits of getFaultKinds.
	diskKind, cpuKind = 1 << 0, 1 << 1
	// saturationKinds has the bits of getFaultKinds for loss and slow links.
	saturationKinds = 1<<2 | 1<<3
)

// Handoff is a decision to give up leadership.
type Handoff struct {
	// Successors lists the eligible voters, best first. It shares the array of Signals.Successors.
	Successors []uint64
	Reason     health.Verdict
	// Record is the next Signals.LastHandoff.
	Record health.HandoffRecord
}

// getFaultKinds returns the bits of health.HandoffRecord.FaultKinds for verdict. A fault that
// follows the leadership, as the effects of overload do, has the same kind on each leader.
func getFaultKinds(verdict health.Verdict) (kinds uint8) {
	for bit, hasKind := range [...]bool{
		verdict.HasDiskFault(), verdict.Has(health.CodeCPUStarved), verdict.HasLoss(), verdict.HasSlowLinks(),
		verdict.Has(health.CodeIsolated) || verdict.Has(health.CodeSendBlocked),
	} {
		if hasKind {
			kinds |= 1 << bit
		}
	}
	return kinds
}

// decideHandoff hands off for a current fault, at most once per hold-down for each kind.
func (p *Policy) decideHandoff(s *Signals, slowness health.Slowness) Handoff {
	report, last, reason := &s.Self.Report, s.LastHandoff, s.CurrentVerdict
	isResidualLoss := (reason.Code == health.CodeSendLoss || reason.Code == health.CodeReceiveLoss) && reason.Value < maxResidualLoss &&
		p.slow.largeWriteUntil != 0 && s.Now < p.slow.largeWriteUntil+residualLossPeriod
	if isResidualLoss || p.slow.isLoad && !reason.HasDiskFault() { // A saturated interface drops probes.
		reason = health.Verdict{}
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
	switch {
	case isRetry && age < retryInterval<<min(p.handoffRetryCount, maxDoublings):
		return Handoff{}
	case report.BufferFill >= handoffBufferFill && s.IsDiskBehindQuorum:
		reason = health.Verdict{Code: health.CodeBufferFilling, Value: report.BufferFill, Threshold: handoffBufferFill}
		maxSuccessorFill, isRepeatedFault = report.BufferFill/2, false
	case kinds == cpuKind && slowness.Share < maxMildShare && s.Now >= p.longPauseUntil && last.FaultKinds&diskKind != 0 &&
		s.countPeers(func(peer *health.MemberStatus) bool { return peer.Verdict.HasDiskFault() }) > 0:
		// The disk fault has had its one leader change, and mild steal soon moves to other members.
		return Handoff{}
	case kinds == 0, !isRetry && isRepeatedFault && age < holdDown && !ignoresHoldDown:
		return Handoff{}
	case !isRetry && isRepeatedFault && reason.Code == health.CodeSendBacklog && age-s.Self.Verdict.Duration < holdDown:
		// The backlog has followed the leadership here, so the load exceeds every member's links.
		return Handoff{}
	case s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.Term == report.Term }) == 0:
		// The probes that announce the previous leader's handoff may be in flight.
		return Handoff{}
	}
	successors := slices.DeleteFunc(s.Successors, func(id uint64) bool {
		return s.countPeers(func(peer *health.MemberStatus) bool {
			isFaster := reason.Code != health.CodeLinkDelay || getExcess(s.Delays.RoundTrip, peer.QuorumRoundTrip, roundTripTolerance) > 0
			return peer.ID == id && isFaster && peer.Report.BufferFill <= maxSuccessorFill
		}) == 0
	})
	record := health.HandoffRecord{Term: report.Term, FaultKinds: kinds, Time: s.Now}
	if len(successors) == 0 {
		return Handoff{}
	} else if p.handoffRetryCount++; !isRetry {
		p.handoffRetryCount = 0
	}
	if age < holdDown+repeatResetFactor*p.config.HoldDown {
		record.RepeatCount, record.FaultKinds = last.RepeatCount, kinds|last.FaultKinds
		if isRepeatedFault && !isRetry {
			record.RepeatCount = min(last.RepeatCount, maxDoublings-1) + 1
		}
	}
	return Handoff{successors, reason, record}
}
