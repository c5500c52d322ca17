package health

import "time"

// GetProbeTime returns the incarnation of peerID, and its monotonic clock, in its newest probe.
func (m *Monitor) GetProbeTime(peerID uint64) (incarnation uint64, sentAt time.Duration, hasProbe bool) {
	p := m.findLinkedPeer(peerID)
	if p == nil {
		return 0, 0, false
	}
	return p.incarnation, p.sentAt, p.hasProbe
}
