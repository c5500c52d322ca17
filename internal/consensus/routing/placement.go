package routing

import (
	"cmp"
	"slices"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// getPlacement returns the zero value for a member that s.Configuration lacks.
func (s *Signals) getPlacement(id uint64) raft.Placement {
	if member := s.Configuration.FindMember(id); member != nil {
		return member.Placement
	}
	return raft.Placement{}
}

func (s *Signals) isSameZone(id, otherID uint64) bool {
	zone := s.getPlacement(id).Zone
	return zone != "" && zone == s.getPlacement(otherID).Zone
}

// OrderSuccessors removes the cordoned members from ids, and moves those with a higher priority to the front.
//
// A fault of the leader may be one of its zone that the other members there have not detected yet. With
// leavesZone they therefore come last, along with the members that are further from a quorum than the nearest one.
func (s *Signals) OrderSuccessors(ids []uint64, leavesZone bool) []uint64 {
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return s.getPlacement(id).IsCordoned })
	countDrawbacks := func(id uint64) int {
		return s.countPeers(func(peer *health.MemberStatus) bool {
			return leavesZone && peer.ID == id && (s.isSameZone(id, s.Self.ID) || getExcess(peer.QuorumRoundTrip, s.Delays.BestRoundTrip, roundTripTolerance) > 0)
		})
	}
	slices.SortStableFunc(ids, func(a, b uint64) int {
		return cmp.Or(countDrawbacks(a)-countDrawbacks(b), cmp.Compare(s.getPlacement(b).LeaderPriority, s.getPlacement(a).LeaderPriority))
	})
	return ids
}

// hasNearerSuccessor reports whether a voter with at least this member's priority is nearer to a quorum.
func (s *Signals) hasNearerSuccessor() bool {
	ownPriority := s.getPlacement(s.Self.ID).LeaderPriority
	return s.countPeers(func(peer *health.MemberStatus) bool {
		placement := s.getPlacement(peer.ID)
		return !peer.IsLearner && !placement.IsCordoned && placement.LeaderPriority >= ownPriority &&
			getExcess(s.Delays.BaseRoundTrip, peer.QuorumRoundTrip, roundTripTolerance) > 0
	}) > 0
}

// hasEffectiveCordon reports whether the member drains for its cordon. A cordoned voter leaves the drain budget to faulty members.
func (s *Signals) hasEffectiveCordon() bool {
	if !s.getPlacement(s.Self.ID).IsCordoned {
		return false
	}
	voterCount, servingCount := 1, 0
	for i := range s.Peers {
		if peer := &s.Peers[i]; !peer.IsLearner {
			voterCount++
			if peer.IsReachable && peer.Report.IsPromoted && !peer.Report.RequestsDrain && !s.getPlacement(peer.ID).IsCordoned {
				servingCount++
			}
		}
	}
	return s.Self.IsLearner || 2*servingCount > voterCount
}
