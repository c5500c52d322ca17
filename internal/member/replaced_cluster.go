package member

import (
	"slices"
	"sync"
	"sync/atomic"

	"steadykv/internal/formation"
	"steadykv/internal/replica"
)

// replacedCluster is what a member of a restored cluster knows about the one that ran at its peer URLs before.
type replacedCluster struct {
	// candidateID is that cluster's ID, in the process that formed the restored one. Otherwise it is 0.
	candidateID uint64
	// id is 0 until the restored cluster has had a leader while no answer showed that one to serve.
	id        atomic.Uint64
	returnLog sync.Once
}

func (n *node) loadReplacedCluster() {
	id, err := n.storage.ReadReplacedCluster()
	if err != nil {
		n.logger.Warn("cannot read which cluster this one has replaced; this member exits if that serves again", "error", err)
		return
	}
	n.replaced.id.Store(id)
}

// recordReplacedCluster must follow a successful checkDirectoryWithPeers under a leader.
func (n *node) recordReplacedCluster() {
	id := n.replaced.candidateID
	if id == 0 || n.replaced.id.Swap(id) == id {
		return
	}
	if err := n.storage.WriteReplacedCluster(id); err != nil {
		n.logger.Warn("cannot record which cluster this one has replaced; after a restart this member exits if that serves again", "error", err)
		return
	}
	n.logger.Info("the restored cluster has replaced another", "replaced_cluster_id", replica.FormatID(id))
}

func (n *node) logReplacedClusterReturn(answers []formation.Identity) {
	id := n.replaced.id.Load()
	if slices.ContainsFunc(answers, func(answer formation.Identity) bool { return answer.IsServing && answer.ClusterID == id }) {
		n.replaced.returnLog.Do(func() {
			n.logger.Error("the cluster that a restore has replaced serves again, so its clients use other data; stop its members", "replaced_cluster_id", replica.FormatID(id))
		})
	}
}
