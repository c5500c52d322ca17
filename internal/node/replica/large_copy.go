package replica

import (
	"slices"

	"steadykv.example/steadykv/internal/consensus/health"
)

// largeCopyBytes is the size from which a copy into new memory takes milliseconds. A leader copies
// an entry once for each peer and twice for itself, which together can exceed the followers' silence timeout.
const largeCopyBytes = 4 << 20

// sendHeartbeatsAfterCopy keeps a leader audible within a Step that has just copied byteCount bytes.
func (o *outbox) sendHeartbeatsAfterCopy(byteCount int) {
	if byteCount < largeCopyBytes {
		return
	}
	o.hasLargeCopy = o.isLeader()
	for _, heartbeat := range o.core.ListExtraHeartbeats() {
		o.sendRaftMessage(&heartbeat)
	}
}

// On a busy machine a single copy can outlast that timeout too. So the proposer announces a large batch in its
// probes for largeBatchNotice before it sends it, and all members treat the leader as congested until it is applied.
const largeBatchNotice = 3 * TickInterval

func (b *batch) isLarge() bool { return b.commandBytes >= largeCopyBytes }

// awaitsNotice reports whether pending must not be sent yet.
func (p *proposals) awaitsNotice(pending *batch) bool {
	return pending.isLarge() && p.now-pending.createdAt < largeBatchNotice
}

func (p *proposals) hasLargeBatch() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.unsent, (*batch).isLarge) || slices.ContainsFunc(p.sent, (*batch).isLarge)
}

// expectsLargeCopy follows collectSignals.
func (s *serving) expectsLargeCopy() bool {
	hasProposal := func(member health.MemberStatus) bool { return member.IsReachable && member.Report.HasLargeProposal }
	return s.signals.Self.Report.HasLargeProposal || slices.ContainsFunc(s.signals.Peers, hasProposal)
}
