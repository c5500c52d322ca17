package hedging

import "time"

// A member redirects calls for half a second after each short lag, and all its clients learn that at once. If each then failed two probes, they would
// all move their streams and dial. But such a member measures its own state, and ends the streams itself if it must. So in a large fleet:
//
//   - It is probed only as often as an idle connection is pinged, while another member is not suspect.
//   - One probe that it serves outweighs one redirect.

// RecordRedirect is SuspectMember for a member that has redirected a call or a stream.
func (p *Policy) RecordRedirect(m *Member, now time.Time) { p.suspectMemberFor(m, true, now) }

func (p *Policy) suspectMemberFor(m *Member, isRedirect bool, now time.Time) {
	wasSuspect := m.IsSuspect()
	m.hasOnlyRedirected = isRedirect && (m.hasOnlyRedirected || !wasSuspect)
	p.setPenalty(m, max(m.penalty, suspectPenalty), now)
	if wasSuspect && isRedirect {
		return
	}
	// The reason for a late probe may have ended.
	for _, other := range p.members {
		if probeTime := other.probeTime; other.IsSuspect() && other.isProbePaced {
			p.scheduleProbe(other, now)
			if probeTime.Before(other.probeTime) {
				other.probeTime = probeTime
			}
		}
	}
}

func (m *Member) isPacedAfterRedirect(quietInterval time.Duration) bool {
	return m.hasOnlyRedirected && quietInterval > probeInterval
}
