package health

import "time"

// GetRecentMinRoundTrip returns the lowest round trip to the peer id in the last one to two roundTripPeriods, or 0.
func (m *Monitor) GetRecentMinRoundTrip(id uint64) time.Duration {
	if p := m.findLinkedPeer(id); p != nil {
		return p.roundTrip.getRecentMinimum()
	}
	return 0
}

// GetRoundTrip returns the current round trip to the peer id, or 0.
func (m *Monitor) GetRoundTrip(id uint64) time.Duration {
	if p := m.findPeer(id); p != nil {
		return p.roundTrip.get()
	}
	return 0
}

// IsSilentFor reports whether the latest probe of the peer id says that it does not hear this member.
func (m *Monitor) IsSilentFor(id uint64) bool {
	p := m.findPeer(id)
	if p == nil {
		return false
	}
	l := p.row.findLink(m.config.ID)
	return l != nil && l.isSilent
}

// GetIncarnation returns the incarnation in the latest probe of the peer id, or 0.
func (m *Monitor) GetIncarnation(id uint64) uint64 {
	if p := m.findPeer(id); p != nil {
		return p.incarnation
	}
	return 0
}

// GetRelay returns a peer that has working links to this member and to
// destination, if the direct link is cut in either direction. Otherwise it returns 0.
func (m *Monitor) GetRelay(destination uint64) uint64 {
	// Peers notice a crash or a recovery a few probes apart.
	if p := m.findPeer(destination); p != nil && p.relayProbeCount >= confirmationProbes {
		return p.relayID
	}
	return 0
}

// updateRelay keeps target's relay while it works.
func (m *Monitor) updateRelay(now time.Duration, target *peer) {
	selected := uint64(0)
	if !m.isConnected(now, target) {
		for p := range m.listLinkedPeers() {
			reachesTarget := p.row.hears(target.ID) && (!m.isHeard(now, target) || target.row.hears(p.ID))
			if m.isConnected(now, p) && reachesTarget && !m.isRelayStalled(p, target) && (selected == 0 || p.ID == target.relayID) {
				selected = p.ID
			}
		}
	}
	if target.relayID = selected; selected == 0 {
		target.relayProbeCount = 0
	} else {
		target.relayProbeCount++
	}
}

// isRelayStalled reports whether sequenced messages to relay, or from there to
// target, stay unacknowledged beyond two round trips although probes pass. relay must hear target.
func (m *Monitor) isRelayStalled(relay, target *peer) bool {
	secondHop := relay.row.findLink(target.ID)
	return max(relay.unacknowledgedAge-2*relay.roundTrip.get(), secondHop.unacknowledgedAge-2*secondHop.roundTrip) >= m.getSilenceTimeout()
}

func (m *Monitor) isConnected(now time.Duration, p *peer) bool {
	return m.isHeard(now, p) && p.row.hears(m.config.ID)
}

func (r *row) hears(id uint64) bool {
	l := r.findLink(id)
	return l != nil && !l.isSilent
}
