package api

import (
	"slices"
	"time"

	"steadykv/internal/frontend"
	"steadykv/internal/member"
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

// drainer applies a drainPolicy to a Server. Only the supervisor uses it.
type drainer struct {
	server *Server
	policy drainPolicy
}

// step samples the client links and acts. It reports whether there is anything to observe.
func (d *drainer) step(now time.Time) (isActive bool) {
	s, previous := d.server, d.policy
	evidence, isSampling := s.frontend.CollectLossEvidence(now)
	if evidence.LossyConnectionCount == 0 && !previous.requestsDrain {
		return isSampling
	}
	hasPeerLoss, isWidespread := summarizePeers(s.member.Status())
	d.policy.update(now, drainInput{
		isLocalFault: evidence.IsLocalFault(hasPeerLoss),
		hasPeerLoss:  hasPeerLoss,
		isPermitted:  s.member.MayDrain() && (hasPeerLoss || !isWidespread),
	})
	if d.policy.requestsDrain != previous.requestsDrain {
		s.member.SetRequestsDrain(d.policy.requestsDrain)
	}
	switch {
	case d.policy.isDrained && !previous.isDrained:
		s.counters.drains.Add(1)
		s.logger.Warn("draining clients because of packet loss",
			"lossy_connections", evidence.LossyConnectionCount, "sampled_connections", evidence.ConnectionCount,
			"lossy_networks", evidence.LossyNetworkCount, "sampled_networks", evidence.NetworkCount,
			"peer_links_lossy", hasPeerLoss, "minimum_duration", d.policy.duration.String())
		go closeStalledConnections(s.moveClients(), now)
	case !d.policy.isDrained && previous.isDrained:
		s.logger.Info("accepting clients again", "drained_for", now.Sub(previous.changeTime).String())
		s.frontend.Resume()
	}
	return true
}

// summarizePeers reports whether this member's peer links are lossy, and whether
// most members request a drain, which means that the clients' networks are at fault.
func summarizePeers(status member.Status) (hasPeerLoss, isWidespread bool) {
	requestCount := 0
	for _, known := range status.Members {
		if known.ID == status.ID {
			hasPeerLoss = known.Health.Verdict.HasLoss()
		}
		if known.Health.Report.RequestsDrain {
			requestCount++
		}
	}
	return hasPeerLoss, 2*requestCount > len(status.Members)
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
