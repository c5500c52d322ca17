package health

import "time"

// ClockSample relates the monotonic clock of one incarnation of a peer to the local one.
type ClockSample struct {
	Incarnation uint64
	// SentAt is the peer's time in a probe, and ReceivedAt the local time of its arrival.
	SentAt, ReceivedAt time.Duration
	// AcceptsDeadlines is from the Report in that probe.
	AcceptsDeadlines bool
}

// ObserveRelayedClock records a sample that peerID has sent through a relay, which passes no probes.
func (m *Monitor) ObserveRelayedClock(peerID uint64, sample ClockSample) {
	if p := m.findLinkedPeer(peerID); p != nil {
		p.relayedClock = sample
	}
}

// GetClockSample returns the sample of the newest probe from peerID, or a relayed one that arrived later.
func (m *Monitor) GetClockSample(peerID uint64) (sample ClockSample, hasSample bool) {
	p := m.findLinkedPeer(peerID)
	if p != nil && p.relayedClock.ReceivedAt > p.heardAt {
		return p.relayedClock, true
	}
	if p == nil || !p.hasProbe {
		return ClockSample{}, false
	}
	return ClockSample{Incarnation: p.incarnation, SentAt: p.sentAt, ReceivedAt: p.heardAt, AcceptsDeadlines: p.row.report.AcceptsDeadlines}, true
}
