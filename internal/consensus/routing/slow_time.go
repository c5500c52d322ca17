package routing

import (
	"math"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// journal/routing-policy.md has the measurements behind these thresholds.
const (
	// slowDelay is the added latency from which moving a call costs less than serving it.
	slowDelay = 25 * time.Millisecond
	// Smaller delays count only towards a handoff, and those below these tolerances not at all.
	delayTolerance     = 2 * time.Millisecond
	roundTripTolerance = 10 * time.Millisecond
	backlogTolerance   = 100 * time.Millisecond
	// maxLeaderDistance bounds the distance that is expected of a leader that no operator chose. A write through a follower crosses it
	// twice, so with the tolerance, at 47.5 ms, it would break the promise of 100 ms.
	maxLeaderDistance = 25 * time.Millisecond
	// windowGrowthRoundTrips is the backlog that a congestion window causes while it grows.
	windowGrowthRoundTrips = 6
	// congestionFactor multiplies the tolerances of links while their ends queue for a processor.
	congestionFactor = 10
	// catchUpPeriod is how long a returning peer may saturate the leader's interface.
	catchUpPeriod = 5 * time.Second
	// Large writes explain a queue for up to largeWriteBudget, etcd's request timeout, and
	// in the long run for half of the time.
	largeWriteBudget = 7 * time.Second
	// No load explains minHeavyLoss of the probes for maxHeavyLossTime, if both directions have loss.
	// Loss in one direction must last oneWayLossFactor times as long, and have slowed large writes.
	minHeavyLoss     = 0.2
	maxHeavyLossTime = 700 * time.Millisecond
	oneWayLossFactor = 5
	// A member is slow above minSlowTime plus peerFactor times the slow time that a majority has.
	minSlowTime = 200 * time.Millisecond
	peerFactor  = 3
	// slowTimePeriod and clientTimePeriod are the time constants of the two sums.
	slowTimePeriod   = 3 * time.Second
	clientTimePeriod = 10 * time.Second
	// drainClientTime is 5% of clientTimePeriod, which delays 1% of the calls to five members.
	drainClientTime = 500 * time.Millisecond
	// minSlowShare is the share of slow connections that some clients' own links cannot explain.
	minSlowShare = 0.25
	// confirmedLossFactor multiplies the time with slow connections while the probes show loss too. TCP's backoff grows until the drain.
	confirmedLossFactor = 4
	// confirmationTime lets the peers' probes show whether they have the same symptom.
	confirmationTime = 30 * time.Millisecond
)

// slowTime sums the time in which the member delays requests.
type slowTime struct {
	// total counts every delay, and clientTime those of at least slowDelay that a redirect would have too.
	total, clientTime time.Duration
	// threshold is the total above which the member is slow, once confirmedTime has reached confirmationTime.
	threshold, confirmedTime time.Duration
	// sums divides total by cause: delay, round trip, backlog and client connections.
	sums [len(slowCodes)]time.Duration
	// linkDelay is the current round trip beyond the member's distance, and backlog the current queue on its links.
	linkDelay, backlog time.Duration
	// meanLinkDelay is the recent mean of linkDelay, without the ticks that follow a pause.
	meanLinkDelay time.Duration
	// These are recoveryDelay after the last addition to total and to clientTime.
	symptomUntil, clientSymptomUntil time.Duration
	// delayUntil is recoveryDelay after the last addition for the round trip.
	delayUntil time.Duration
	// resumedAt is the end of the last pause. Until mutedUntil, a backlog may be a delay that the peers have not measured yet.
	resumedAt, mutedUntil time.Duration
	// catchUpUntil is catchUpPeriod after an unresponsive peer was last heard again.
	catchUpUntil                      time.Duration
	reachableCount, maxReachableCount int
	throughput                        throughput
	largeWriteLoad                    largeWriteLoad
	// largeWriteTime is the used part of largeWriteBudget, which largeWriteLoad does not use.
	largeWriteTime, largeWriteUntil time.Duration
	// heavyLossTime rises while the loss exceeds minHeavyLoss, and falls otherwise.
	heavyLossTime time.Duration
	// isLoad means that the links carry more than they did before they became slow, or a large write.
	isLoad bool
	// isTolerant means that congestionFactor applies.
	isTolerant bool
}

// slowCodes labels slowTime.sums. Slow client connections are no reason to decline leadership.
var slowCodes = [...]health.Code{health.CodeCPUStarved, health.CodeLinkDelay, health.CodeSendBacklog, health.CodeHealthy}

func (t *slowTime) isSlow() bool { return t.total > t.threshold && t.confirmedTime >= confirmationTime }

func (t *slowTime) isUnconfirmed() bool { return t.total > t.threshold && !t.isSlow() }

func (t *slowTime) hasJustResumed(now time.Duration) bool { return now-t.resumedAt < confirmationTime }

// isRising reports whether clientTime has begun to grow, and total exceeds peerFactor times the peers' slow time.
func (t *slowTime) isRising(now time.Duration) bool {
	return now < t.clientSymptomUntil && t.clientTime >= minSlowTime/3 && t.total+minSlowTime > t.threshold
}

// expectsDelay reports whether the load would explain a delay or a pause of this member.
func (t *slowTime) expectsDelay(s *Signals) bool {
	return t.isLoad || t.isTolerant || s.Now < t.largeWriteUntil || s.Self.Report.HasLargeProposal ||
		s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.HasLargeProposal }) > 0
}

// getCode returns the cause with the largest part of total.
func (t *slowTime) getCode() health.Code {
	largest := 0
	for i, sum := range t.sums {
		if sum > t.sums[largest] {
			largest = i
		}
	}
	return slowCodes[largest]
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getDecay returns the weight that an average with the time constant period keeps after elapsed.
func getDecay(elapsed, period time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(period))
}

// getExcess returns how far delay is above one and a half times expected, or 0 if that is below tolerance.
func getExcess(delay, expected, tolerance time.Duration) time.Duration {
	if excess := delay - expected*3/2; excess >= tolerance {
		return excess
	}
	return 0
}

// updateLargeWrites reports whether a large write explains a queue on the links.
func (t *slowTime) updateLargeWrites(s *Signals, elapsed time.Duration) bool {
	isLoad := t.largeWriteLoad.update(s, elapsed)
	if s.IsSendingLargeWrite {
		t.largeWriteUntil = s.Now + recoveryDelay
	}
	if s.PauseHasLargeCopy && s.Pause > 0 {
		t.largeWriteUntil, elapsed = s.Now+recoveryDelay, elapsed+s.Pause
	}
	if isLoad || s.Now >= t.largeWriteUntil {
		t.largeWriteTime = max(t.largeWriteTime-elapsed, 0)
		return s.Now < t.largeWriteUntil
	}
	t.largeWriteTime = min(t.largeWriteTime+elapsed, largeWriteBudget)
	return t.largeWriteTime < largeWriteBudget
}

// updateHeavyLoss reports whether the links lose more probes than any load explains. Large writes
// that fill the leader's links can drop half of the probes that it sends, but not those that it receives.
func (t *slowTime) updateHeavyLoss(s *Signals, elapsed time.Duration) bool {
	status := s.CurrentHealthStatus
	isOneWay := !status.Has(health.CodeSendLoss) || !status.Has(health.CodeReceiveLoss)
	if status.GetLoss() < minHeavyLoss || isOneWay && !t.largeWriteLoad.isSlowedByLoss() {
		elapsed = -elapsed
	} else if isOneWay {
		elapsed /= oneWayLossFactor
	}
	t.heavyLossTime = min(max(t.heavyLossTime+elapsed, 0), 2*maxHeavyLossTime)
	return t.heavyLossTime >= maxHeavyLossTime
}

// update adds the tick that lasted for elapsed, without pauses. isChosenLeader says that an operator has moved the leadership here.
func (t *slowTime) update(s *Signals, elapsed time.Duration, hasLed, isChosenLeader bool) {
	delays, factor := &s.Delays, time.Duration(1)
	reachableCount := s.countPeers(func(*health.MemberStatus) bool { return true })
	// A peer that stops periodically must not excuse the leader's links all the time.
	if reachableCount > t.reachableCount && reachableCount <= t.maxReachableCount && (t.catchUpUntil == 0 || s.Now >= t.catchUpUntil+catchUpPeriod) {
		t.catchUpUntil = s.Now + catchUpPeriod
	}
	t.reachableCount, t.maxReachableCount = reachableCount, max(reachableCount, t.maxReachableCount)
	servesCatchUp := s.isLeader() && s.Now < t.catchUpUntil
	t.isTolerant = servesCatchUp || s.Self.Report.IsCPUCongested || 2*s.countPeers(func(peer *health.MemberStatus) bool { return peer.Report.IsCPUCongested }) >= reachableCount
	if t.isTolerant {
		factor = congestionFactor
	}
	t.linkDelay = getExcess(delays.RoundTrip, max(delays.BestRoundTrip, delays.BaseRoundTrip), factor*roundTripTolerance)
	t.backlog = getExcess(delays.UnacknowledgedAge-delays.RoundTrip, windowGrowthRoundTrips*max(delays.BestRoundTrip, delays.BaseRoundTrip), factor*backlogTolerance)
	commitDelay := t.linkDelay
	if s.isLeader() && !isChosenLeader && s.hasNearerSuccessor() {
		commitDelay = getExcess(delays.RoundTrip, max(delays.BestRoundTrip, min(delays.BaseRoundTrip, maxLeaderDistance)), factor*roundTripTolerance)
	}
	if 2*s.countPeers(s.isFasterVoter) <= s.countPeers(func(peer *health.MemberStatus) bool { return !peer.IsLearner }) { // A majority has the delay.
		t.linkDelay, commitDelay = 0, 0
	}
	slowShare, isSeveral := 0.0, math.Round(s.Clients.SlowShare*float64(s.Clients.SampledCount)) > 1
	peersShare := getMajorityShare(s, func(peer *health.MemberStatus) float64 { return peer.Report.Clients.SlowShare })
	if s.Clients.SlowShare >= minSlowShare+peersShare && (isSeveral || s.Self.HealthStatus.HasLoss()) {
		slowShare = min(2*s.Clients.SlowShare, 1) // Connections with little traffic show a fault late.
		if s.CurrentHealthStatus.HasLoss() {
			slowShare *= confirmedLossFactor
		}
	}
	hasQueue := commitDelay > 0 || delays.UnacknowledgedAge > delays.BaseRoundTrip+slowDelay
	// A fault that precedes a rise of the load remains a fault.
	hasLargeWrite := t.updateLargeWrites(s, elapsed)
	t.isLoad = (t.throughput.update(elapsed, s.CommittedBytes, hasQueue || s.Now < t.largeWriteUntil) || hasLargeWrite) && !t.isSlow()
	if t.updateHeavyLoss(s, elapsed) {
		t.isLoad = false
	}
	// Without a quorum's probes, the member cannot know whether the peers' links are any better.
	isInformed := s.QuorumInactivity == 0
	t.mutedUntil = max(t.mutedUntil, s.Now+s.QuorumInactivity)
	var pause time.Duration
	if s.Pause >= slowDelay {
		pause, t.resumedAt = s.Pause, s.Now
	}
	if hasLargeWrite && s.PauseHasLargeCopy { // A successor would make the same copies.
		pause = 0
	}
	// The peers measured a pause as a delay of the links.
	if t.isLoad || t.hasJustResumed(s.Now) {
		t.linkDelay, t.backlog, commitDelay, slowShare = 0, 0, 0, 0
	} else if s.Now < t.mutedUntil || servesCatchUp {
		t.backlog = 0
	}
	if !t.hasJustResumed(s.Now) {
		t.meanLinkDelay = t.linkDelay + scaleDuration(t.meanLinkDelay-t.linkDelay, getDecay(health.DefaultProbeInterval, recoveryDelay))
	}

	t.discardMovedDelay(s, commitDelay)
	weigh := func(delay time.Duration) time.Duration { return elapsed * min(delay, redirectAllDelay) / slowDelay }
	additions := [...]time.Duration{max(pause, s.Delay-delayTolerance), weigh(commitDelay), weigh(t.backlog / 2), scaleDuration(elapsed, slowShare)}
	decay, addition := getDecay(elapsed, slowTimePeriod), time.Duration(0)
	for i := range additions {
		t.sums[i], addition = scaleDuration(t.sums[i], decay)+additions[i], max(addition, additions[i])
	}
	t.total = min(scaleDuration(t.total, decay)+addition, slowTimePeriod)
	if addition > 0 {
		t.symptomUntil = s.Now + recoveryDelay
	}

	addition = max(pause, scaleDuration(elapsed, slowShare))
	if t.linkDelay+t.backlog > 0 && s.Clients.RoundTrip >= slowDelay/2 { // A call crosses both kinds of link.
		addition = max(addition, elapsed)
	}
	if hasLed { // The fault has already delayed the calls to every member.
		addition *= 2
	}
	t.clientTime = min(scaleDuration(t.clientTime, getDecay(elapsed, clientTimePeriod))+addition, 2*drainClientTime)
	if addition > 0 {
		t.clientSymptomUntil = s.Now + recoveryDelay
	}

	peersShare = getMajorityShare(s, func(peer *health.MemberStatus) float64 { return peer.SlowShare })
	// From a share of a third on, the threshold exceeds any total. linkDelay is relative to the peers already, so their pauses do not excuse it.
	if t.meanLinkDelay >= redirectAllDelay {
		peersShare = 0
	}
	t.threshold = minSlowTime + scaleDuration(peerFactor*slowTimePeriod, peersShare)
	// A throttled process has one tick between two pauses, so the confirmation starts a pause early.
	if t.total+min(t.sums[0], minSlowTime/2) <= t.threshold {
		t.confirmedTime = 0
	} else if isInformed {
		t.confirmedTime += min(elapsed, health.DefaultProbeInterval)
	}
}

// getMajorityShare returns the highest result of getShare that enough voters have to be a majority with this member.
func getMajorityShare(s *Signals, getShare func(*health.MemberStatus) float64) (share float64) {
	voterCount := s.countPeers(func(peer *health.MemberStatus) bool { return !peer.IsLearner })
	if voterCount == 0 {
		return 1
	}
	for i := range s.Peers {
		candidate := getShare(&s.Peers[i])
		if 2*s.countPeers(func(peer *health.MemberStatus) bool { return !peer.IsLearner && getShare(peer) >= candidate }) >= voterCount {
			share = max(share, candidate)
		}
	}
	return share
}
