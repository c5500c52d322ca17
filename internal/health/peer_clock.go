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

// GetClockSample returns the sample of the newest probe from peerID, if there is one.
func (m *Monitor) GetClockSample(peerID uint64) (sample ClockSample, hasSample bool) {
	p := m.findLinkedPeer(peerID)
	if p == nil || !p.hasProbe {
		return ClockSample{}, false
	}
	return ClockSample{Incarnation: p.incarnation, SentAt: p.sentAt, ReceivedAt: p.heardAt, AcceptsDeadlines: p.row.report.AcceptsDeadlines}, true
}
