package replica

import (
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

// A delay that several forwarders share comes from the load, and would grow if fewer of them carried the entries.
// So a follower is excluded only if it is an outlier, and a second one only for a health status, a long stall or a stuck copy.
const (
	// An outlier's measure exceeds the others' by outlierFactor, and one of these minimums.
	outlierFactor     = 4
	minLateCount      = 2
	minSecondStallAge = 150 * time.Millisecond
	// lateCountDecay applies at each tick. It halves in about 70 ms.
	lateCountDecay = 0.9
	// minDeliveryProgress exceeds the difference between the clocks of a Step and of the network.
	minDeliveryProgress = time.Millisecond
	// exclusionPeriod follows late copies, or the end of a stall or a health status. The follower catches up meanwhile.
	exclusionPeriod = 500 * time.Millisecond
	// secondExclusionPeriod is longer, because each probe of that forwarder blocks the commits for stuckBlockedDuration.
	secondExclusionPeriod = 5 * time.Second
)

// linkFaultCodes are the health statuses that load does not cause.
var linkFaultCodes = []health.Code{health.CodeIsolated, health.CodeSendBlocked, health.CodeSendLoss, health.CodeReceiveLoss}

// plannedFollower is what a leader knows about the forwarding of another voter.
type plannedFollower struct {
	id uint64
	// sentIndex ends the entries that it was sent, by reference or not.
	sentIndex uint64
	// loadBytes estimates the entries and proposals that it has sent. It decays over egressDecayTicks.
	loadBytes int
	// lateCount counts the requests for its copies of uncommitted entries.
	lateCount float64
	// Before excludedUntil it forwards nothing. It still gets copies, so that no single interface carries all of its entries.
	excludedUntil time.Duration
	// windowBytes bounds its entries in transit while it may not forward.
	windowBytes int

	// These are as of the last tick. queueAge is the age of the oldest unacknowledged message, beyond two round trips.
	// isDelivering says that the link has acknowledged some of that message since the tick before.
	oldestSentAt, queueAge                                             time.Duration
	isReachable, isRelayed, hasLinkFault, isCPUCongested, isDelivering bool
	// hasDiskFault does not keep it from forwarding, but commits need another follower in its stead.
	hasDiskFault bool
}

// followerSet has the other voters of a leader, and decides which of them may forward.
type followerSet struct {
	*stepState
	links *links

	members []plannedFollower
	// values is scratch space for isOutlier.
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
	return s.now >= follower.excludedUntil && follower.sentIndex >= s.status.CommitIndex && follower.isReachable && !follower.isRelayed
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

// mayOthersForward reports whether every follower but this one may forward.
func (s *followerSet) mayOthersForward(follower *plannedFollower) bool {
	return s.count(func(other *plannedFollower) bool { return other != follower && !s.mayForward(other) }) == 0
}

// isOutlier compares follower with the median of the other forwarders.
func (s *followerSet) isOutlier(follower *plannedFollower, getValue func(*plannedFollower) float64) bool {
	s.values = s.values[:0]
	for index := range s.members {
		if other := &s.members[index]; other != follower && s.mayForward(other) {
			s.values = append(s.values, getValue(other))
		}
	}
	slices.Sort(s.values)
	return len(s.values) > 0 && getValue(follower) > outlierFactor*s.values[len(s.values)/2]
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
		age := s.links.getUnacknowledgedAge(follower.id)
		follower.isDelivering = s.now-age > follower.oldestSentAt+minDeliveryProgress || s.config.Network.HasPartialProgress(hop)
		follower.oldestSentAt, follower.queueAge = s.now-age, age-2*monitor.GetRecentMinRoundTrip(hop)
		follower.isReachable, follower.isRelayed, follower.isCPUCongested = peer.IsReachable, hop != follower.id, peer.Report.IsCPUCongested
		follower.hasLinkFault = slices.Contains(linkFaultCodes, peer.HealthStatus.Code)
		follower.hasDiskFault = peer.HealthStatus.HasDiskFault()
		follower.lateCount *= lateCountDecay
		follower.loadBytes -= follower.loadBytes / egressDecayTicks
	}
}

// excludeFaulty runs at each tick while entries are delegated.
func (s *followerSet) excludeFaulty() {
	for index := range s.members {
		follower, minAge := &s.members[index], minStallAge
		if !s.mayOthersForward(follower) {
			minAge = minSecondStallAge
		}
		isStalled := follower.queueAge > minAge && s.isOutlier(follower, func(other *plannedFollower) float64 { return float64(other.queueAge) })
		if isStalled || follower.hasLinkFault {
			s.exclude(follower, exclusionPeriod)
		}
	}
}

// exclude leaves half of the followers as forwarders.
func (s *followerSet) exclude(follower *plannedFollower, period time.Duration) {
	if !s.mayForward(follower) || 2*(s.count(s.mayForward)-1) >= len(s.members) {
		follower.excludedUntil = max(follower.excludedUntil, s.now+period)
	}
}

// recordLateCopy says that a commit may be waiting for forwarder.
func (s *followerSet) recordLateCopy(forwarder *plannedFollower, cause copyCause) {
	period := exclusionPeriod
	if !s.mayOthersForward(forwarder) {
		period = secondExclusionPeriod
	}
	if !s.mayForward(forwarder) || period == secondExclusionPeriod && cause != copyStuck {
		return
	}
	forwarder.lateCount++
	hasEvidence := forwarder.lateCount > minLateCount || period == secondExclusionPeriod
	if hasEvidence && s.isOutlier(forwarder, func(other *plannedFollower) float64 { return other.lateCount }) {
		s.exclude(forwarder, period)
	}
}

// Retransmissions to a lossy follower, or the backlog of one that returns, can fill every interface. So the
// window of a follower that may not forward shrinks while the forwarders have a queue, unless commits need it.
const (
	// A window has what the log grows in this range of durations. Two round trips are added to the longer one.
	minWindowDuration = 2 * time.Millisecond
	maxWindowDuration = 100 * time.Millisecond
	// Under little load, the ends of that range are minWindowBytes and minWindowLimitBytes.
	minWindowBytes      = 16 << 10
	minWindowLimitBytes = 2 << 20
	// From a plannedFollower.queueAge of maxForwarderQueueAge, the forwarder's interface or the leader's has a queue.
	maxForwarderQueueAge = 10 * time.Millisecond
	// These apply at each tick.
	windowReduction = 0.7
	windowGrowth    = 1.1
)

// adjustWindows runs at each tick while entries are delegated.
func (s *followerSet) adjustWindows(logBytesPerSecond int) {
	factor := windowGrowth
	if s.count(func(follower *plannedFollower) bool {
		return s.mayForward(follower) && follower.queueAge > max(maxForwarderQueueAge, s.steal.getDelay())
	}) > 0 {
		factor = windowReduction
	}
	getLogBytes := func(duration time.Duration) int { return int(duration.Seconds() * float64(logBytesPerSecond)) }
	for index := range s.members {
		follower := &s.members[index]
		maxBytes := max(getLogBytes(maxWindowDuration+2*s.links.monitor.GetRecentMinRoundTrip(follower.id)), minWindowLimitBytes)
		if s.mayForward(follower) || follower.windowBytes == 0 {
			follower.windowBytes = maxBytes / 2
		} else {
			follower.windowBytes = min(max(int(factor*float64(follower.windowBytes)), getLogBytes(minWindowDuration), minWindowBytes), maxBytes)
		}
	}
}

func (s *followerSet) getWindowLimit(id uint64) int {
	follower := s.find(id)
	canCommit := func(other *plannedFollower) bool { return s.mayForward(other) && !other.hasDiskFault }
	if follower == nil || s.mayForward(follower) || 2*(1+s.count(canCommit)) <= 1+len(s.members) {
		return math.MaxInt
	}
	// With two followers out, the forwarders' queue lasts until one is back, so a healthy one must not wait for its end.
	isOut := func(other *plannedFollower) bool { return other.isReachable && !s.mayForward(other) }
	if !follower.hasLinkFault && s.count(isOut) > 1 {
		return math.MaxInt
	}
	return follower.windowBytes
}
