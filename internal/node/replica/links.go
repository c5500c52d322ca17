package replica

import (
	"cmp"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	// minStallAge, plus two round trips, is the age of an unacknowledged message
	// from which its link counts as stalled.
	minStallAge = 30 * time.Millisecond
	// returnRouteTimeout is how long a return route outlasts the last frame that arrived over it.
	// It covers the time that the monitor takes to select a relay to a new member.
	returnRouteTimeout = 400 * time.Millisecond
	maxReturnRoutes    = 64
	// largeEntryBytes is a size that only a batch with a command above maxBatchBytes exceeds.
	largeEntryBytes = 2 * maxBatchBytes
)

// links has the route to each peer, and the state of the links as of the last tick or change of leader.
type links struct {
	*stepState
	core    *raft.Core
	monitor *health.Monitor

	// relays has an element for each peer whose direct link is cut while
	// another peer reaches both ends.
	relays []relay
	// returnRoutes has the hop of each recent sender that the local configuration lacked, or that is a fed learner.
	returnRoutes []returnRoute
	// isCommitPathStalled is set while there is no leader, or the link to it or
	// its links to a quorum are stalled.
	isCommitPathStalled bool
}

type relay struct{ destination, hop uint64 }

type returnRoute struct {
	relay
	// receivedAt is a running time.
	receivedAt time.Duration
}

// update runs at each tick. It reports whether a leader is sending an entry above largeEntryBytes.
func (l *links) update() (isSendingLargeWrite bool) {
	l.returnRoutes = slices.DeleteFunc(l.returnRoutes, func(route returnRoute) bool { return l.runningTime-route.receivedAt >= returnRouteTimeout })
	for id := range l.monitor.ListUnlisted() {
		l.monitor.ObserveLink(id, l.config.Network.GetUnacknowledgedAge(id))
	}
	for _, member := range l.peers.Members {
		if member.ID == l.id {
			continue
		}
		if l.isLeader() && l.config.Network.HasPartialProgress(l.getNextHop(member.ID)) && l.core.ReportPartialProgress(member.ID) > largeEntryBytes {
			isSendingLargeWrite = true
		}
		l.monitor.ObserveLink(member.ID, l.config.Network.GetUnacknowledgedAge(member.ID))
		l.setNextHop(member.ID, cmp.Or(l.monitor.GetRelay(member.ID), l.getReturnHop(member.ID), member.ID))
	}
	l.relays = slices.DeleteFunc(l.relays, func(route relay) bool {
		return l.peers.FindMember(route.destination) == nil && l.getReturnHop(route.destination) == 0
	})
	l.isCommitPathStalled = l.detectCommitPathStall()
	l.core.SetLeaderLinkStalled(l.isCommitPathStalled && l.status.Leader != 0 && !l.isLeader() && !l.config.Network.HasPartialProgress(l.getNextHop(l.getUpstream())))
	return isSendingLargeWrite
}

// getReturnHop returns the hop of the return route to destination, or 0.
func (l *links) getReturnHop(destination uint64) uint64 {
	for _, route := range l.returnRoutes {
		if route.destination == destination {
			return route.hop
		}
	}
	return 0
}

// recordReturnRoute sends the responses to source through hop. The monitor selects relays only to the other members.
func (l *links) recordReturnRoute(source, hop uint64) {
	routes := slices.DeleteFunc(l.returnRoutes, func(route returnRoute) bool { return route.destination == source })
	if len(routes) < maxReturnRoutes {
		routes = append(routes, returnRoute{relay{source, hop}, l.runningTime})
		l.setNextHop(source, hop)
	}
	l.returnRoutes = routes
}

func (l *links) detectCommitPathStall() bool {
	if !l.isLeader() {
		return l.status.Leader == 0 || l.isStalled(l.getUpstream())
	}
	stalledCount := 0
	for _, member := range l.peers.Members {
		if member.ID != l.id && !member.IsLearner && l.isStalled(member.ID) {
			stalledCount++
		}
	}
	return 2*stalledCount >= l.peers.CountVoters()
}

// isStalled does not use the current round trip, which rises with the fault. That would
// release the waiting writes into the slow link before the policy can redirect them.
func (l *links) isStalled(peer uint64) bool {
	return l.getUnacknowledgedAge(peer) > minStallAge+2*l.monitor.GetRecentMinRoundTrip(l.getNextHop(peer))
}

// getUnacknowledgedAge refers to the link that carries the messages for peer.
func (l *links) getUnacknowledgedAge(peer uint64) time.Duration {
	return l.config.Network.GetUnacknowledgedAge(l.getNextHop(peer))
}

// getNextHop returns the peer that relays to destination, or destination itself.
func (l *links) getNextHop(destination uint64) uint64 {
	for _, route := range l.relays {
		if route.destination == destination {
			return route.hop
		}
	}
	return destination
}

func (l *links) setNextHop(destination, hop uint64) {
	if hop == l.getNextHop(destination) {
		return
	}
	l.relays = slices.DeleteFunc(l.relays, func(route relay) bool { return route.destination == destination })
	if hop != destination {
		l.relays = append(l.relays, relay{destination, hop})
		l.config.Network.DiscardUnsent(destination)
	}
	l.resetLink(destination)
	l.logger.Info("route to a peer changed", "peer", FormatID(destination), "next_hop", FormatID(hop))
}

func (l *links) resetLink(peer uint64) {
	l.core.ReportLinkReset(peer)
	l.resendsAll = l.resendsAll || peer == l.status.Leader || peer == l.status.FeedSource
}

// discardObsoleteMessages clears the links of formerLeader. On a slow link, the
// messages of its term would delay those of the next one by seconds.
func (l *links) discardObsoleteMessages(formerLeader uint64) {
	for _, member := range l.peers.Members {
		if member.ID != l.id && (formerLeader == l.id || formerLeader == member.ID) {
			l.config.Network.DiscardUnsent(member.ID)
		}
	}
}
