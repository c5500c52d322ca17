package replica

import (
	"cmp"
	"fmt"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// maxLeaseOverdueTime is how long handoffs for a moving delay may keep a lease beyond its TTL. Each one restarts every TTL.
const maxLeaseOverdueTime = time.Minute

// updateHealth exchanges probes, and hands off leadership if the policy has decided so.
func (r *Replica) updateHealth() {
	previous := r.monitor.GetHealthStatus()
	r.monitor.Tick(r.now, r.buildReport(), r.serving.output.Slowness, r.outbox.sendProbe)
	r.logHealthStatusChange(previous)
	r.clocks.update()
	r.updateHandoffSignals()
	self := r.peers.FindMember(r.id)
	r.core.SetDegraded(!r.monitor.GetHealthStatus().IsHealthy() || r.environment.IsStopping)
	r.core.SetCordoned(self != nil && self.IsCordoned)
	r.core.SetQuorumSyncDuration(r.monitor.MeasureQuorumSyncDuration(r.now))
	if r.environment.IsStopping {
		r.core.AnnounceStop()
	}
	leader, _ := r.monitor.GetPeer(r.now, r.status.Leader)
	r.core.SetLeaderCongested(leader.Report.IsCPUCongested || r.isLeader() && r.environment.IsCPUCongested || r.serving.expectsLargeCopy())
	if handoff := r.serving.output.Handoff; len(handoff.Successors) > 0 {
		r.monitor.SetLastHandoff(handoff.Record)
		r.startHandoff(handoff.Successors, cmp.Or(handoff.Cause, handoff.Reason.String()))
	}
	r.updateTakeover()
	r.serving.operatorHandoff.recordSuccess(r.monitor, r.core)
}

// operatorHandoff is a handoff that an operator has started in term. The zero value means none.
type operatorHandoff struct{ term, successorID uint64 }

// recordSuccess records the operator's choice only once that successor leads, because probes cannot withdraw a record.
func (h *operatorHandoff) recordSuccess(monitor *health.Monitor, core *raft.Core) {
	if h.term == 0 {
		return
	}
	status, last := core.Status(), monitor.GetLastHandoff()
	if status.IsHandingOff || status.Leader == 0 {
		return
	}
	if status.Term == h.term+1 && status.Leader == h.successorID && last.Term <= h.term {
		monitor.SetLastHandoff(routing.RecordOperatorHandoff(last, h.term))
	}
	*h = operatorHandoff{}
}

// updateTakeover records a takeover only after its success, because the record would delay the leader's own handoff.
func (r *Replica) updateTakeover() {
	s := &r.serving
	if s.output.Takeover.Term != 0 {
		s.takeover = s.output.Takeover
		r.logger.Warn("taking over from a slow leader", "term", r.status.Term, "leader", FormatID(r.status.Leader), "round_trip", s.signals.Delays.LeaderRoundTrip)
		r.core.TakeOver(r.now)
	}
	if r.isLeader() && r.status.Term == s.takeover.Term+1 && r.monitor.GetLastHandoff().Term < s.takeover.Term {
		r.monitor.SetLastHandoff(s.takeover)
	}
}

func (r *Replica) logHealthStatusChange(previous health.HealthStatus) {
	switch healthStatus := r.monitor.GetHealthStatus(); {
	case healthStatus.Code == previous.Code:
	case healthStatus.IsHealthy():
		r.logger.Info("member is healthy again", "previous_verdict", previous.String(), "duration", previous.Duration)
	default:
		r.logger.Warn("member is degraded", "verdict", healthStatus.String())
	}
}

// updateHandoffSignals sets the signals that only the decision to hand off needs, for the next tick.
func (r *Replica) updateHandoffSignals() {
	signals, slowness := &r.serving.signals, r.serving.output.Slowness
	signals.Configuration = r.peers
	// The count may visit thousands of leases, so only a leader that may soon be slow takes it.
	signals.HasOverdueLease = r.isLeader() && slowness.Time > slowness.Threshold/4 && r.leases.expiryTracker.CountOverdue(r.leases.clock.Now()-maxLeaseOverdueTime) > 0
}

// CheckSuccessor returns the reason why the voter with id would decline the leadership, or nil.
func (r *Replica) CheckSuccessor(id uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	member := r.peers.FindMember(id)
	peer, isKnown := r.monitor.GetPeer(r.now, id)
	switch {
	case member == nil || !isKnown:
		return raft.ErrMemberNotFound
	case member.IsCordoned:
		return fmt.Errorf("member %q is cordoned", member.Name)
	case !peer.HealthStatus.IsHealthy():
		return fmt.Errorf("member %q is degraded: %v", member.Name, peer.HealthStatus)
	case !peer.Report.IsPromoted || !peer.Report.IsServing:
		return fmt.Errorf("member %q is catching up or stopping", member.Name)
	default:
		return nil
	}
}

// HandOff passes leadership to successor, which then keeps it whatever its priority and distance, or to the best peer if successor
// is 0. It reports whether a handoff is in progress.
func (r *Replica) HandOff(successor uint64, reason string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	successors := []uint64{successor}
	if successor == 0 {
		successors = r.serving.signals.OrderSuccessors(r.monitor.RankSuccessors(r.now, nil), false)
	}
	r.inbox.wake.notify()
	switch {
	case !r.isLeader() || len(successors) == 0:
		return false
	case r.status.IsHandingOff:
		return true
	case !r.startHandoff(successors, reason):
		return false
	case successor != 0:
		r.serving.operatorHandoff = operatorHandoff{term: r.status.Term, successorID: successor}
	}
	return true
}

// BeginStop ends this member's part in consensus. The caller keeps the Replica and the
// log writer running until raft.Status.IsStopped, and then calls Stop.
func (r *Replica) BeginStop() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.BeginStop()
	r.inbox.wake.notify()
}

func (r *Replica) startHandoff(successors []uint64, reason string) bool {
	successors = r.planner.preferForwarders(successors)
	if !r.core.StartHandoff(r.now, successors) {
		return false
	}
	r.counters.Handoffs++
	r.lastHandoff = &HandoffRecord{Term: r.status.Term, Time: r.now, Reason: reason}
	r.logger.Warn("handing off leadership", "term", r.status.Term, "successor", FormatID(successors[0]), "reason", reason)
	return true
}
