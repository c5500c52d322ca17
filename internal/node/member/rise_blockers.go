package member

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// maxVersionsInterval is the period of collectMaxVersions once every peer has answered.
const maxVersionsInterval = 5 * time.Second

// collectMaxVersions asks the peers for the highest cluster version that they allow, until
// it is version.MaxCluster. Raft's messages tell that only to the leader.
func (n *node) collectMaxVersions(ctx context.Context) error {
	for ctx.Err() == nil && n.machine.ClusterVersion() < version.MaxCluster {
		var peers []formation.Peer
		for _, member := range n.replica.GetRaftStatus().Configuration.Members {
			if member.ID != n.identity.ID {
				peers = append(peers, formation.Peer{Name: member.Name, PeerURLs: member.PeerURLs})
			}
		}
		answers, _ := n.querier.queryPeers(ctx, peers) // A peer without an answer is silent.
		maxVersions := map[uint64]version.Cluster{n.identity.ID: n.config.getMaxVersion()}
		for _, answer := range answers {
			maxVersions[answer.ID] = answer.MaxVersion
		}
		n.maxVersions.Store(&maxVersions)
		interval := maxVersionsInterval
		if len(answers) < len(peers) {
			interval = directoryCheckInterval
		}
		_ = wait.Sleep(ctx, interval)
	}
	return nil
}

// estimateRiseBlocker stands in for the leader's MemberStatus.RiseBlocker on another member.
func (n *node) estimateRiseBlocker(member MemberStatus) raft.RiseBlocker {
	maxVersions := n.maxVersions.Load()
	if maxVersions == nil {
		return ""
	}
	maxVersion, hasAnswered := (*maxVersions)[member.ID]
	switch {
	case member.Role == "learner" && (!member.Health.IsHeard || !hasAnswered):
		// The leader waits only briefly for it.
	case !member.Health.IsHeard:
		return raft.BlockerSilent
	case !member.Health.Report.IsPromoted && member.Role != "learner":
		return raft.BlockerNotPromoted
	case hasAnswered && maxVersion < version.MaxCluster:
		return raft.BlockerHeld
	}
	return ""
}
