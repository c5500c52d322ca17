package replica

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/apply"
)

// leaderRoute carries this member's requests to the leader, which may be this member, and says when to send them again.
type leaderRoute struct {
	*stepState
	applier *apply.Applier
	monitor *health.Monitor
	serving *serving
	links   *links
	outbox  *outbox
	leader  *leaderRole

	lastQueryID uint64
}

// newQueryID returns an ID above that of every earlier query of this process, unless it wraps around.
func (r *leaderRoute) newQueryID() uint64 {
	r.lastQueryID++
	return r.lastQueryID
}

// sendProposal sends a result of encodeProposal. It requires a leader.
func (r *leaderRoute) sendProposal(frame []byte) {
	if !r.isLeader() {
		r.outbox.add(r.getUpstream(), frame)
		return
	}
	// encodeProposal has written a valid frame.
	data, deadlines, _ := r.decodeProposal(frameKind(frame[1]), frame[frameHeaderBytes:])
	_ = r.leader.receiveProposal(data, deadlines)
}

// sendQuery requires a leader.
func (r *leaderRoute) sendQuery(request queryRequest, usesDatagrams bool) {
	switch {
	case r.isLeader():
		r.leader.enqueueQuery(r.id, request)
	case usesDatagrams:
		r.outbox.sendDatagram(r.status.Leader, r.outbox.newQueryFrame(request))
	case request.kind.isRelayed():
		r.outbox.add(r.getUpstream(), r.outbox.newQueryFrame(request))
	default:
		r.outbox.add(r.status.Leader, r.outbox.newQueryFrame(request))
	}
}

// needsResend reports whether a request that was sent at sentAt may be lost. A
// request is only slow while the link or this member's applier has a backlog.
func (r *leaderRoute) needsResend(sentAt time.Duration) bool {
	if r.resendsAll || r.now-sentAt < resendInterval {
		return r.resendsAll
	}
	// A response takes a round trip to the leader, and one from there to a quorum.
	interval := resendInterval + 2*r.monitor.GetRoundTrip(r.status.Leader)
	return r.now-sentAt >= interval && !r.applier.HasBacklog() && len(r.leader.backlog) == 0 && r.links.getUnacknowledgedAge(r.getUpstream()) < interval/2
}

// isDiverting reports whether waiting requests would be served sooner elsewhere.
// Loss alone does not justify that, because some clients cannot retry.
func (r *leaderRoute) isDiverting() bool {
	return r.links.isCommitPathStalled && (r.serving.mode == routing.ModeRedirectCalls && r.serving.reason != routing.CauseLoss || r.serving.mode == routing.ModeRedirectAll)
}
