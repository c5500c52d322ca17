package member

import (
	"maps"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
)

// network is the replica's view of the transport.
type network struct {
	*transport.Transport
	// peerURLs has every member of any configuration that this process has seen,
	// until its removal is applied. A new member replays configurations that lack
	// its leader, and a removal can be overwritten before it commits.
	peerURLs map[uint64][]string
	mutex    sync.Mutex
	history  peerURLHistory
}

func (n *network) GetUnacknowledgedAge(peer uint64) time.Duration {
	return n.GetLinkStats(peer).OldestUnacknowledged
}

func (n *network) SetConfiguration(configuration *raft.Configuration) {
	n.history.addMembers(configuration)
	if configuration.CountVoters() > 1 {
		// A deferred learner can now hear of commits from another leader, so its response proves nothing.
		n.SetDeferred(nil)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, member := range configuration.Members {
		n.peerURLs[member.ID] = member.PeerURLs
	}
	n.SetPeers(maps.Clone(n.peerURLs))
}

// removePeers ends the sessions of members whose removal is committed.
func (n *network) removePeers(ids []uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, id := range ids {
		delete(n.peerURLs, id)
	}
	n.SetPeers(maps.Clone(n.peerURLs))
	n.SetRemoved(ids)
}

// peerHandler is the transport's view of the replica.
type peerHandler struct{ node *node }

func (h peerHandler) HandleMessage(from uint64, message *pool.Buffer) {
	if h.node.tunnels.HandleMessage(from, message.Data) {
		message.Release()
		return
	}
	if h.node.replica.QueueMessage(from, message) {
		h.node.stepper.markNeeded()
	}
}

func (h peerHandler) FinishDelivery() { h.node.stepper.runIfNeeded() }

func (h peerHandler) HandleReset(peer uint64) { h.node.replica.HandleReset(peer) }

func (h peerHandler) HandleRejection(peer uint64, reason transport.Rejection) {
	if reason == transport.RejectionRemoved {
		h.node.cancel(ErrRemoved)
		return
	}
	if reason == transport.RejectionCluster {
		wait.Notify(h.node.guard.mismatchedPeerFound)
	}
	h.node.logger.Warn("a peer refused the connection", "peer", replica.FormatID(peer), "reason", reason.Error())
}
