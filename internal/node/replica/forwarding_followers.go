package replica

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

const (
	// A follower is excluded if its measure exceeds that of a typical follower by these factors.
	// A delay that most share comes from the load or from the leader, and would grow if fewer members carried the entries.
	stallAgeFactor  = 3
	lateCountFactor = 1.5
	minLateCount    = 2
	// lateCountDecay applies at each tick. It halves in about 70 ms.
	lateCountDecay = 0.9
	// exclusionPeriod follows late copies, and stallExclusionPeriod the end of a stall or a verdict.
	exclusionPeriod      = 2 * time.Second
	stallExclusionPeriod = 200 * time.Millisecond
)

// plannedFollower is what a leader knows about the forwarding of another voter.
type plannedFollower struct {
	id uint64
	// sentIndex ends the entries that it was sent, by reference or not.
	sentIndex uint64
	// loadBytes estimates the entries and proposals that it has sent. It decays over egressDecayTicks.
	loadBytes int
	// lateCount counts the requests for late copies from and to it.
	lateCount float64
	// Before excludedUntil it forwards nothing. It still gets copies, so that no single interface carries all of its entries.
	excludedUntil time.Duration

	// These are as of the last tick. queueAge is the age of the oldest unacknowledged message, beyond two round trips.
	queueAge                                    time.Duration
	isHeard, isRelayed, isLossy, isCPUCongested bool
}

// followerSet has the other voters of a leader, and decides which of them may forward.
type followerSet struct {
	*stepState
	links *links

	members []plannedFollower
	// values is scratch space for getTypicalValue.
	values []float64
}

func (s *followerSet) find(id uint64) *plannedFollower {
	index := slices.IndexFunc(s.members, func(follower plannedFollower) bool { return follower.id == id })
	if index < 0 {
		return nil
	}
	return &s.members[index]
}

func (s *followerSet) mayForward(follower *plannedFollower) bool {
	return s.now >= follower.excludedUntil && follower.sentIndex >= s.status.CommitIndex && follower.isHeard && !follower.isRelayed
}

func (s *followerSet) count(isCounted func(*plannedFollower) bool) (count int) {
	for index := range s.members {
		if isCounted(&s.members[index]) {
			count++
		}
	}
	return count
}

// findLeastLoaded returns nil if no follower may forward.
func (s *followerSet) findLeastLoaded() (found *plannedFollower) {
	for index := range s.members {
		if follower := &s.members[index]; s.mayForward(follower) && (found == nil || follower.loadBytes < found.loadBytes) {
			found = follower
		}
	}
	return found
}

// getTypicalValue returns the highest value in the better half of the followers that may forward. Two of them share every bad link, so it is 0 then.
func (s *followerSet) getTypicalValue(getValue func(*plannedFollower) float64) float64 {
	s.values = s.values[:0]
	for index := range s.members {
		if follower := &s.members[index]; s.mayForward(follower) {
			s.values = append(s.values, getValue(follower))
		}
	}
	if len(s.values) <= 2 {
		return 0
	}
	slices.Sort(s.values)
	return s.values[len(s.values)/2-1]
}

// refresh follows the configuration, and measures the links.
func (s *followerSet) refresh() {
	configuration, monitor := s.status.Configuration, s.links.monitor
	s.members = slices.DeleteFunc(s.members, func(follower plannedFollower) bool { return !configuration.IsVoter(follower.id) })
	for _, member := range configuration.Members {
		if member.ID != s.id && !member.IsLearner && s.find(member.ID) == nil {
			s.members = append(s.members, plannedFollower{id: member.ID, sentIndex: s.status.LastIndex})
		}
	}
	for index := range s.members {
		follower := &s.members[index]
		hop := s.links.getNextHop(follower.id)
		peer, _ := monitor.GetPeer(s.now, follower.id)
		follower.queueAge = s.links.getUnacknowledgedAge(follower.id) - 2*monitor.GetRecentMinRoundTrip(hop)
		follower.isHeard, follower.isRelayed, follower.isCPUCongested = peer.IsHeard, hop != follower.id, peer.Report.IsCPUCongested
		follower.isLossy = peer.Verdict.Code == health.CodeSendLoss || peer.Verdict.Code == health.CodeReceiveLoss
		follower.lateCount *= lateCountDecay
		follower.loadBytes -= follower.loadBytes / egressDecayTicks
	}
}

// excludeFaulty runs at each tick while entries are delegated.
func (s *followerSet) excludeFaulty() {
	typicalAge := time.Duration(s.getTypicalValue(func(follower *plannedFollower) float64 { return float64(follower.queueAge) }))
	for index := range s.members {
		if follower := &s.members[index]; follower.isLossy || follower.queueAge > max(minStallAge, stallAgeFactor*typicalAge) {
			s.exclude(follower, stallExclusionPeriod)
		}
	}
}

// exclude leaves half of the followers as forwarders, unless the leader has only two.
func (s *followerSet) exclude(follower *plannedFollower, period time.Duration) {
	if s.mayForward(follower) {
		if len(s.members) > 2 && 2*(s.count(s.mayForward)-1) < len(s.members) {
			return
		}
		for index := range s.members {
			s.members[index].lateCount = 0
		}
	}
	follower.excludedUntil = max(follower.excludedUntil, s.now+period)
}

// recordLateCopy excludes forwarder or receiver if most late copies involve it. An exclusion of either explains the delay.
func (s *followerSet) recordLateCopy(forwarder, receiver *plannedFollower) {
	if !s.mayForward(forwarder) || !s.mayForward(receiver) {
		return
	}
	forwarder.lateCount++
	receiver.lateCount++
	suspect := forwarder
	if receiver.lateCount > forwarder.lateCount {
		suspect = receiver
	}
	typicalCount := s.getTypicalValue(func(follower *plannedFollower) float64 { return follower.lateCount })
	if suspect.lateCount > lateCountFactor*typicalCount+minLateCount {
		s.exclude(suspect, exclusionPeriod)
	}
}
