package hedging

import (
	"cmp"
	"slices"
	"time"
)

// A delay that different members share is not their fault. Its cause is an overload, or the client's own machine, and
// probes, stream moves and dials add to both. See journal/shared-delay.md. The invariants are:
//
//   - The delays of one member, or of one zone, never raise the estimate. So a client leaves those as fast as without it.
//   - Delays that do not overlap at most double the estimate. So faults that hit the members in turn raise it little.
//   - Its limit grows with the streams of a member. The reactions of a few clients cause no overload.
//   - It delays no copy of a write or a cheap read, which is the cheapest reaction.
//   - It ends when the members answer pings promptly again. So an earlier delay does not slow the reaction to a later fault.

const (
	// minSharedDelay is the lowest sample and the lowest estimate. A shorter delay is within the fixed timeouts.
	minSharedDelay, maxSharedDelay = 20 * time.Millisecond, time.Second
	// defaultQuietInterval applies to a client without a watch, which is not told the member's streams.
	defaultQuietInterval = 500 * time.Millisecond
	// sharedDelayHalfLife is also the time for which a sample awaits that of another member. A quiet client has few.
	sharedDelayHalfLife = 10 * time.Second
	// These multiples of the estimate are added to a timeout, to the time between two pings or probes, and to the spread of the dials.
	sharedTimeoutFactor, sharedIntervalFactor, sharedDialFactor = 2, 8, 32
	// maxCheckDoublings bounds the growth of the time between two checks, which is also at most sharedDelayHalfLife.
	maxCheckDoublings = 7
	// confirmingConnectCount slow sockets precede the dial backoff of a client whose members are all silent.
	confirmingConnectCount = 3
)

// sharedDelay estimates the delay that different members have had recently.
type sharedDelay struct {
	estimate  time.Duration
	decayTime time.Time
	// The member at endpoint had the latest sample, at sampleTime. peak is its highest since another member's.
	endpoint   *Endpoint
	peak       time.Duration
	sampleTime time.Time
	// checkTime is the start of the current or next check of the estimate, or zero. checkCount counts the pings for checks since all members passed one.
	checkTime  time.Time
	checkCount int
	// hasLatePing is set if a ping was longInactivity late. Members that lack a quorum fail their probes without that.
	hasLatePing bool
	// slowConnectCount dials have found a further member slow too. The next such dial waits until redialTime.
	slowConnectCount int
	redialTime       time.Time
	// isCoolingDown is set from the check that cleared the estimate until cooldownTime. A delay meanwhile continues the series.
	isCoolingDown bool
	cooldownTime  time.Time
}

// getMargin returns what is added to each timeout after which a member fails a probe or loses its streams.
func (p *Policy) getMargin() time.Duration {
	return p.ownDelay.getMargin() + sharedTimeoutFactor*p.sharedDelay.estimate
}

// GetProbeBackoff returns what is added to the time between two pings or probes.
func (p *Policy) GetProbeBackoff() time.Duration {
	return sharedIntervalFactor * p.sharedDelay.estimate
}

// getDialBackoff returns the added delay of the next dial.
func (p *Policy) getDialBackoff() time.Duration {
	return time.Duration(p.dialing.backoffShare * sharedDialFactor * float64(p.sharedDelay.estimate))
}

// isCongested suspends the dials and stream moves that only return to a preferred member.
func (d *sharedDelay) isCongested() bool { return d.estimate >= longInactivity || d.isCoolingDown }

// awaitsFirstCheck reports whether checkSharedDelay has an estimate to check, and has yet to ping each of memberCount members for it.
func (d *sharedDelay) awaitsFirstCheck(memberCount int) bool {
	return d.estimate > 2*minSharedDelay && d.checkCount < memberCount
}

// isUnconfirmed reports whether the delay may have ended, and the members have failed since. Only a dial can show that.
func (d *sharedDelay) isUnconfirmed() bool {
	return d.estimate > 0 && d.slowConnectCount < confirmingConnectCount
}

// mustSpareVoters reports whether the replicas may only be overloaded, so that their clients would cost the voters their quorum.
// If all members are silent, the first dial tests that.
func (p *Policy) mustSpareVoters() bool {
	if (p.sharedDelay.estimate > 0 || p.sharedDelay.isCoolingDown) && p.IsReady() {
		return true
	}
	isDialed := func(e *Endpoint) bool { return !e.dialTime.IsZero() }
	return p.GetConnectTimeout() > 0 && p.SelectMember().isUnresponsive && !slices.ContainsFunc(p.endpoints, isDialed)
}

// GetConnectTimeout returns the time within which a dial that starts now must have its socket, or 0 for no limit. RecordSlowConnect follows a miss.
//
// Two faulty members look like a saturated network. The socket of a third tells them apart with a tenth of the packets of a connection.
func (p *Policy) GetConnectTimeout() time.Duration {
	isUnconfirmed := p.sharedDelay.isUnconfirmed()
	seemsHealthy := func(m *Member) bool { return !m.IsSuspect() && (!isUnconfirmed || !m.isPingPending) }
	if p.quietInterval <= maxSmallFleetInterval || len(p.members) == 0 || slices.ContainsFunc(p.members, seemsHealthy) {
		return 0
	}
	farthest := slices.MaxFunc(p.members, func(a, b *Member) int { return cmp.Compare(a.minRoundTrip, b.minRoundTrip) })
	if isUnconfirmed {
		return longInactivity + 2*farthest.minRoundTrip + p.ownDelay.getMargin()
	}
	return longInactivity + 2*farthest.minRoundTrip + p.getMargin()
}

// RecordSlowConnect precedes the RecordDialFailure of a dial that has missed the result of GetConnectTimeout.
func (p *Policy) RecordSlowConnect(now time.Time) {
	d := &p.sharedDelay
	d.slowConnectCount++
	d.redialTime = now.Add(minStallTimeout/2 + p.drawDuration(minStallTimeout))
	p.raiseSharedDelay(maxSharedDelay, now)
}

// recordPingDelay samples the response of m, and the pings that the other members have not answered meanwhile.
func (p *Policy) recordPingDelay(m *Member, now time.Time) {
	if p.sharedDelay.estimate > 0 {
		p.wakeAt(now)
	}
	if m.roundTrip-m.minRoundTrip < minSharedDelay {
		return
	}
	// Any slow response replaces the next check.
	p.sharedDelay.checkTime = time.Time{}
	p.sharedDelay.hasLatePing = p.sharedDelay.hasLatePing || m.roundTrip-m.minRoundTrip >= longInactivity
	for _, other := range p.members {
		if other.isPingPending {
			p.recordMemberDelay(other, now.Sub(other.pingTime)-other.minRoundTrip, now)
		}
	}
	p.recordMemberDelay(m, m.roundTrip-m.minRoundTrip, now)
}

// recordFailedProbe samples by how much the other member was faster. If neither responded, the members may lack a quorum that
// a third one has. The estimate then grows only with repeated failures.
func (p *Policy) recordFailedProbe(c *Call, now time.Time) {
	if age := now.Sub(c.startTime); c.hasResponse {
		p.recordMemberDelay(c.subject, age-c.responseLatency, now)
	} else if !c.subject.isPingPending {
		p.recordMemberDelay(c.subject, min(age, max(2*p.sharedDelay.estimate, minSharedDelay)), now)
	}
}

// recordMemberDelay samples a response of m that has been overdue for delay.
func (p *Policy) recordMemberDelay(m *Member, delay time.Duration, now time.Time) {
	if delay < minSharedDelay {
		return
	}
	d := &p.sharedDelay
	switch age := now.Sub(d.sampleTime); {
	case age > sharedDelayHalfLife:
	case p.members.mayShareFault(d.endpoint, m.Endpoint):
		delay = max(delay, d.peak)
	default:
		p.raiseSharedDelay(min(delay, d.peak, max(delay-age, 2*d.estimate, minSharedDelay)), now)
	}
	d.endpoint, d.peak, d.sampleTime = m.Endpoint, delay, now
}

func getMaxSharedDelay(quietInterval time.Duration) time.Duration {
	return min(cmp.Or(quietInterval, defaultQuietInterval)/2, maxSharedDelay)
}

func (p *Policy) raiseSharedDelay(delay time.Duration, now time.Time) {
	d := &p.sharedDelay
	delay = min(delay, getMaxSharedDelay(p.quietInterval))
	if delay < max(d.estimate, minSharedDelay) {
		return
	}
	if delay >= max(2*d.estimate, longInactivity) {
		// The members have failed by timeouts that were too short.
		for _, m := range p.members {
			m.penalty = min(m.penalty, suspectPenalty)
		}
	}
	d.estimate, d.decayTime = delay, now.Add(sharedDelayHalfLife)
	p.wakeAt(now)
}

func (p *Policy) decaySharedDelay(now time.Time) {
	d := &p.sharedDelay
	for d.estimate > 0 && p.isDue(d.decayTime, now) {
		d.estimate, d.decayTime = d.estimate/2, d.decayTime.Add(sharedDelayHalfLife)
		if d.estimate < minSharedDelay {
			d.estimate = 0
		}
	}
	d.isCoolingDown = d.isCoolingDown && !p.isDue(d.cooldownTime, now)
	if d.estimate == 0 && !d.isCoolingDown {
		d.checkTime, d.checkCount, d.hasLatePing, d.slowConnectCount = time.Time{}, 0, false, 0
	}
}

// checkSharedDelay pings the members at doubling intervals, because a quiet client has no other samples. It pings one at a time, so
// that a check costs an overload one ping. If no response is slow, it clears the estimate: a silent member has a fault of its own.
func (p *Policy) checkSharedDelay(now time.Time, plan *Plan) {
	d := &p.sharedDelay
	if d.estimate <= 2*minSharedDelay {
		return
	}
	isChecked := func(m *Member) bool { return !m.isPingPending && !m.pingTime.Before(d.checkTime) }
	if d.checkTime.IsZero() {
		interval := min(max(getMaxSharedDelay(p.quietInterval), longInactivity)<<min(d.checkCount, maxCheckDoublings), sharedDelayHalfLife)
		d.checkTime = now.Add(interval/2 + p.drawDuration(interval/2))
	}
	isAwaited := func(m *Member) bool {
		return m.isPingPending && !p.isDue(m.pingTime.Add(minStallTimeout), now)
	}
	if !p.isDue(d.checkTime, now) || slices.ContainsFunc(p.members, isAwaited) {
		return
	}
	if m := p.selectMemberWhere(func(m *Member) bool { return !m.isPingPending && !isChecked(m) }); m != nil {
		m.isPingPending, m.pingTime, plan.Pings = true, now, append(plan.Pings, m)
		d.checkCount++
		p.wakeAt(now.Add(longInactivity))
		return
	}
	// If all redirect, the whole cluster may lack a quorum.
	if !slices.ContainsFunc(p.members, func(m *Member) bool { return isChecked(m) && m.redirectTime.IsZero() }) {
		if slices.ContainsFunc(p.members, isChecked) {
			d.checkTime = time.Time{}
			p.wakeAt(now)
		}
		return
	}
	// An overload can drop the ping of one member and not that of another. Only a check without a silent member ends the series of checks.
	if !slices.ContainsFunc(p.members, func(m *Member) bool { return m.isPingPending }) {
		d.checkCount = 0
	}
	explainsPenalties := d.estimate >= longInactivity && d.hasLatePing
	*d = sharedDelay{checkCount: d.checkCount, isCoolingDown: true, cooldownTime: now.Add(sharedDelayHalfLife)}
	for _, m := range p.members {
		// The probes of a whole fleet would renew the delay.
		if explainsPenalties && !m.isPingPending && m.redirectTime.IsZero() {
			m.penalty = 0
		}
		p.scheduleProbe(m, now)
	}
}
