package replica

import (
	"steadykv/internal/health"
)

// updateHealth exchanges probes and hands off leadership when the verdict says so.
func (r *Replica) updateHealth() {
	r.monitor.Tick(r.now, health.Report{
		Term: r.status.Term, LeaderID: r.status.Leader, Revision: r.config.Machine.Store().Revision(),
		AppliedIndex: r.applier.absorbed.index, DurableIndex: r.status.DurableIndex, BufferFill: r.getBufferFill(),
		Mode: uint8(r.serving.mode), IsServing: r.serving.mode <= ModeDeflectCalls && !r.environment.IsStopping,
		IsPromoted: r.status.IsPromoted, HasCompleteHistory: r.environment.HasCompleteHistory,
		RequestsDrain: r.environment.RequestsDrain, IsDiskFull: r.environment.IsDiskFull, CatchUp: r.environment.CatchUp,
		IsCPUCongested: r.environment.IsCPUCongested,
	}, r.sendProbe)
	r.core.SetDegraded(!r.monitor.GetVerdict().IsHealthy() || r.environment.IsStopping)
	if r.environment.IsStopping {
		r.core.AnnounceStop()
	}
	leader, _ := r.monitor.GetPeer(r.now, r.status.Leader)
	r.core.SetLeaderCongested(leader.Report.IsCPUCongested || r.isLeader() && r.environment.IsCPUCongested)
	if !r.isLeader() || r.status.IsHandingOff {
		return
	}
	if handoff, ok := r.monitor.DecideHandoff(r.now, r.status.IsDiskBehindQuorum); ok {
		r.startHandoff(handoff.Successors, handoff.Reason.String())
	}
}

// HandOff passes leadership to successor, or to the healthiest peer if successor
// is 0. It reports whether a handoff is in progress.
func (r *Replica) HandOff(successor uint64, reason string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	successors := []uint64{successor}
	if successor == 0 {
		successors = r.monitor.RankSuccessors(r.now)
	}
	r.inbox.wake.notify()
	return r.isLeader() && len(successors) > 0 && (r.status.IsHandingOff || r.startHandoff(successors, reason))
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
	if !r.core.StartHandoff(r.now, successors) {
		return false
	}
	r.counters.Handoffs++
	r.lastHandoff = &HandoffRecord{Term: r.status.Term, Time: r.now, Reason: reason}
	r.logger.Warn("handing off leadership", "term", r.status.Term, "successor", FormatID(successors[0]), "reason", reason)
	return true
}
