package member

import (
	"slices"
	"sync"
)

// maxPeerIncarnations bounds incarnationHistory.peers. The oldest is dropped.
const maxPeerIncarnations = 63

// incarnationHistory has the processes that this one has heard from, also those that have ended or were removed.
type incarnationHistory struct {
	own   uint64
	mutex sync.Mutex
	peers []uint64
}

func (h *incarnationHistory) recordPeer(incarnation uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if incarnation != 0 && !slices.Contains(h.peers, incarnation) {
		h.peers = slices.Insert(h.peers[:min(len(h.peers), maxPeerIncarnations-1)], 0, incarnation)
	}
}

// ListIncarnations returns the incarnations of this process and of its latest peers, or nil before it belongs to a cluster.
func (m *Member) ListIncarnations() []uint64 {
	n := m.node.Load()
	if n == nil {
		return nil
	}
	n.incarnations.mutex.Lock()
	defer n.incarnations.mutex.Unlock()
	return append([]uint64{n.incarnations.own}, n.incarnations.peers...)
}
