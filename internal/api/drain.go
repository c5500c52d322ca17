package api

import (
	"slices"
	"time"

	"steadykv/internal/frontend"
	"steadykv/internal/member"
	"steadykv/internal/routing"
)

const (
	// goAwayTimeout is how long a GOAWAY may take. Until it arrives the client
	// keeps sending its share of calls into the stalled connection. A shorter
	// timeout fails writes that would have completed; see journal/client-drain.md.
	goAwayTimeout    = 1500 * time.Millisecond
	maxGoAwayTimeout = 5 * time.Second
	// recentCallWindow marks the clients that will send again, and so will
	// notice a reset even if its first packet is lost.
	recentCallWindow = 5 * time.Second
	// drainTimeout is how long calls and the ends of streams may take after the GOAWAY.
	drainTimeout = 5 * time.Second
	// A drain lasts for minDrainDuration, doubled for each recent drain, and
	// until the peer links have no loss. If they never had any, only returning
	// clients can show a recovery, so the drain starts at unobservedDrainDuration.
	minDrainDuration        = 5 * time.Second
	unobservedDrainDuration = time.Minute
	maxDrainDuration        = 10 * time.Minute
	// drainRequestDelay lets the peers learn of this member's drain request before it checks for permission.
	drainRequestDelay = frontend.LossSampleInterval / 2
)

// drainPolicy decides when a member with lossy client links drains and when it returns.
type drainPolicy struct {
	requestsDrain, isDrained bool
	// changeTime is when requestsDrain or isDrained last changed.
	changeTime time.Time
	duration   time.Duration
	resumeTime time.Time
}

// drainInput is what the member knows at one step.
type drainInput struct {
	isLocalFault, hasPeerLoss, isPermitted bool
}

func (p *drainPolicy) update(now time.Time, input drainInput) {
	switch elapsed := now.Sub(p.changeTime); {
	case p.isDrained:
		if !input.isPermitted || elapsed >= p.duration && !input.hasPeerLoss {
			p.requestsDrain, p.isDrained, p.changeTime, p.resumeTime = false, false, now, now
		}
	case p.requestsDrain != input.isLocalFault:
		p.requestsDrain, p.changeTime = input.isLocalFault, now
	case p.requestsDrain && input.isPermitted && elapsed >= drainRequestDelay:
		if now.Sub(p.resumeTime) > maxDrainDuration {
			p.duration = 0
		}
		minimum := unobservedDrainDuration
		if input.hasPeerLoss {
			minimum = minDrainDuration
		}
		p.isDrained, p.changeTime, p.duration = true, now, min(max(2*p.duration, minimum), maxDrainDuration)
	}
}

// stepDrain samples the client links and acts. It reports whether there is anything to observe.
func (r *clientRouter) stepDrain(now time.Time, budget routing.Budget) (isActive bool) {
	s, previous := r.server, r.policy
	evidence, isSampling := s.frontend.CollectLossEvidence(now)
	if evidence.LossyConnectionCount == 0 && !previous.requestsDrain {
		return isSampling
	}
	hasPeerLoss := checkPeerLoss(s.member.Status())
	input := drainInput{
		isLocalFault: evidence.IsLocalFault(hasPeerLoss),
		hasPeerLoss:  hasPeerLoss,
		isPermitted:  budget.MayDrain || previous.isDrained && budget.MayStayDrained,
	}
	r.policy.update(now, input)
	if r.policy.requestsDrain != previous.requestsDrain {
		s.member.SetRequestsDrain(r.policy.requestsDrain)
	}
	switch {
	case r.policy.isDrained && !previous.isDrained:
		s.counters.drains.Add(1)
		s.logger.Warn("draining clients because of packet loss",
			"lossy_connections", evidence.LossyConnectionCount, "sampled_connections", evidence.ConnectionCount,
			"lossy_networks", evidence.LossyNetworkCount, "sampled_networks", evidence.NetworkCount,
			"peer_links_lossy", hasPeerLoss, "minimum_duration", r.policy.duration.String())
		s.frontend.Hold()
		r.mover.connections = sortCallersFirst(s.frontend.ListConnections(), now)
	case !r.policy.isDrained && previous.isDrained:
		s.logger.Info("accepting clients again", "drained_for", now.Sub(previous.changeTime).String())
		s.frontend.Resume()
		r.mover.connections = nil
	}
	// The evidence is from the connections that remain, so they stay if the loss has ended.
	if input.isLocalFault && budget.MayDrain {
		if batch := r.mover.drainConnections(now, budget.MoveRate); len(batch) > 0 {
			go closeStalledConnections(batch, now)
		}
	}
	return true
}

// sortCallersFirst moves the connections with a call in the last second to the front.
func sortCallersFirst(connections []*frontend.Connection, now time.Time) []*frontend.Connection {
	callerCount := 0
	for i, conn := range connections {
		if conn.HasCallSince(now.Add(-time.Second)) {
			connections[i], connections[callerCount] = connections[callerCount], conn
			callerCount++
		}
	}
	return connections
}

// checkPeerLoss reports whether this member's peer links are lossy.
func checkPeerLoss(status member.Status) bool {
	return slices.ContainsFunc(status.Members, func(known member.MemberStatus) bool {
		return known.ID == status.ID && known.Health.Verdict.HasLoss()
	})
}

// goAwayBudget extends goAwayTimeout while only some connections are stalled,
// because they attract only their share of the member's calls.
type goAwayBudget struct {
	connectionCount   int
	elapsed, weighted time.Duration
}

// spend reports whether stalledCount connections may wait for another frontend.LossSampleInterval.
func (b *goAwayBudget) spend(stalledCount int) bool {
	b.elapsed += frontend.LossSampleInterval
	b.weighted += frontend.LossSampleInterval * time.Duration(stalledCount) / time.Duration(b.connectionCount)
	return b.weighted <= goAwayTimeout && b.elapsed <= maxGoAwayTimeout
}

// closeStalledConnections closes the draining connections on which loss holds
// back the GOAWAY or the ends of streams.
func closeStalledConnections(draining []*frontend.Connection, drainTime time.Time) {
	var callers []*frontend.Connection
	for _, conn := range draining {
		conn.AccelerateRetransmissions()
		if conn.HasCallSince(drainTime.Add(-recentCallWindow)) {
			callers = append(callers, conn)
		}
	}
	for budget := (goAwayBudget{connectionCount: len(callers)}); len(callers) > 0 && budget.spend(len(callers)); {
		time.Sleep(frontend.LossSampleInterval)
		callers = slices.DeleteFunc(callers, (*frontend.Connection).HasReceivedGoAway)
	}
	for _, conn := range callers {
		conn.Reset()
	}
	time.Sleep(drainTimeout)
	for _, conn := range draining {
		conn.CloseSocket()
	}
}
