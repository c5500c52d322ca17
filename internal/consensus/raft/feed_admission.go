package raft

import (
	"cmp"
	"slices"
)

const (
	// maxSubscribers leaves room for a subscriber of a failed source. The leader has maxLeaderSubscribers, unless it is the only voter.
	maxSubscribers       = plannedSubscribers + 1
	maxLeaderSubscribers = 2
	// maxFedGroups, or the number of groups if that is higher, replaces maxSubscribers while every subscriber has priorityEssential.
	maxFedGroups = 16
	// subscriberLagTimeouts is the lag, in margin units, from which a subscriber is no source for its group.
	subscriberLagTimeouts = 5
	// A subscriber is distant if its round trip exceeds the nearest one's by distantTimeouts margin units. Up to maxDistantSubscribers of
	// them are beyond the limit. The learners of a delayed zone would otherwise displace those that now serve its clients too.
	distantTimeouts       = 0.5
	maxDistantSubscribers = 3
)

// subscriptionPriority orders the subscriptions of a source that has too many.
type subscriptionPriority int

const (
	priorityUnplanned subscriptionPriority = iota
	priorityPlanned
	// priorityEssential is that of a learner that no member of its group can feed. A connected group has at most two at each source.
	priorityEssential
)

// findExcess returns the index of the latest subscription with the lowest priority if there are too many, and otherwise -1.
func (f *feedSource) findExcess() (excessIndex int) {
	limit, essentialLimit := maxSubscribers, maxFedGroups
	if f.role == RoleLeader && f.members.voterCount > 1 {
		limit, essentialLimit = maxLeaderSubscribers, maxLeaderSubscribers
	}
	distantCount := min(f.countDistantSubscribers(), maxDistantSubscribers)
	if len(f.subscriptions) <= limit+distantCount {
		return -1
	}
	f.updatePlan()
	if limit == maxSubscribers {
		essentialLimit = max(essentialLimit, len(f.plan.groups)) // Every group needs a source while one follower remains.
	}
	minPriority := priorityEssential
	for index, s := range f.subscriptions {
		if priority := f.getPriority(s); priority <= minPriority {
			excessIndex, minPriority = index, priority
		}
	}
	if minPriority == priorityEssential && len(f.subscriptions) <= essentialLimit {
		return -1
	}
	return excessIndex
}

func (f *feedSource) countDistantSubscribers() (count int) {
	nearest := slices.MinFunc(f.subscriptions, func(a, b *subscription) int { return cmp.Compare(f.getRoundTrip(a), f.getRoundTrip(b)) })
	for _, s := range f.subscriptions {
		if f.getRoundTrip(s) >= f.getRoundTrip(nearest)+f.config.getMargin(distantTimeouts) {
			count++
		}
	}
	return count
}

// sourcePlan caches the groups and the planned sources of configuration under leaderID.
type sourcePlan struct {
	configuration *Configuration
	leaderID      uint64
	groups        [][]Member
	sourceIDs     map[uint64]uint64
}

func (c *Configuration) newSourcePlan(leaderID uint64) sourcePlan {
	plan := sourcePlan{configuration: c, leaderID: leaderID, groups: c.listGroups()}
	if followers := c.listFollowers(leaderID); len(followers) > 0 {
		plan.sourceIDs = planSources(plan.groups, followers)
	}
	return plan
}

func (f *feedSource) updatePlan() {
	if latest := f.members.getLatest(); latest != f.plan.configuration || f.leaderID != f.plan.leaderID {
		f.plan = latest.newSourcePlan(f.leaderID)
	}
}

func (f *feedSource) getPriority(s *subscription) subscriptionPriority {
	alternatives := slices.DeleteFunc(slices.Clone(findGroup(f.plan.groups, s.id)), func(mate Member) bool { return mate.ID >= s.id || !f.isFeeding(mate.ID) })
	switch {
	// Only one alternative is discounted, because all learners of a starved group lag.
	case s.isIsolatedFromGroup, len(alternatives) == 0, len(alternatives) == 1 && f.isLagging(alternatives[0].ID):
		return priorityEssential
	case f.plan.sourceIDs[s.id] == f.config.ID:
		return priorityPlanned
	}
	return priorityUnplanned
}

// isFeeding reports whether the learner with id gets entries, as far as this member knows.
func (f *feedSource) isFeeding(id uint64) bool {
	if id == f.config.ID || slices.ContainsFunc(f.subscriptions, func(s *subscription) bool { return s.id == id }) {
		return true
	}
	peer := f.findPeer(id)
	return peer != nil && peer.link.isServing && f.detector.connected.now-peer.link.probeTime <= f.getDiskTimeout(probeInactivityTimeouts)
}

// isLagging reports whether the learner with id is a subscriber that lacks an entry which this source committed subscriberLagTimeouts ago.
func (f *feedSource) isLagging(id uint64) bool {
	return slices.ContainsFunc(f.subscriptions, func(s *subscription) bool {
		return s.id == id && f.clock-s.targetTime > f.getDiskTimeout(subscriberLagTimeouts)
	})
}
