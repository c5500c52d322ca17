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

// IsUnresponsiveFor reports whether the latest probe of the peer id says that it does not hear this member.
func (m *Monitor) IsUnresponsiveFor(id uint64) bool { return m.IsLinkCut(id, m.config.ID) }

// IsLinkCut reports whether the latest probe of the member id, which may be this one, says that it does not hear otherID.
func (m *Monitor) IsLinkCut(id, otherID uint64) bool {
	if id == m.config.ID {
		return !m.row.hears(otherID)
	}
	p := m.findPeer(id)
	if p == nil {
		return false
	}
	l := p.row.findLink(otherID)
	return l != nil && l.isUnresponsive
}

// HasRoute reports whether this member has working links to destination, or to a peer that can relay to it.
func (m *Monitor) HasRoute(now time.Duration, destination uint64) bool {
	p := m.findPeer(destination)
	return p != nil && (p.relayID != 0 || m.isConnected(now, p))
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
	if p := m.findPeer(destination); p != nil && p.relayProbeCount >= confirmationProbes+int(3*p.probeGap/m.config.ProbeInterval) {
		return p.relayID
	}
	return 0
}

// updateRelay keeps target's relay while it works. A fed learner selects the relay for both directions, and is none itself.
func (m *Monitor) updateRelay(now time.Duration, target *peer) {
	selected := uint64(0)
	if !target.IsFed && !m.isConnected(now, target) {
		// Only the fastest route sets the budget, so a slow relay is dropped if a faster one exists.
		minRoundTrip := time.Hour
		for p := range m.listLinkedPeers() {
			if m.canRelay(now, p, target) {
				minRoundTrip = min(minRoundTrip, max(p.roundTrip.get(), p.row.findLink(target.ID).roundTrip))
			}
		}
		for p := range m.listLinkedPeers() {
			if m.canRelay(now, p, target) && !m.isRelayStalled(p, target, minRoundTrip) && (selected == 0 || p.ID == target.relayID) {
				selected = p.ID
			}
		}
	}
	target.relayID = selected
	if selected == 0 {
		target.relayProbeCount = 0
	} else {
		target.relayProbeCount++
	}
}

// isRelayStalled reports whether sequenced messages to relay, or from there to
// target, stay unacknowledged beyond two round trips although probes pass. relay must hear target.
func (m *Monitor) isRelayStalled(relay, target *peer, roundTrip time.Duration) bool {
	return max(relay.unacknowledgedAge, relay.row.findLink(target.ID).unacknowledgedAge)-2*roundTrip >= m.getInactivityTimeout()
}

func (m *Monitor) canRelay(now time.Duration, relay, target *peer) bool {
	return !relay.IsFed && m.isConnected(now, relay) && relay.row.hears(target.ID) && (!m.isReachable(now, target) || target.row.hears(relay.ID))
}

func (m *Monitor) isConnected(now time.Duration, p *peer) bool {
	return m.isReachable(now, p) && p.row.hears(m.config.ID)
}

func (r *row) hears(id uint64) bool {
	l := r.findLink(id)
	return l != nil && !l.isUnresponsive
}
