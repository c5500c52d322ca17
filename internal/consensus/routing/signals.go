package routing

import (
	"cmp"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// Signals is what a member knows at one tick. The policy does not retain it.
type Signals struct {
	Now time.Duration
	// Pause is the longest time for which the process did not run since the last tick, and
	// Delay the total delay of its timers.
	Pause, Delay time.Duration
	// PauseHasLargeCopy means that this leader copied a large request during Pause, unless that is 0.
	PauseHasLargeCopy bool
	// Configuration has the placement of each member. It may be nil.
	Configuration *raft.Configuration
	// Self is the member's own status as of its last probe.
	Self   health.MemberStatus
	Peers  []health.MemberStatus
	Delays health.Delays
	// CurrentHealthStatus has only the conditions that were measured in the last tick.
	CurrentHealthStatus health.HealthStatus
	Clients             Clients
	// CommittedBytes is the cumulative size of the entries that the member saw committed.
	CommittedBytes uint64
	// IsSendingLargeWrite means that this leader's links are delivering a large request, which causes a queue at any load.
	IsSendingLargeWrite bool

	// Lag is the time since most peers applied an entry that the member has not.
	Lag time.Duration
	// QuorumInactivity and LeaderInactivity are the times since a quorum's probes were on schedule
	// and since the leader was heard, without pauses of the process.
	QuorumInactivity, LeaderInactivity time.Duration
	// LeaderUnacknowledgedAge is the age of the oldest message that the leader has not acknowledged, less two round trips.
	LeaderUnacknowledgedAge time.Duration
	// HasQuorum means that the voters that are not unresponsive are a quorum.
	HasQuorum bool
	// IsCommitPathStalled means that there is no leader, or that the link to it or its links
	// to a quorum acknowledge nothing.
	IsCommitPathStalled                        bool
	IsImporting, IsRemoved, IsDiskBehindQuorum bool

	// Successors lists the voters that could take over, best first. It is empty unless
	// the member leads and is not handing off.
	Successors  []uint64
	LastHandoff health.HandoffRecord
	// HasOverdueLease means that changes of the leader have long kept a lease from expiring.
	HasOverdueLease bool
}

func (s *Signals) isLeader() bool { return s.Self.Report.LeaderID == s.Self.ID }

// countPeers returns the number of peers that are heard and that isCounted accepts.
func (s *Signals) countPeers(isCounted func(*health.MemberStatus) bool) (count int) {
	for i := range s.Peers {
		if s.Peers[i].IsReachable && isCounted(&s.Peers[i]) {
			count++
		}
	}
	return count
}

// minToleratedSteal is above the health.Report.StealDelay of a busy machine.
const minToleratedSteal = 100 * time.Millisecond

// getStealTolerance returns the lag or silence that is no symptom, because CPU steal would delay a call as much on every other voter.
func (s *Signals) getStealTolerance() time.Duration {
	var lowest time.Duration
	for i := range s.Peers {
		if peer := &s.Peers[i]; peer.IsReachable && !peer.IsLearner {
			if peer.Report.StealDelay < minToleratedSteal {
				return 0
			}
			lowest = min(cmp.Or(lowest, peer.Report.StealDelay), peer.Report.StealDelay)
		}
	}
	return lowest / 2
}

// isFasterVoter reports whether peer is a voter whose round trip to a quorum is clearly below this member's.
func (s *Signals) isFasterVoter(peer *health.MemberStatus) bool {
	return !peer.IsLearner && getExcess(s.Delays.RoundTrip, peer.QuorumRoundTrip, roundTripTolerance) > 0
}

// dependsOnStalledLink reports whether the voters with recent probes are no quorum without this member, which has acknowledged none of
// successor's messages since its health status began. That successor may commit nothing, and would then confirm no read either.
// If the silent voters can help it, raft steps down.
func (s *Signals) dependsOnStalledLink(successor *health.MemberStatus) bool {
	voterCount := 1
	for i := range s.Peers {
		if !s.Peers[i].IsLearner {
			voterCount++
		}
	}
	return successor.InboundBacklogAge > s.Self.HealthStatus.Duration+backlogTolerance &&
		s.countPeers(func(peer *health.MemberStatus) bool { return !peer.IsLearner && peer.Inactivity <= MaxQuorumInactivity }) <= voterCount/2
}

// GetWindowGrowthTime returns the backlog that growing congestion windows would cause on any member's links.
func (s *Signals) GetWindowGrowthTime() time.Duration {
	return windowGrowthRoundTrips * s.Delays.BestRoundTrip
}
