package replica

import "steadykv.example/steadykv/internal/base/version"

// minTunnelLoss is the loss rate from which TCP is too slow for a catch-up.
const minTunnelLoss = 0.1

// NeedsCatchUpTunnel reports whether the link from peer is lossy, and all members understand package tunnel.
func (r *Replica) NeedsCatchUpTunnel(peer uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.peers.GetVersion() >= version.Cluster3 && r.monitor.GetReceiveLoss(peer) >= minTunnelLoss
}
