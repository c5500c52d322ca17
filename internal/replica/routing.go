package replica

import (
	"time"

	"steadykv/internal/health"
	"steadykv/internal/routing"
)

// DescribeCluster returns the input of routing.ComputeBudget as of the last Step.
func (r *Replica) DescribeCluster() routing.Cluster {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.describeCluster()
}

func (r *Replica) describeCluster() routing.Cluster {
	s := &r.serving
	cluster := routing.Cluster{
		ID: r.id,
		HasSymptom: s.mode == ModeRedirect || r.runningTime < s.lagModeUntil[ModeDeflectCalls] ||
			r.links.isCommitPathStalled || r.monitor.HasLinkFaultSince(r.now-recoveryDelay),
		IsFurthestBehind: s.lag >= deflectCallsLag,
		HasNoState:       r.importState.isActive || r.status.IsRemoved,
	}
	silentVoterCount := 0
	for _, member := range r.peers.Members {
		if peer, ok := r.monitor.GetPeer(r.now, member.ID); ok {
			isAbsent := !peer.IsHeard || !peer.Report.IsPromoted
			cluster.Peers = append(cluster.Peers, routing.Peer{
				ID: peer.ID, IsAbsent: isAbsent, IsServing: peer.Report.IsServing,
				HasLinkFault: peer.Verdict.HasLinkFault(), RequestsDrain: peer.Report.RequestsDrain, RedirectsCalls: Mode(peer.Report.Mode) != ModeServe,
			})
			if !isAbsent && peer.Report.AppliedIndex <= r.applier.absorbed.index {
				cluster.IsFurthestBehind = false
			}
			if !peer.IsHeard && !peer.IsLearner {
				silentVoterCount++
			}
		}
	}
	cluster.IsCutOff = s.mode == ModeForward || 2*silentVoterCount >= r.peers.CountVoters() || r.monitor.GetVerdict().Has(health.CodeSendBlocked)
	return cluster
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

func (r *Replica) updateDecision() {
	s, cluster, clients := &r.serving, r.describeCluster(), r.environment.Clients
	if s.mode != ModeRedirect {
		s.availableAt = r.now
	}
	budget := routing.ComputeBudget(cluster, routing.Load{
		ConnectionCount: clients.ConnectionCount, IsCPUCongested: r.environment.IsCPUCongested, UnavailableDuration: r.now - s.availableAt,
		IsSurging: s.surges.Update(time.Unix(0, int64(r.now)), clients.Arrivals, cluster.HasSymptom),
	})
	decision := routing.Decision{Mode: s.mode, Cause: s.reason, MayRedirect: budget.MayRedirect, HasNoState: cluster.HasNoState, MustPaceArrivals: budget.MustPaceArrivals}
	if budget.MayMoveStreams {
		decision.MoveRate = budget.MoveRate
	}
	r.publishDecision(decision)
}

func (r *Replica) publishDecision(decision routing.Decision) {
	if r.published.decision.Load().decision != decision {
		close(r.published.decision.Swap(&publishedDecision{decision, make(chan struct{})}).changed)
	}
}
