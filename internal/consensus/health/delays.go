package health

import (
	"slices"
	"time"
)

// Delays describes a member's links to the nearest quorum. A field is 0 with fewer than
// two links, because one link cannot tell which of its ends is at fault.
type Delays struct {
	// RoundTrip is as the peers report it, so that it is as old as BestRoundTrip.
	RoundTrip time.Duration
	// BaseRoundTrip is the lowest one that has lasted: the member's distance.
	BaseRoundTrip time.Duration
	// BestRoundTrip is the lowest MemberStatus.QuorumRoundTrip of another voter.
	BestRoundTrip time.Duration
	// UnacknowledgedAge concerns the messages from the member or to it, whichever are older.
	UnacknowledgedAge time.Duration
	// LeaderRoundTrip is the round trip to the leader that a quorum of followers measure, and
	// LeaderDistance what their other links or the leader's distance explain of it.
	LeaderRoundTrip, LeaderDistance time.Duration
	// CommitDistance is what the member's own writes need without any queue: the lowest round trips
	// to the leader and to the nearest quorum of reachable voters. It blames no member, so one link suffices.
	CommitDistance time.Duration
}

// getQuorumDelay returns the lower median of delays, which it sorts.
func getQuorumDelay(delays []time.Duration) time.Duration {
	if len(delays) < 2 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// MeasureDelays returns the local member's Delays, and updates each peer's QuorumRoundTrip.
func (m *Monitor) MeasureDelays(now time.Duration) (delays Delays) {
	var buffers [4][maxProbeLinks]time.Duration
	roundTrips, bases, ages := buffers[0][:0], buffers[1][:0], buffers[2][:0]
	for _, p := range m.peers {
		if !m.isWitness(now, p) {
			continue
		}
		peerRoundTrips := buffers[3][:0]
		for _, l := range p.row.links {
			if l.isUnresponsive {
				continue
			}
			if l.peerID == m.config.ID {
				roundTrips, bases = append(roundTrips, l.roundTrip), append(bases, p.roundTrip.distance.lowest)
				ages = append(ages, max(p.unacknowledgedAge, l.unacknowledgedAge))
			} else if other := m.findPeer(l.peerID); other == nil || other.IsLearner {
				continue
			}
			peerRoundTrips = append(peerRoundTrips, l.roundTrip)
		}
		p.quorumRoundTrip = getQuorumDelay(peerRoundTrips)
		if len(peerRoundTrips) >= 2 && (delays.BestRoundTrip == 0 || p.quorumRoundTrip < delays.BestRoundTrip) {
			delays.BestRoundTrip = p.quorumRoundTrip
		}
	}
	delays.RoundTrip, delays.BaseRoundTrip, delays.UnacknowledgedAge = getQuorumDelay(roundTrips), getQuorumDelay(bases), getQuorumDelay(ages)
	delays.CommitDistance = m.measureCommitDistance(now)
	m.measureLeaderDelays(now, &delays)
	return delays
}

func (m *Monitor) measureCommitDistance(now time.Duration) (distance time.Duration) {
	var buffer [maxProbeLinks]time.Duration
	distances := buffer[:0]
	if !m.isLearner {
		distances = append(distances, 0)
	}
	for _, p := range m.peers {
		if m.isWitness(now, p) {
			distances = append(distances, p.roundTrip.distance.lowest)
			if p.ID == m.row.report.LeaderID {
				distance = p.roundTrip.distance.lowest
			}
		}
	}
	if len(distances) <= m.voterCount/2 {
		return distance
	}
	slices.Sort(distances)
	return distance + distances[m.voterCount/2]
}

// measureLeaderDelays sets nothing on the leader, or without the probes of a quorum of followers.
func (m *Monitor) measureLeaderDelays(now time.Duration, delays *Delays) {
	leader := m.findPeer(m.row.report.LeaderID)
	if leader == nil || m.isLearner {
		return
	}
	var buffer [maxProbeLinks]time.Duration
	roundTrips := append(buffer[:0], m.measureRoundTrip(now, leader))
	distance := max(leader.roundTrip.distance.lowest, delays.RoundTrip)
	for _, p := range m.peers {
		l := p.row.findLink(leader.ID)
		if l != nil && m.isWitness(now, p) && p.getInactivity(now) < 3*m.config.ProbeInterval {
			roundTrips = append(roundTrips, l.roundTrip)
		}
	}
	if quorum := m.voterCount/2 + 1; len(roundTrips) >= quorum {
		own := roundTrips[0]
		slices.Sort(roundTrips)
		delays.LeaderRoundTrip, delays.LeaderDistance = min(own, roundTrips[len(roundTrips)-quorum]), distance
	}
}
