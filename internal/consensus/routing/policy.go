// Package routing is the one policy that decides whether a member serves, redirects,
// forwards or drains its clients, and whether it hands off its leadership.
//
// A Policy is a deterministic function of the Signals that it was given. It has no
// clock, goroutine or I/O, and does not allocate. See docs/internals/routing.md.
package routing

import (
	"cmp"
	"math"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// The lag from which each mode applies.
	redirectCallsLag = 40 * time.Millisecond
	redirectAllLag   = 500 * time.Millisecond
	unavailableLag   = 2 * time.Second
	// maxResumptionLag exceeds the lag of a member that was current before one pause.
	maxResumptionLag = 100 * time.Millisecond
	// redirectAllDelay is the lasting link delay from which streams move too.
	redirectAllDelay = 100 * time.Millisecond
	// MaxQuorumInactivity is the silence from which a member with a stalled commit path redirects calls.
	MaxQuorumInactivity = 60 * time.Millisecond
	// recoveryDelay is how long a mode outlasts its symptom.
	recoveryDelay = 500 * time.Millisecond
	// leaderlessTimeouts is the number of election timeouts for which a member serves without a leader.
	leaderlessTimeouts = 5
	// maxIsolationTimeout bounds the time for which a member serves without a quorum, whatever Config.ElectionTimeout.
	maxIsolationTimeout = time.Second
	// forwardBufferFill leaves room in the buffer of unsynced entries for the requests in flight.
	forwardBufferFill = 0.75
	// A drain lasts for drainHoldDowns times Config.HoldDown, doubled for up to maxDrainDoublings recent drains.
	drainHoldDowns    = 3
	maxDrainDoublings = 3
	// maxDrainTime bounds the time in which a drain moves its streams. A lease of 30 s that is renewed every 10 s has 20 s left.
	maxDrainTime = 10 * time.Second
	// A drained connection costs about 20 packets, so urgentGoAwayRate can overflow the interface and delay
	// calls by seconds. That is worth it from a severeTime of urgentSevereTime. A second drain leaves
	// clients with two endpoints on a member that it slows, and needs secondDrainSevereTime.
	gradualGoAwayRate     = 10_000
	urgentGoAwayRate      = 100_000
	urgentSevereTime      = 125 * time.Millisecond
	secondDrainSevereTime = 300 * time.Millisecond
	severeDelay           = 2 * slowDelay
	severeTimePeriod      = 500 * time.Millisecond
	// These rates, per second, each take about 3% of a processor.
	maxLightRequestRate = 300
	maxLightByteRate    = 512 << 10
)

// With these values of Decision.Cause a member redirects calls, although it is not slow at the moment.
const (
	CauseLoss    = "slow because of packet loss"
	CauseDrained = "drained"
)

// Config configures a Policy.
type Config struct {
	ElectionTimeout time.Duration
	// HoldDown is the minimum time from a first handoff to the next one, and the time without
	// a symptom that shows a recovery. Zero selects DefaultHoldDown.
	HoldDown time.Duration
	// MinTakeoverByteRate is the rate of commits below which no follower takes over. Zero selects the default.
	MinTakeoverByteRate float64
}

// DefaultHoldDown is the default of Config.HoldDown.
const DefaultHoldDown = 10 * time.Second

// Output is the result of one tick.
type Output struct {
	Decision Decision
	// Handoff has no successors unless the leader must hand off now.
	Handoff Handoff
	// Slowness and RequestsDrain go into the next probe.
	Slowness      health.Slowness
	RequestsDrain bool
	// IsConfirming means that the member drains within a few ticks, unless the peers' probes show that they are slow too.
	IsConfirming bool
	// StandbyID goes into the next probe too.
	StandbyID uint64
	// Takeover is zero unless this follower must take over now. It is the next Signals.LastHandoff if that succeeds.
	Takeover health.HandoffRecord
}

// Policy is one member's routing state. All times are those of Signals.Now.
type Policy struct {
	config     Config
	slow       slowTime
	surges     surgeDetector
	preference preference
	takeover   takeover
	mode       Mode
	// meanGain is the part of slowTime.meanLinkDelay that a client avoids on another member.
	meanGain time.Duration

	updatedAt, quorumAt, availableAt time.Duration
	// Each of these ends a period that a symptom, or the leadership, started.
	lagUntil                                                                                    [ModeUnavailable + 1]time.Duration
	linkUntil, lossUntil, pauseUntil, freezeUntil, faultUntil, leaderUntil, drainPermittedUntil time.Duration

	requestsDrain, isDrained, isHeavilyLoaded bool
	// severeTime sums the time in which clients lose packets, or are delayed by severeDelay.
	severeTime time.Duration
	// isDrainedAsLeader says that the member led when its latest drain began.
	isDrainedAsLeader bool
	// isDrainedForPauses says that pauses of the process were the main cause of that drain.
	isDrainedForPauses bool
	// drainChangedAt is when isDrained last changed.
	drainChangedAt, drainDuration time.Duration
	// minDrainRate is the least Decision.MoveRate of a drain. It is constant during one.
	goAwayRate, minDrainRate float64

	// longPauseUntil is slowTimePeriod after the last pause above maxMildPause.
	longPauseUntil time.Duration

	// followerTime is the last time at which the member did not lead.
	followerTime      time.Duration
	handoffRetryCount int
	servingPeerCount  int
	rebalanceUntil    time.Duration
	// A skew starts a rebalancing at skewDeadline, unless that precedes skewHoldUntil.
	skewDeadline, skewHoldUntil time.Duration
}

// NewPolicy returns the Policy of a member that starts at now.
func NewPolicy(config Config, now time.Duration) *Policy {
	config.HoldDown = cmp.Or(config.HoldDown, DefaultHoldDown)
	config.MinTakeoverByteRate = cmp.Or(config.MinTakeoverByteRate, defaultMinTakeoverByteRate)
	return &Policy{config: config, updatedAt: now, quorumAt: now, availableAt: now, followerTime: now, skewDeadline: now + skewDuration}
}

// Reset discards all symptoms and hold-downs, and keeps the measurements of the load.
func (p *Policy) Reset() {
	fresh := NewPolicy(p.config, p.updatedAt)
	fresh.mode, fresh.surges, fresh.slow.throughput, fresh.servingPeerCount = p.mode, p.surges, p.slow.throughput, p.servingPeerCount
	fresh.followerTime = p.followerTime
	*p = *fresh
}

// Update must be called once per probe interval.
func (p *Policy) Update(s *Signals) Output {
	elapsed := max(s.Now-p.updatedAt-s.Pause, time.Millisecond)
	p.updatedAt = s.Now
	if s.isLeader() || p.leaderUntil > s.Now-s.Pause && s.Pause >= slowDelay {
		p.leaderUntil = s.Now + recoveryDelay
	}
	if !s.isLeader() {
		p.followerTime = s.Now
	}
	p.preference.update(s, p.config.HoldDown)
	p.slow.update(s, elapsed, s.Now < p.leaderUntil, p.isChosenLeader(s))
	p.updateSymptoms(s)
	var cause string
	p.mode, cause = p.selectMode(s)
	if p.mode != ModeUnavailable {
		p.availableAt = s.Now
	}
	own := condition{
		hasSymptom: p.mode == ModeUnavailable || s.Now < max(p.lagUntil[ModeRedirectCalls], p.pauseUntil) || s.IsCommitPathStalled ||
			s.CurrentHealthStatus.HasLinkFault() || p.slow.isSlow() && s.Now < p.slow.symptomUntil,
		isCutOff:  p.mode == ModeForward || !s.HasQuorum || s.Self.HealthStatus.Has(health.CodeSendBlocked),
		isSurging: p.surges.isSurging, unavailableDuration: s.Now - p.availableAt,
	}
	if s.Now >= p.pauseUntil { // The requests that arrived during a pause are no surge.
		own.isSurging = p.surges.update(s.Now, s.Clients.Arrivals, own.hasSymptom)
	}
	own.isSurging = own.isSurging && !p.slow.hasSevereDelay()
	if p.requestsDrain && !p.isDrained && s.Now >= p.slow.clientSymptomUntil { // The symptom has ended while the budget deferred the drain.
		p.slow.clientTime = 0
	}
	budget := computeBudget(s, own)
	p.updateDrain(s, elapsed, budget)
	if p.isDrained && p.mode == ModeServe {
		p.mode, cause = ModeRedirectCalls, CauseDrained
	}

	isDraining := p.isDrained && budget.mayDrain
	decision := Decision{
		Mode: p.mode, Cause: cause, MayRedirect: budget.mayRedirect || isDraining, IsDrained: p.isDrained, HasNoState: s.IsImporting || s.IsRemoved,
		MustPaceArrivals: budget.mustPaceArrivals, RebalanceRate: p.computeRebalanceRate(s), GoAwayRate: p.goAwayRate,
		HasResumed: p.isDrained && p.isDrainedForPauses && (s.Now >= p.slow.clientSymptomUntil+recoveryDelay || !p.slow.isSlow()),
	}
	decision.IsLightlyLoaded, decision.IsQuorumSilent = p.updateLoad(s), p.isQuorumSilent(s)
	decision.ExpectsDrain, decision.MayReject = !p.isDrained && budget.mayDrain && p.slow.isRising(s.Now), isDraining && budget.mayReject
	if p.mode >= ModeRedirectAll && budget.mayMoveStreams || isDraining {
		decision.MoveRate = budget.moveRate
	}
	if isDraining {
		decision.MoveRate = max(decision.MoveRate, p.minDrainRate)
	}
	slowness := health.Slowness{Share: float64(p.slow.total) / float64(slowTimePeriod), Time: p.slow.total, Threshold: p.slow.threshold}
	if p.slow.isSlow() {
		slowness.Code = p.slow.getCode()
	}
	isConfirming := !p.isDrained && p.slow.isUnconfirmed() && p.slow.clientTime >= drainClientTime && s.QuorumInactivity <= MaxQuorumInactivity
	output := Output{Decision: decision, Slowness: slowness, RequestsDrain: p.requestsDrain, IsConfirming: isConfirming, Takeover: p.decideTakeover(s, elapsed)}
	output.Handoff = p.decideHandoff(s, slowness)
	if len(output.Handoff.Successors) == 0 {
		output.StandbyID = p.selectStandby(s)
	}
	return output
}

// updateLoad returns Decision.IsLightlyLoaded. A fault lowers the rates, so the load stays heavy until it has ended.
func (p *Policy) updateLoad(s *Signals) (isLight bool) {
	p.isHeavilyLoaded = p.isHeavilyLoaded && (p.isDrained || s.Now < p.slow.symptomUntil) || s.Clients.ConnectionCount > MoveBurst ||
		p.surges.recentRate >= maxLightRequestRate || p.slow.throughput.recentRate >= maxLightByteRate
	return !p.isHeavilyLoaded && (p.isDrained || s.Now < p.slow.clientSymptomUntil)
}

// updateSymptoms extends the period of each symptom that s shows.
func (p *Policy) updateSymptoms(s *Signals) {
	if s.HasQuorum {
		p.quorumAt = s.Now
	}
	// A retransmission, or the growth of a window, takes a few round trips.
	lag := s.Lag - peerFactor*s.Delays.BestRoundTrip - s.getStealTolerance()
	if p.slow.hasJustResumed(s.Now) && lag < maxResumptionLag { // The member has had no time to catch up.
		lag = 0
	}
	for mode, threshold := range [...]time.Duration{ModeRedirectCalls: redirectCallsLag, ModeRedirectAll: redirectAllLag, ModeUnavailable: unavailableLag} {
		// Once a mode applies, it stays until the member is nearly current.
		if threshold != 0 && (lag >= threshold || lag >= redirectCallsLag && s.Now-s.Pause < p.lagUntil[mode]) {
			p.lagUntil[mode] = s.Now + recoveryDelay
		}
	}
	// A client that is far from the other members gains nothing there.
	clientDistance := time.Duration(math.MaxInt64 / 2)
	for i := range s.Peers {
		if s.Peers[i].IsReachable {
			clientDistance = min(clientDistance, s.Peers[i].Report.Clients.RoundTrip)
		}
	}
	gain := max(p.slow.linkDelay-clientDistance, 0)
	p.meanGain = p.slow.meanLinkDelay - clientDistance
	if p.slow.isSlow() && gain+p.slow.backlog >= slowDelay {
		p.linkUntil = s.Now + recoveryDelay
	}
	if s.Pause > maxMildPause {
		p.longPauseUntil = s.Now + slowTimePeriod
	}
	// The backlog of calls arrives before the probes that reveal the lag.
	if s.Pause >= redirectAllLag {
		p.pauseUntil = s.Now + recoveryDelay
	}
	if s.Pause >= unavailableLag {
		p.freezeUntil = s.Now + recoveryDelay
	}
	// A member with lossy links will lag again, and each episode delays the calls that it has accepted.
	if s.Self.HealthStatus.HasLoss() && (s.Lag >= redirectCallsLag || s.Self.Report.LeaderID != 0 && s.IsCommitPathStalled) {
		p.lossUntil = s.Now + DefaultHoldDown
	}
	if p.slow.isSlow() || s.CurrentHealthStatus.HasLinkFault() || p.mode >= ModeRedirectAll {
		p.faultUntil = s.Now + p.config.HoldDown
	}
}

func (p *Policy) selectMode(s *Signals) (Mode, string) {
	electionTimeout, fill := p.config.ElectionTimeout, s.Self.Report.BufferFill
	leaderlessTimeout := leaderlessTimeouts*electionTimeout + peerFactor*s.Delays.BestRoundTrip
	isolationTimeout := min(electionTimeout, maxIsolationTimeout)
	// LeaderInactivity starts again when an isolated leader gives up its term.
	remainsLeaderless := p.mode == ModeUnavailable && s.Self.Report.LeaderID == 0
	lagMode := ModeUnavailable
	for lagMode > ModeServe && s.Now >= p.lagUntil[lagMode] {
		lagMode--
	}
	isCatchingUp := s.IsImporting || !s.Self.Report.IsPromoted
	// A full buffer of unsynced entries stops replication to the member.
	isDiskBehind := fill > forwardBufferFill || p.mode == ModeForward && (isCatchingUp || lagMode != ModeServe || fill > forwardBufferFill/2)
	switch {
	case s.IsRemoved:
		return ModeUnavailable, "removed from the cluster"
	case s.Now-p.quorumAt > isolationTimeout && (s.LeaderInactivity > isolationTimeout || remainsLeaderless):
		return ModeUnavailable, "no contact with a quorum"
	case s.LeaderInactivity > leaderlessTimeout:
		return ModeUnavailable, "no leader"
	case s.LeaderUnacknowledgedAge > leaderlessTimeout && s.LeaderInactivity < electionTimeout && s.Now >= p.pauseUntil:
		return ModeUnavailable, "the leader does not receive this member's messages"
	case isDiskBehind && s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.IsServing }) > 0:
		return ModeForward, "the local disk is too far behind"
	case isCatchingUp:
		return ModeUnavailable, "catching up"
	case s.Self.HealthStatus.Has(health.CodeSendBlocked) || s.Now < p.linkUntil && p.meanGain >= redirectAllDelay:
		return max(lagMode, ModeRedirectAll), "slow peer links"
	case lagMode != ModeServe || s.Now < p.freezeUntil:
		return max(lagMode, ModeRedirectCalls), "lagging behind its peers"
	case s.Now < p.linkUntil:
		return ModeRedirectCalls, "slow peer links"
	case p.isQuorumSilent(s):
		return ModeRedirectCalls, "no recent probes from a quorum"
	case s.Now < p.lossUntil && s.Self.HealthStatus.HasLoss():
		return ModeRedirectCalls, CauseLoss
	}
	return ModeServe, ""
}

func (p *Policy) isQuorumSilent(s *Signals) bool {
	return s.IsCommitPathStalled && s.QuorumInactivity > MaxQuorumInactivity+s.getStealTolerance() && !p.slow.hasJustResumed(s.Now)
}

// updateDrain drains a slow member whose redirects would be slow too. It readmits clients
// after a hold-down, once no symptom that it can measure without them remains.
func (p *Policy) updateDrain(s *Signals, elapsed time.Duration, budget budget) {
	// Without a quorum, the peers may only seem to be absent.
	if budget.mayStayDrained || !s.HasQuorum {
		p.drainPermittedUntil = s.Now + recoveryDelay
	}
	p.severeTime = scaleDuration(p.severeTime, getDecay(elapsed, severeTimePeriod))
	if s.Pause >= severeDelay {
		p.severeTime += s.Pause
	} else if s.Clients.RoundTrip >= severeDelay || s.Clients.SlowShare >= minSlowShare {
		p.severeTime += elapsed
	}
	isCordoned := s.hasEffectiveCordon()
	if p.isDrained && (s.Now >= p.drainPermittedUntil || s.Now >= max(p.drainChangedAt+p.drainDuration, p.faultUntil) && !isCordoned) {
		p.isDrained, p.drainChangedAt, p.goAwayRate = false, s.Now, 0
	}
	if !p.isDrained { // The client of each watch stream may have a keepalive stream too.
		p.minDrainRate = 2 * float64(s.Clients.WatchStreamCount) / maxDrainTime.Seconds()
	}
	if isCordoned && !p.isDrained && budget.mayDrain {
		p.isDrained, p.drainChangedAt, p.drainDuration, p.goAwayRate = true, s.Now, 0, gradualGoAwayRate
		p.isDrainedForPauses, p.isDrainedAsLeader = false, false
	}
	isSecondDrain := s.Clients.ConnectionCount > MoveBurst && s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.RequestsDrain }) > 0
	p.requestsDrain = p.isDrained || !s.isIdleLearner() && p.slow.isSlow() && p.slow.clientTime >= drainClientTime && (!isSecondDrain || p.severeTime >= secondDrainSevereTime)
	if p.requestsDrain && !p.isDrained && budget.mayDrain {
		minimum := drainHoldDowns * p.config.HoldDown
		maximum := minimum << maxDrainDoublings
		if s.Now-p.drainChangedAt > p.drainDuration {
			p.drainDuration = 0
		}
		p.isDrainedForPauses = p.slow.getCode() == health.CodeCPUStarved
		if !p.isDrainedForPauses { // A link that is too slow looks healthy without clients.
			minimum *= 2
		}
		p.goAwayRate = gradualGoAwayRate
		if p.severeTime >= urgentSevereTime {
			p.goAwayRate = urgentGoAwayRate
		}
		p.isDrained, p.drainChangedAt, p.drainDuration = true, s.Now, min(max(2*p.drainDuration, minimum), maximum)
		p.isDrainedAsLeader = s.Self.Report.LeaderID == s.Self.ID
	}
}
