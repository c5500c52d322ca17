package replica

// minTunnelLoss is the loss rate from which TCP is too slow for a catch-up.
const minTunnelLoss = 0.1

// NeedsCatchUpTunnel reports whether the link from peer is lossy.
func (r *Replica) NeedsCatchUpTunnel(peer uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.monitor.GetReceiveLoss(peer) >= minTunnelLoss
}
