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
		responses, _ := n.querier.queryPeers(ctx, peers) // A peer without a response is unresponsive.
		maxVersions := map[uint64]version.Cluster{n.identity.ID: n.config.getMaxVersion()}
		for _, response := range responses {
			maxVersions[response.ID] = response.MaxVersion
		}
		n.maxVersions.Store(&maxVersions)
		interval := maxVersionsInterval
		if len(responses) < len(peers) {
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
	maxVersion, hasResponded := (*maxVersions)[member.ID]
	switch {
	case member.Role == "learner" && (!member.Health.IsReachable || !hasResponded):
		// The leader waits only briefly for it.
	case !member.Health.IsReachable:
		return raft.BlockerUnresponsive
	case !member.Health.Report.IsPromoted && member.Role != "learner":
		return raft.BlockerNotPromoted
	case hasResponded && maxVersion < version.MaxCluster:
		return raft.BlockerHeld
	}
	return ""
}
