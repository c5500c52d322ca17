package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/routing"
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

// links is the state of the peer links as of the last tick or change of leader.
type links struct {
	// relays has an element for each peer whose direct link is cut while
	// another peer reaches both ends.
	relays []relay
	// returnRoutes has the hop of each recent sender that the local configuration lacked.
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

func (r *Replica) updateLinks() {
	r.links.returnRoutes = slices.DeleteFunc(r.links.returnRoutes, func(route returnRoute) bool { return r.runningTime-route.receivedAt >= returnRouteTimeout })
	for id := range r.monitor.ListUnlisted() {
		r.monitor.ObserveLink(id, r.config.Network.GetUnacknowledgedAge(id))
	}
	r.serving.signals.IsSendingLargeWrite = false
	for _, member := range r.peers.Members {
		if member.ID == r.id {
			continue
		}
		if r.isLeader() && r.config.Network.HasPartialProgress(r.getNextHop(member.ID)) && r.core.ReportPartialProgress(member.ID) > largeEntryBytes {
			r.serving.signals.IsSendingLargeWrite = true
		}
		r.monitor.ObserveLink(member.ID, r.config.Network.GetUnacknowledgedAge(member.ID))
		r.setNextHop(member.ID, cmp.Or(r.monitor.GetRelay(member.ID), r.links.getReturnHop(member.ID), member.ID))
	}
	r.links.relays = slices.DeleteFunc(r.links.relays, func(route relay) bool {
		return r.peers.FindMember(route.destination) == nil && r.links.getReturnHop(route.destination) == 0
	})
	r.links.isCommitPathStalled = r.detectCommitPathStall()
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

// recordReturnRoute sends the answers to source through hop. The monitor selects relays only to members.
func (r *Replica) recordReturnRoute(source, hop uint64) {
	routes := slices.DeleteFunc(r.links.returnRoutes, func(route returnRoute) bool { return route.destination == source })
	if len(routes) < maxReturnRoutes {
		routes = append(routes, returnRoute{relay{source, hop}, r.runningTime})
		r.setNextHop(source, hop)
	}
	r.links.returnRoutes = routes
}

func (r *Replica) detectCommitPathStall() bool {
	if !r.isLeader() {
		return r.status.Leader == 0 || r.isStalled(r.status.Leader)
	}
	stalledCount := 0
	for _, member := range r.peers.Members {
		if member.ID != r.id && !member.IsLearner && r.isStalled(member.ID) {
			stalledCount++
		}
	}
	return 2*stalledCount >= r.peers.CountVoters()
}

// isDiverting reports whether waiting requests would be served sooner elsewhere.
// Loss alone does not justify that, because some clients cannot retry.
func (r *Replica) isDiverting() bool {
	return r.links.isCommitPathStalled && (r.serving.mode == routing.ModeRedirectCalls && r.serving.reason != routing.CauseLoss || r.serving.mode == routing.ModeRedirectAll)
}

// isStalled does not use the current round trip, which rises with the fault. That would
// release the waiting writes into the slow link before the policy can redirect them.
func (r *Replica) isStalled(peer uint64) bool {
	return r.getUnacknowledgedAge(peer) > minStallAge+2*r.monitor.GetRecentMinRoundTrip(r.getNextHop(peer))
}

// getUnacknowledgedAge refers to the link that carries the messages for peer.
func (r *Replica) getUnacknowledgedAge(peer uint64) time.Duration {
	return r.config.Network.GetUnacknowledgedAge(r.getNextHop(peer))
}

// getNextHop returns the peer that relays to destination, or destination itself.
func (r *Replica) getNextHop(destination uint64) uint64 {
	for _, route := range r.links.relays {
		if route.destination == destination {
			return route.hop
		}
	}
	return destination
}

func (r *Replica) setNextHop(destination, hop uint64) {
	if hop == r.getNextHop(destination) {
		return
	}
	r.links.relays = slices.DeleteFunc(r.links.relays, func(route relay) bool { return route.destination == destination })
	if hop != destination {
		r.links.relays = append(r.links.relays, relay{destination, hop})
		r.config.Network.DiscardUnsent(destination)
	}
	r.resetLink(destination)
	r.logger.Info("route to a peer changed", "peer", FormatID(destination), "next_hop", FormatID(hop))
}

// newRelayRequest wraps the frame that is the concatenation of parts.
func (r *Replica) newRelayRequest(destination uint64, isDatagram bool, parts ...[]byte) []byte {
	request := binary.LittleEndian.AppendUint64(r.outbox.newFrame(frameRelayRequest, 9+countBytes(parts)), destination)
	request = wire.AppendBool(request, isDatagram)
	for _, part := range parts {
		request = append(request, part...)
	}
	return sealFrame(request)
}

// receiveRelayRequest always uses the direct link, so that no frame can loop.
func (r *Replica) receiveRelayRequest(from uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	destination, isDatagram, frame := reader.Uint64(), reader.Bool(), reader.Raw(reader.Remaining())
	if reader.Err() != nil || !r.monitor.HasLink(destination) || r.hasDamagedBatch(from, frame) {
		return reader.Err()
	}
	relayed := sealFrame(append(binary.LittleEndian.AppendUint64(r.outbox.newFrame(frameRelayed, 8+len(frame)), from), frame...))
	if isDatagram {
		r.config.Network.SendDatagram(destination, relayed)
	} else {
		r.outbox.addDirect(r, destination, relayed)
	}
	return nil
}

func (r *Replica) receiveRelayed(hop uint64, payload []byte) error {
	reader := wire.NewReader(payload)
	source, frame := reader.Uint64(), reader.Raw(reader.Remaining())
	if reader.Err() != nil || len(frame) < frameHeaderBytes || source == r.id {
		return wire.ErrMalformed
	}
	// The leader can be a member that joined while this one was down, or whose removal did not commit.
	if r.core.IsRemovalCommitted(source) {
		return nil
	}
	if r.peers.FindMember(source) == nil {
		r.recordReturnRoute(source, hop)
	}
	return r.receive(source, frame, frameConfiguration)
}
