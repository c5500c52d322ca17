package health

import "time"

// sparseProbeIntervals is the number of probe intervals between the probes of a sparse link, which is one of a fed learner.
// A voter reports such a link only to its other end, so that the probes among voters do not grow with the learners.
const sparseProbeIntervals = 10

func (p *peer) isSparse() bool { return p.probeGap != 0 }

// getProbeGap returns the time by which the probes of peer are further apart than Config.ProbeInterval.
func (m *Monitor) getProbeGap(peer Member) time.Duration {
	if m.isFed || peer.IsFed {
		return (sparseProbeIntervals - 1) * m.config.ProbeInterval
	}
	return 0
}

// isRenumbered reports whether p has lost its skippedProbeCount for this member, by replaying a configuration without it.
// So many lost probes would have been silence.
func (p *peer) isRenumbered(sequence uint64) bool {
	return p.isSparse() && sequence > p.received.newest+inactivityProbes
}

// isReportedToAll reports whether every probe has the link to p.
func (m *Monitor) isReportedToAll(p *peer) bool { return m.isFed || !p.IsFed }

// skipProbe reports whether p gets no probe in this round. The IDs spread the probes over the rounds.
func (m *Monitor) skipProbe(p *peer) bool {
	isSkipped := p.isSparse() && (m.sequence+p.ID)%sparseProbeIntervals != 0
	if isSkipped {
		p.skippedProbeCount++
	}
	return isSkipped
}

// appendOwnProbeBody appends a body for p alone. It has p's link, and numbers the probes to p without gaps, which would count as loss.
func (m *Monitor) appendOwnProbeBody(data []byte, shared probe, p *peer) []byte {
	shared.sequence -= p.skippedProbeCount
	if !m.isReportedToAll(p) {
		m.ownLinks = append(m.ownLinks[:0], shared.row.links[:min(len(shared.row.links), maxProbeLinks-1)]...)
		m.ownLinks = append(m.ownLinks, m.measureLink(shared.sentAt, p))
		shared.row.links = m.ownLinks
	}
	return appendProbeBody(data, &shared)
}

// listOwnLinks returns all links of the local member.
func (m *Monitor) listOwnLinks(now time.Duration) []link {
	links := append([]link(nil), m.row.links...)
	for _, p := range m.peers {
		if !m.isReportedToAll(p) {
			links = append(links, m.measureLink(now, p))
		}
	}
	return links
}
