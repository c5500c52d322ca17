package replica

// updateHealth exchanges probes, and hands off leadership if the policy has decided so.
func (r *Replica) updateHealth() {
	r.monitor.Tick(r.now, r.buildReport(), r.serving.output.Slowness, r.outbox.sendProbe)
	r.clocks.update()
	r.core.SetDegraded(!r.monitor.GetVerdict().IsHealthy() || r.environment.IsStopping)
	r.core.SetQuorumSyncDuration(r.monitor.MeasureQuorumSyncDuration(r.now))
	if r.environment.IsStopping {
		r.core.AnnounceStop()
	}
	leader, _ := r.monitor.GetPeer(r.now, r.status.Leader)
	r.core.SetLeaderCongested(leader.Report.IsCPUCongested || r.isLeader() && r.environment.IsCPUCongested)
	if handoff := r.serving.output.Handoff; len(handoff.Successors) > 0 {
		r.monitor.SetLastHandoff(handoff.Record)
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
		successors = r.monitor.RankSuccessors(r.now, nil)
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
