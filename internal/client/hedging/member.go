package hedging

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A member's penalty is the number of probes that it must pass to get calls again. One that was
	// slower than another has suspectPenalty, and each failed probe adds as much.
	suspectPenalty = 4
	// probationPenalty is that of an endpoint that returns after a failure. One failed probe ends its probation.
	probationPenalty = 2 * suspectPenalty
	// failedPenalty moves a member's streams, and replaces its connection.
	failedPenalty = 3 * suspectPenalty

	// The mean intervals between probes. They are random, so that they cannot match a periodic fault.
	probeInterval, failedProbeInterval = 250 * time.Millisecond, 2 * time.Second
	// longInactivity makes a member unresponsive if no call waits for it, or if shorter silences were false alarms.
	longInactivity = 100 * time.Millisecond
	// queueingFactor is by how much the queueing delays of two equally loaded members commonly differ.
	queueingFactor = 16
	// minStallTimeout is the lowest result of GetStallTimeout.
	minStallTimeout = time.Second
)

// Member is one connection to a member.
type Member struct {
	Endpoint *Endpoint
	// Err says why the member was retired or lost. It is nil for one that was merely excess.
	Err error
	// IsUploading, unless it is nil, reports whether requests queue for the connection, which still transmits them.
	IsUploading func(now time.Time) bool

	identity    Identity
	connectTime time.Time
	isRetired   bool

	penalty int
	// penaltyTime is when penalty was last raised, and probeTime when the next probe is due.
	penaltyTime, probeTime time.Time
	// needsProbe is set from RequestProbe until that probe starts.
	isProbed, needsProbe bool
	// hasOnlyRedirected is set while all of penalty is due to redirects. isProbePaced is set if that has delayed probeTime.
	hasOnlyRedirected, isProbePaced bool

	// pingTime is when the latest ping was sent, and roundTrip how long the latest answer took.
	pingTime                      time.Time
	roundTrip, minRoundTrip       time.Duration
	isPingPending, isUnresponsive bool
	// hasBacklog is set by CompareBacklog until the next response to a ping.
	hasBacklog bool
	// redirectTime is when the latest answer to a ping arrived if RecordRedirectedPing followed it, and otherwise zero.
	redirectTime time.Time
}

// IsSuspect reports whether m has probes to pass.
func (m *Member) IsSuspect() bool { return m.penalty > 0 }

// HasIdentity reports whether another connection, which has reported identity, leads to m's member.
// A proxy's MemberID changes with the member that it uses.
func (m *Member) HasIdentity(identity Identity) bool {
	return identity.ClusterID == m.identity.ClusterID && (identity.MemberID == m.identity.MemberID || identity.LacksRequestIDs && m.identity.LacksRequestIDs)
}

// RequestProbe makes the next Maintain probe a proxy or etcd, at most once in minStallTimeout, and reports whether it will.
// Unlike a member, those answer pings and keep streams while they reach no quorum.
func (m *Member) RequestProbe(now time.Time) bool {
	if !m.identity.LacksRequestIDs || m.needsProbe || m.isProbed || m.IsSuspect() || now.Sub(m.probeTime) < minStallTimeout {
		return false
	}
	m.needsProbe = true
	return true
}

func (m *Member) hasFailed() bool { return m.penalty >= failedPenalty }

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// compareMembers orders the member that should get calls first.
func compareMembers(a, b *Member) int {
	if order := cmp.Or(compareBools(a.isUnresponsive, b.isUnresponsive), cmp.Compare(a.penalty, b.penalty)); order != 0 {
		return order
	}
	if a.penalty > 0 && !a.penaltyTime.Equal(b.penaltyTime) {
		return a.penaltyTime.Compare(b.penaltyTime)
	}
	return compareRanks(a.Endpoint, b.Endpoint)
}

// selectMemberWhere returns the best member that isEligible accepts, or nil.
func (p *Policy) selectMemberWhere(isEligible func(*Member) bool) (best *Member) {
	for _, m := range p.members {
		if isEligible(m) && (best == nil || compareMembers(m, best) < 0) {
			best = m
		}
	}
	return best
}

// SelectMember returns the member for a new call or stream, or nil if none is connected.
func (p *Policy) SelectMember() *Member {
	return p.selectMemberWhere(func(*Member) bool { return true })
}

// ListMembers returns the members in use, starting with the result of SelectMember.
func (p *Policy) ListMembers() []*Member {
	return slices.SortedFunc(slices.Values(p.members), compareMembers)
}

// IsDisplaced reports whether calls go to another member than they would if none had failed.
func (p *Policy) IsDisplaced() bool {
	m := p.SelectMember()
	return m == nil || m.Endpoint != slices.MinFunc(p.endpoints, compareRanks)
}

// IsReady reports whether a member is connected and has not failed.
func (p *Policy) IsReady() bool { return p.countUsableMembers() > 0 }

func (p *Policy) countUsableMembers() (count int) {
	for _, m := range p.members {
		if !m.hasFailed() {
			count++
		}
	}
	return count
}

// SuspectMember keeps calls away from m, if another member is better, until it has passed its probes.
func (p *Policy) SuspectMember(m *Member, now time.Time) {
	p.suspectMemberFor(m, false, now)
}

func (p *Policy) setPenalty(m *Member, penalty int, now time.Time) {
	previous := m.penalty
	m.penalty = min(penalty, failedPenalty)
	if penalty >= previous {
		m.penaltyTime = now
	}
	if m.penalty != previous {
		p.scheduleProbe(m, now)
	}
}

func (p *Policy) scheduleProbe(m *Member, now time.Time) {
	interval := probeInterval
	if m.hasFailed() {
		interval = failedProbeInterval
	}
	m.isProbePaced = m.isPacedAfterRedirect(p.quietInterval) && p.members.hasUnsuspectedMember()
	if m.isProbePaced {
		interval = max(interval, p.quietInterval)
	}
	interval += p.GetProbeBackoff()
	m.probeTime = now.Add(interval/2 + p.drawDuration(interval))
	p.wakeAt(now)
}

func (p *Policy) finishProbe(m *Member, hasPassed bool, now time.Time) {
	m.isProbed = false
	switch {
	case !hasPassed:
		p.setPenalty(m, m.penalty+suspectPenalty, now)
	case m.isPacedAfterRedirect(p.quietInterval):
		p.setPenalty(m, max(m.penalty-suspectPenalty, 0), now)
	default:
		p.setPenalty(m, max(m.penalty-1, 0), now)
	}
	p.scheduleProbe(m, now)
}

// GetStallTimeout returns the time without a response that counts against a member even if no other
// member is faster, because all connected ones may be hung or cut off. It is the timeout of a probe.
func (p *Policy) GetStallTimeout() time.Duration {
	return minStallTimeout + 4*max(p.readDelay.getDelay(), p.writeDelay.getDelay()) + 2*p.getMargin()
}

// StartPings returns the members that must be sent a request that needs neither a
// disk nor a peer, unless a round began within minInterval and the backoff, which 0 skips. RecordPing follows each response.
func (p *Policy) StartPings(minInterval time.Duration, now time.Time) (members []*Member) {
	backoff, isFirstCheck := p.GetProbeBackoff(), p.sharedDelay.awaitsFirstCheck(len(p.members))
	if isFirstCheck {
		// The delay may have ended, and a member may have failed since.
		backoff = 0
	}
	if minInterval > 0 && now.Sub(p.pingTime) < minInterval+backoff {
		return nil
	}
	for _, m := range p.members {
		if !m.isPingPending {
			m.isPingPending, m.pingTime, members = true, now, append(members, m)
		}
	}
	if d := &p.sharedDelay; isFirstCheck && len(members) > 0 {
		d.checkTime, d.checkCount = now, d.checkCount+len(members)
	}
	p.pingTime = now
	p.wakeAt(now.Add(longInactivity))
	return members
}

// RecordPing records the response to a ping.
func (p *Policy) RecordPing(m *Member, now time.Time) {
	if m.isUnresponsive && m.hasFailed() {
		m.probeTime = now.Add(p.drawDuration(probeInterval + p.GetProbeBackoff()))
		p.wakeAt(now)
	}
	m.isPingPending, m.isUnresponsive, m.hasBacklog, m.roundTrip = false, false, false, now.Sub(m.pingTime)
	m.minRoundTrip, m.redirectTime = min(m.minRoundTrip, m.roundTrip), time.Time{}
	p.recordPingDelay(m, now)
}

// RecordRedirectedPing follows RecordPing if the response was a redirect, as from a member that is cut off from its peers. Its late calls are
// then copied outside the budget.
func (p *Policy) RecordRedirectedPing(m *Member, now time.Time) { m.redirectTime = now }

// checkInactivity reports whether m has left a ping unanswered for timeout, and for much longer than another
// member needed. An overloaded cluster and a paused proxy delay all responses, and so make no member unresponsive.
func (p *Policy) checkInactivity(m *Member, timeout time.Duration, now time.Time) bool {
	elapsed := now.Sub(m.pingTime)
	isFaster := func(other *Member) bool {
		margin := other.roundTrip + queueingFactor*(other.roundTrip-other.minRoundTrip) + p.ownDelay.getMargin()
		return !other.isPingPending && !other.pingTime.Before(m.pingTime) && elapsed >= timeout+margin
	}
	if m.isPingPending && !m.isUnresponsive && slices.ContainsFunc(p.members, isFaster) {
		m.isUnresponsive = true
		p.SuspectMember(m, now)
		if m.hasBacklog {
			p.setPenalty(m, failedPenalty, now)
		}
	}
	return m.isUnresponsive
}

func (p *Policy) checkPings(now time.Time) {
	for _, m := range p.members {
		if m.isPingPending && p.isDue(m.pingTime.Add(2*longInactivity), now) {
			p.checkInactivity(m, longInactivity, now)
		}
		if m.isPingPending && p.isDue(m.pingTime.Add(p.GetStallTimeout()), now) {
			m.isUnresponsive, m.penalty, m.hasOnlyRedirected = true, failedPenalty, false
		}
	}
}

func (p *Policy) planProbes(now time.Time, plan *Plan) {
	for _, m := range p.members {
		// A member with a fluctuating fault would pass a probe before each replacement.
		isBeingReplaced := m.hasFailed() && (!p.dialing.dueTime.IsZero() || len(plan.Dials) > 0) && p.hasAlternative(m)
		if (m.penalty > 0 || m.needsProbe) && !m.isProbed && !isBeingReplaced && p.isDue(m.probeTime, now) {
			m.isProbed, m.needsProbe, plan.Probes = true, false, append(plan.Probes, m)
		}
	}
}
