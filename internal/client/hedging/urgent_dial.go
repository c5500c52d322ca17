package hedging

import (
	"slices"
	"time"
)

// No comparison finds two faulty members, so a third is dialed at once if both are slow by themselves.
// A stall of the commits is no such case, because it delays no ping.
//
// Overload delays both members too, and the dials of a whole fleet would sustain it. So only those clients dial
// of which there cannot be many: busy ones, and those whose member has few streams. See journal/go-package.md.

const (
	// A call is stranded after strandedFactor times its usual latency, and at least longInactivity.
	strandedFactor = 3
	// slowPingTime is the added round trip that counts against a member when no other one is faster.
	slowPingTime = longInactivity / 2
	// urgentDialInterval bounds the handshakes that a fault of all members causes.
	urgentDialInterval = 10 * time.Second
	// maxBusyCallGap is the mean time between the calls of a busy client, over about callGapWeight calls.
	maxBusyCallGap = 50 * time.Millisecond
	callGapWeight  = 8
	// maxSmallFleetInterval is the quiet interval of a member with 250 streams.
	maxSmallFleetInterval = 125 * time.Millisecond
)

// urgentDials has the state of this file's rules.
type urgentDials struct {
	// isDue starts the next dial at once. It is not set again before nextTime.
	isDue              bool
	nextTime, callTime time.Time
	meanCallGap        time.Duration
}

func (u *urgentDials) recordCall(now time.Time) {
	u.meanCallGap += (min(now.Sub(u.callTime), time.Second) - u.meanCallGap) / callGapWeight
	u.callTime = now
}

// RecordQuietInterval takes the limit that IdleProbe.Advance does, which grows with the member's streams.
func (p *Policy) RecordQuietInterval(interval time.Duration) {
	p.quietInterval = interval
}

// checkStrandedCall dials if c is very late, and each member has been slow or has redirected since c began.
func (p *Policy) checkStrandedCall(c *Call, delay time.Duration, now time.Time) {
	margin := p.ownDelay.getMargin()
	if c.subject != nil || now.Sub(c.startTime) < max(longInactivity, strandedFactor*delay)+margin {
		return
	}
	p.dialUnlessAny(now, func(m *Member) bool {
		roundTrip := m.roundTrip
		if m.isPingPending {
			roundTrip = max(roundTrip, now.Sub(m.pingTime))
		}
		hasRedirected := !m.redirectTime.IsZero() || m.penalty > 0 && !m.penaltyTime.Before(c.startTime)
		return !m.isUnresponsive && !hasRedirected && roundTrip < 2*m.minRoundTrip+slowPingTime+margin
	})
}

// checkStrandedStreams dials if no member has answered its ping for twice longInactivity.
func (p *Policy) checkStrandedStreams(now time.Time) {
	p.dialUnlessAny(now, func(m *Member) bool {
		return !m.isPingPending || !p.isDue(m.pingTime.Add(2*m.minRoundTrip+2*longInactivity+p.ownDelay.getMargin()), now)
	})
}

func (p *Policy) dialUnlessAny(now time.Time, seemsHealthy func(*Member) bool) {
	u := &p.urgent
	isBusy := max(u.meanCallGap, now.Sub(u.callTime)/callGapWeight) <= maxBusyCallGap
	isInSmallFleet := p.quietInterval > 0 && p.quietInterval <= maxSmallFleetInterval
	if p.quietInterval == 0 {
		// A client without a watch is not told the member's streams.
		isInSmallFleet = !slices.ContainsFunc(p.members, func(m *Member) bool { return !m.identity.HasFewClients })
	}
	if !isBusy && !isInSmallFleet || len(p.members) != targetMembers || now.Before(u.nextTime) || slices.ContainsFunc(p.members, seemsHealthy) {
		return
	}
	for _, m := range p.members {
		p.SuspectMember(m, now)
	}
	u.isDue, u.nextTime = true, now.Add(urgentDialInterval)
	p.wakeAt(now)
}
