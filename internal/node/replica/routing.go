package replica

import (
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// serving holds the routing policy, its input and its last output.
type serving struct {
	policy  *routing.Policy
	signals routing.Signals
	output  routing.Output
	// mode and reason are those of the published decision.
	mode     routing.Mode
	reason   string
	lagMeter lagMeter
	trailing trailingMeter
	// leaderContactAt and quorumProbedAt are running times.
	leaderContactAt, quorumProbedAt time.Duration
	// pause and delay become those of the next routing.Signals.
	pause time.Duration
	delay atomic.Int64
	// takeover is the latest routing.Output.Takeover that was not zero.
	takeover        health.HandoffRecord
	operatorHandoff operatorHandoff
	// isDisabled is the argument of ResetRouting.
	isDisabled bool
}

type publishedDecision struct {
	decision routing.Decision
	changed  chan struct{}
}

// GetDecision returns the current decision and a channel that is closed when it changes.
func (r *Replica) GetDecision() (routing.Decision, <-chan struct{}) {
	current := r.published.decision.Load()
	return current.decision, current.changed
}

// IsConfirmingSlowness returns routing.Output.IsConfirming of the last tick. Only the caller of Step may use it.
func (r *Replica) IsConfirmingSlowness() bool { return r.serving.output.IsConfirming }

// ReportDelay reports that the caller of Step was woken delay after its timer was due.
func (r *Replica) ReportDelay(delay time.Duration) { r.serving.delay.Add(int64(delay)) }

// ResetRouting discards the effects of earlier faults, between the runs of a benchmark. With
// isDisabled the member then reacts to no slowness, which is the baseline in journal/routing-policy.md.
func (r *Replica) ResetRouting(isDisabled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.monitor.ClearConditions()
	r.serving.policy.Reset()
	r.serving.isDisabled = isDisabled
}

func (r *Replica) updateRouting() {
	r.collectSignals()
	r.leases.clock.IsOverloaded = r.isOverloaded()
	r.serving.output = r.serving.policy.Update(&r.serving.signals)
	if r.serving.isDisabled && r.serving.output.Decision.Mode < routing.ModeForward {
		r.serving.output = routing.Output{}
	}
	r.publishDecision(r.serving.output.Decision)
}

func (r *Replica) collectSignals() {
	s := &r.serving.signals
	s.Now, s.Pause, s.Delay, r.serving.pause = r.now, r.serving.pause, time.Duration(r.serving.delay.Swap(0)), 0
	s.Delays, s.CurrentHealthStatus, s.LastHandoff = r.monitor.MeasureDelays(r.now), r.monitor.GetCurrentHealthStatus(), r.monitor.GetLastHandoff()
	s.Self, s.Peers, s.Clients = r.monitor.GetSelf(), r.monitor.ListRoutingPeers(r.now, s.Peers), r.environment.Clients
	s.Self.Report = r.buildReport()

	quorum, reachableCount := r.peers.CountVoters()/2+1, 0
	if r.peers.IsVoter(r.id) {
		reachableCount++
	}
	recentCount := reachableCount
	for i := range s.Peers {
		if peer := &s.Peers[i]; peer.IsReachable && !peer.IsLearner {
			reachableCount++
			if peer.Inactivity < 2*TickInterval {
				recentCount++
			}
		}
	}
	if recentCount >= quorum {
		r.serving.quorumProbedAt = r.runningTime
	}
	s.HasQuorum, s.QuorumInactivity, s.LeaderInactivity = reachableCount >= quorum, r.runningTime-r.serving.quorumProbedAt, r.runningTime-r.serving.leaderContactAt
	if !s.HasQuorum {
		// An isolated leader keeps its term for long, but can serve no more than an isolated follower.
		s.LeaderInactivity = max(s.LeaderInactivity, r.core.MeasureQuorumInactivity(r.now))
	}
	r.serving.lagMeter.discardAbandonedSamples(&r.status, s.Peers)
	if r.status.Leader == 0 && r.serving.isQuorumUnresponsive() {
		r.serving.lagMeter.discardRecentSamples(r.serving.leaderContactAt)
	}
	s.Lag = r.serving.lagMeter.measureLag(r.runningTime, s.Self.Report.AppliedIndex, s.Peers, quorum)
	r.serving.trailing.update(r.runningTime, r.monitor.MeasureQuorumSyncDuration(r.now), r.monitor.MeasureQuorumPendingAge(r.now), s)
	r.steal.update(s.Now, s.Delay)
	r.serving.trailing.upstreamSteal.Store(int64(measureUpstreamSteal(s.Peers, r.status.FeedSource, r.status.Leader)))
	r.serving.trailing.tierSize.Store(int64(r.getTierSize()))
	s.LeaderUnacknowledgedAge = 0
	if r.status.Leader != 0 {
		s.LeaderUnacknowledgedAge = max(0, r.links.getUnacknowledgedAge(r.getUpstream())-2*r.monitor.GetRoundTrip(r.getUpstream()))
	}
	s.IsCommitPathStalled, s.IsImporting = r.links.isCommitPathStalled, r.importState.isActive
	s.IsRemoved, s.IsDiskBehindQuorum = r.status.IsRemoved, r.status.IsDiskBehindQuorum
	s.Successors = s.Successors[:0]
	if r.isLeader() && !r.status.IsHandingOff {
		s.Successors = r.monitor.RankSuccessors(r.now, s.Successors)
	}
}

func (r *Replica) buildReport() health.Report {
	environment := &r.environment
	return health.Report{
		Term: r.status.Term, LeaderID: r.status.Leader, Revision: r.config.Machine.Store().Revision(),
		AppliedIndex: r.applied.Index, DurableIndex: r.status.DurableIndex,
		BufferFill: min(float64(r.status.UnsyncedBytes)/float64(r.config.Raft.MaxUnsyncedBytes), 1),
		Mode:       uint8(r.serving.mode), IsServing: r.serving.mode <= routing.ModeRedirectCalls && !environment.IsStopping,
		IsPromoted: r.status.IsPromoted && !r.status.MayHaveAbandonedEntries, HasCompleteHistory: environment.HasCompleteHistory,
		RequestsDrain: r.serving.output.RequestsDrain, HistoryGap: environment.historyGap, AcceptsDeadlines: true,
		IsDiskFull: environment.IsDiskFull, CatchUp: environment.CatchUp, IsCPUCongested: environment.IsCPUCongested,
		ClaimsMaintenance: environment.ClaimsMaintenance, HasLargeProposal: r.proposals.hasLargeBatch(), StandbyID: r.serving.output.StandbyID,
		StealDelay: r.getStealDelay().Truncate(time.Millisecond),
		Clients: health.ClientReport{
			IsKnown:         true,
			ConnectionCount: environment.Clients.ConnectionCount, StreamCount: environment.Clients.WatchStreamCount,
			SlowShare: environment.Clients.SlowShare, RoundTrip: environment.Clients.RoundTrip,
		},
	}
}

func (r *Replica) publishDecision(decision routing.Decision) {
	s, previous := &r.serving, r.published.decision.Load().decision
	if decision == previous {
		return
	}
	s.mode, s.reason = decision.Mode, decision.Cause
	if decision.Mode != previous.Mode || decision.IsDrained != previous.IsDrained {
		r.logger.Info("serving mode changed", "mode", decision.Mode.String(), "drained", decision.IsDrained, "reason", decision.Cause,
			"lag", s.signals.Lag, "slow_time", s.output.Slowness.Time)
	}
	close(r.published.decision.Swap(&publishedDecision{decision, make(chan struct{})}).changed)
}

func (s *serving) isQuorumUnresponsive() bool {
	return s.signals.QuorumInactivity > routing.MaxQuorumInactivity
}
