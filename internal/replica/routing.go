package replica

import (
	"steadykv/internal/health"
	"steadykv/internal/routing"
)

// DescribeCluster returns the input of routing.ComputeBudget as of the last Step.
func (r *Replica) DescribeCluster() routing.Cluster {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
