package replica

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// While entries are delegated, no interface may have room to repeat them. So a follower with bad links, or
// one that lags, is excluded: it neither forwards nor gets copies. The leader sends it the entries, within a
// window that yields to the other followers, for as long as those make a quorum.

const (
	// A follower is excluded if its measure exceeds that of the median follower by these factors.
	// A delay that most share comes from the load or from the leader, and would grow if fewer members carried the entries.
	stallAgeFactor  = 3
	lateCountFactor = 1.5
	minLateCount    = 2
	// lateCountDecay applies at each tick. It halves in about 70 ms.
	lateCountDecay = 0.9
	// exclusionPeriod follows late copies, and stallExclusionPeriod the end of a stall or a verdict.
	exclusionPeriod      = 2 * time.Second
	stallExclusionPeriod = 200 * time.Millisecond

	// A window is at least minWindowBytes, and what the log grows in minWindowDuration.
	minWindowBytes    = 64 << 10
	minWindowDuration = 4 * time.Millisecond
	// maxWindowAge, plus two round trips, is the age of an unacknowledged message from which a window shrinks.
	maxWindowAge = 50 * time.Millisecond
)

// plannedFollower is what a leader knows about the forwarding of another voter.
type plannedFollower struct {
	id uint64
	// sentIndex ends the entries that it was sent, by reference or not.
	sentIndex uint64
	// loadBytes estimates the entries and proposals that it has sent. It decays over egressDecayTicks.
	loadBytes int
	// lateCount counts the late copies from and to it.
	lateCount     float64
	excludedUntil time.Duration
	// windowBytes bounds the leader's queue to it, for late copies and during an exclusion.
	windowBytes int

	// These are as of the last tick. queueAge is the age of the oldest unacknowledged message, beyond two round trips.
	queueAge                                    time.Duration
	isHeard, isRelayed, isLossy, isCPUCongested bool
}

// followerSet has the other voters of a leader.
type followerSet struct {
	*stepState
	links  *links
	outbox *outbox

	members []plannedFollower
	// values is scratch space for getMedian.
	values []float64
}

func (s *followerSet) find(id uint64) *plannedFollower {
	index := slices.IndexFunc(s.members, func(follower plannedFollower) bool { return follower.id == id })
	if index < 0 {
		return nil
	}
	return &s.members[index]
}

// isIncluded reports whether follower gets copies.
func (s *followerSet) isIncluded(follower *plannedFollower) bool {
	return s.now >= follower.excludedUntil && follower.sentIndex >= s.status.CommitIndex
}

func (s *followerSet) mayForward(follower *plannedFollower) bool {
	return s.isIncluded(follower) && follower.isHeard && !follower.isRelayed
}

func (s *followerSet) count(isCounted func(*plannedFollower) bool) (count int) {
	for index := range s.members {
		if isCounted(&s.members[index]) {
			count++
		}
	}
	return count
}

// hasRunningExcluded reports whether the leader sends some follower the entries itself.
func (s *followerSet) hasRunningExcluded() bool {
	return s.count(func(follower *plannedFollower) bool { return follower.isHeard && !s.isIncluded(follower) }) > 0
}

// hasIncludedQuorum reports whether commits need no excluded follower.
func (s *followerSet) hasIncludedQuorum() bool {
	return 2*(1+s.count(s.mayForward)) > 1+len(s.members)
}

// getMedian returns the lower median among the included followers, or 0.
func (s *followerSet) getMedian(getValue func(*plannedFollower) float64) float64 {
	s.values = s.values[:0]
	for index := range s.members {
		if follower := &s.members[index]; s.isIncluded(follower) {
			s.values = append(s.values, getValue(follower))
		}
	}
	if len(s.values) == 0 {
		return 0
	}
	slices.Sort(s.values)
	return s.values[(len(s.values)-1)/2]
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
	medianAge := time.Duration(s.getMedian(func(follower *plannedFollower) float64 { return float64(follower.queueAge) }))
	for index := range s.members {
		if follower := &s.members[index]; follower.isLossy || follower.queueAge > max(minStallAge, stallAgeFactor*medianAge) {
			s.exclude(follower, stallExclusionPeriod)
		}
	}
}

// exclude leaves at least half of the followers included.
func (s *followerSet) exclude(follower *plannedFollower, period time.Duration) {
	if s.isIncluded(follower) {
		if 2*(s.count(s.isIncluded)-1) < len(s.members) {
			return
		}
		for index := range s.members {
			s.members[index].lateCount = 0
		}
	}
	follower.excludedUntil = max(follower.excludedUntil, s.now+period)
}

// recordLateCopy excludes forwarder or receiver if most late copies involve it, unless the leader already serves an excluded follower.
func (s *followerSet) recordLateCopy(forwarder, receiver *plannedFollower) {
	if !s.isIncluded(forwarder) || !s.isIncluded(receiver) || s.hasRunningExcluded() {
		return
	}
	forwarder.lateCount++
	receiver.lateCount++
	suspect := forwarder
	if receiver.lateCount > forwarder.lateCount {
		suspect = receiver
	}
	medianCount := s.getMedian(func(follower *plannedFollower) float64 { return follower.lateCount })
	if suspect.lateCount > lateCountFactor*medianCount+minLateCount {
		s.exclude(suspect, exclusionPeriod)
	}
}

// adjustWindows runs at each tick while entries are delegated. hasQueue refers to the links to the included followers.
func (s *followerSet) adjustWindows(hasQueue bool, logBytesPerSecond int) {
	minBytes := max(minWindowBytes, logBytesPerSecond/int(time.Second/minWindowDuration))
	for index := range s.members {
		follower := &s.members[index]
		switch {
		case hasQueue || follower.queueAge > maxWindowAge || s.isIncluded(follower):
			follower.windowBytes /= 2
		case s.getFreeWindowBytes(follower) < follower.windowBytes/2:
			follower.windowBytes += follower.windowBytes / 4
		}
		follower.windowBytes = min(max(follower.windowBytes, minBytes), s.config.Raft.MaxInflightBytes)
	}
}

func (s *followerSet) getFreeWindowBytes(follower *plannedFollower) int {
	hop := s.links.getNextHop(follower.id)
	return follower.windowBytes - s.config.Network.GetUnacknowledgedBytes(hop) - s.outbox.countQueuedBytes(hop)
}
