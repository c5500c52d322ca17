package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxHoldDownDoublings bounds the hold-down at 64 times Config.HoldDown.
	maxHoldDownDoublings = 6
	// repeatResetFactor times Config.HoldDown after a hold-down has ended, the
	// next handoff counts as a first one again.
	repeatResetFactor = 3
	// retryInterval is the time before a leader repeats a handoff that did not
	// end its term. It doubles up to maxRetryDoublings times, because each
	// attempt interrupts appends.
	retryInterval     = time.Second
	maxRetryDoublings = 5
	// handoffBufferFill is the Report.BufferFill that overrides the hold-down.
	handoffBufferFill = 0.5
)

// faultKinds is a set of groups of conditions. A fault that follows the
// leadership, as the effects of overload do, has the same kind on each leader.
type faultKinds uint8

const (
	faultKindDisk faultKinds = 1 << iota
	faultKindCPU
	faultKindLoss
	faultKindDelay
	faultKindPartition
)

var faultKindByCode = [codeCount]faultKinds{
	CodeDiskFull: faultKindDisk, CodeDiskHung: faultKindDisk, CodeDiskStalled: faultKindDisk, CodeDiskSlow: faultKindDisk,
	CodeCPUStarved: faultKindCPU,
	CodeSendLoss:   faultKindLoss, CodeReceiveLoss: faultKindLoss,
	CodeLinkDelay: faultKindDelay, CodeSendDelay: faultKindDelay, CodeSendBacklog: faultKindDelay, CodeReceiveBacklog: faultKindDelay,
	CodeIsolated: faultKindPartition, CodeSendBlocked: faultKindPartition,
}

// handoffRecord is the cluster's latest handoff. Probes spread it, so that the
// hold-down binds whichever member leads next.
type handoffRecord struct {
	// term is the term that the handoff ended, 0 before the first handoff.
	term        uint64
	repeatCount uint8
	// faultKinds has the kinds that caused this handoff and those that it repeats.
	faultKinds faultKinds
	// time is the local time of the handoff, or its age inside a probe.
	time time.Duration
}

// shift converts r.time from a local time to an age, or back.
func (r handoffRecord) shift(now time.Duration) handoffRecord {
	r.time = now - r.time
	return r
}

type policyState struct {
	last handoffRecord
	// retryCount is the number of repeated attempts to end last.term.
	retryCount int
}

// Handoff is a decision to give up leadership.
type Handoff struct {
	// Successors lists the eligible voters, healthiest first. It is never empty.
	Successors []uint64
	Reason     Verdict
	// HoldDown is the time for which the next leader will not hand off for the same kind of fault.
	HoldDown time.Duration
}

func (m *Monitor) getHoldDown() time.Duration {
	return m.config.HoldDown << min(m.policy.last.repeatCount, maxHoldDownDoublings)
}

// GetHoldDownRemaining returns the time until a faulty leader may hand off again.
func (m *Monitor) GetHoldDownRemaining(now time.Duration) time.Duration {
	if m.policy.last.term == 0 {
		return 0
	}
	return max(m.policy.last.time+m.getHoldDown()-now, 0)
}

// DecideHandoff reports whether the local member should hand off now. Call it
// after each Tick while the member leads Report.Term, and act on a true result,
// which starts the hold-down. If the term continues, a later call returns true again.
// A filling buffer counts only if isDiskBehindQuorum.
func (m *Monitor) DecideHandoff(now time.Duration, isDiskBehindQuorum bool) (Handoff, bool) {
	reason, report, last := m.row.verdict, &m.row.report, &m.policy.last
	isFilling := report.BufferFill >= handoffBufferFill && isDiskBehindQuorum
	isRetry := last.term == report.Term
	kinds := m.getCurrentFaultKinds(now)
	// Saturated links can cause conditions of several kinds.
	isDistinctFault := kinds&^last.faultKinds != 0 && now >= m.saturatedUntil
	maxSuccessorFill := handoffBufferFill / 2
	switch {
	case isRetry && now-last.time < retryInterval<<min(m.policy.retryCount, maxRetryDoublings):
		return Handoff{}, false
	case isFilling:
		reason = Verdict{CodeBufferFilling, 0, report.BufferFill, handoffBufferFill, reason.conditions | 1<<CodeBufferFilling}
		maxSuccessorFill = report.BufferFill / 2
	case kinds == 0, !isRetry && !isDistinctFault && m.GetHoldDownRemaining(now) > 0:
		return Handoff{}, false
	case now-m.termStart < m.getSilenceTimeout():
		// The probes that announce the previous leader's handoff may be in flight.
		return Handoff{}, false
	}
	successors := m.rankSuccessors(now, maxSuccessorFill)
	if len(successors) == 0 {
		return Handoff{}, false
	}
	switch {
	case isRetry:
		m.policy.retryCount++
		last.time = now
	case last.term != 0 && now-last.time < m.getHoldDown()+repeatResetFactor*m.config.HoldDown:
		repeatCount := last.repeatCount
		if !isFilling && !isDistinctFault { // No hold-down would prevent the next such handoff.
			repeatCount = min(repeatCount, maxHoldDownDoublings-1) + 1
		}
		m.policy = policyState{last: handoffRecord{report.Term, repeatCount, kinds | last.faultKinds, now}}
	default:
		m.policy = policyState{last: handoffRecord{report.Term, 0, kinds, now}}
	}
	return Handoff{successors, reason, m.getHoldDown()}, true
}

// getCurrentFaultKinds covers the active conditions that were measured in the last
// tick. A verdict that only waits for its healthy window causes no handoff.
func (m *Monitor) getCurrentFaultKinds(now time.Duration) (kinds faultKinds) {
	for code := range m.conditions {
		if condition := &m.conditions[code]; condition.isActive && now-condition.exceededAt < m.config.ProbeInterval {
			kinds |= faultKindByCode[code]
		}
	}
	if kinds&faultKindDelay != 0 && !m.row.verdict.HasSlowLinks() { // The loss explains the backlog.
		return kinds&^faultKindDelay | faultKindLoss
	}
	return kinds
}

// RankSuccessors returns the voters that could take over, healthiest first.
func (m *Monitor) RankSuccessors(now time.Duration) []uint64 {
	return m.rankSuccessors(now, handoffBufferFill)
}

func (m *Monitor) rankSuccessors(now time.Duration, maxBufferFill float64) []uint64 {
	var successors []uint64
	for _, p := range m.peers {
		report := &p.row.report
		if m.isWitness(now, p) && now-p.heardAt < m.getSilenceTimeout()/2 && p.row.verdict.IsHealthy() &&
			report.IsPromoted && report.IsServing && !report.RequestsDrain && report.BufferFill <= maxBufferFill {
			successors = append(successors, p.ID)
		}
	}
	slices.SortStableFunc(successors, func(a, b uint64) int {
		return cmp.Compare(m.computePenalty(m.findPeer(a)), m.computePenalty(m.findPeer(b)))
	})
	return successors
}

// computePenalty orders healthy peers. It is roughly the latency, in seconds, that
// p would add as the leader, over its links to the voters other than this member.
func (m *Monitor) computePenalty(p *peer) float64 {
	const peakWeight, shareWeight, silentLinkPenalty = 0.1, 0.1, 1
	r := &p.row
	penalty := r.disk.MeanSync.Seconds() + peakWeight*r.disk.PeakSync.Seconds() + shareWeight*(r.cpuWait+r.report.BufferFill)
	for _, l := range r.links {
		other := m.findPeer(l.peerID)
		if other == nil || other.IsLearner {
			continue
		}
		if reverse := other.row.findLink(p.ID); l.isSilent || (reverse != nil && reverse.isSilent) {
			penalty += silentLinkPenalty
		}
		penalty += l.roundTrip.Seconds() + shareWeight*l.loss[longWindow].getRate()
	}
	return penalty
}

// HasLinkFaultSince reports whether a network condition was measured at or after startTime.
func (m *Monitor) HasLinkFaultSince(startTime time.Duration) bool {
	for code := range m.conditions {
		if condition := &m.conditions[code]; condition.isActive && condition.exceededAt >= startTime && faultKindByCode[code]&^(faultKindDisk|faultKindCPU) != 0 {
			return true
		}
	}
	return false
}
