package raft

import (
	"cmp"
	"slices"

	"steadykv.example/steadykv/internal/base/version"
)

const (
	// maxGroupSize bounds a group, whose learners link to each other.
	maxGroupSize = 8
	// plannedSubscribers is the number of learners that planSources gives a source if it has a choice.
	// The source then sends no more than a leader of five voters.
	plannedSubscribers = 4
	// minGroupSources members can feed a whole group.
	minGroupSources = maxGroupSize / plannedSubscribers
)

// IsFedLearner reports whether id is a permanent learner that subscribes to a source, as all do from cluster
// version 4. The configuration may be nil.
func (c *Configuration) IsFedLearner(id uint64) bool {
	member := c.FindMember(id)
	return member != nil && c.isFed(member)
}

func (c *Configuration) isFed(member *Member) bool {
	return member.IsPermanentLearner() && c.GetVersion() >= version.Cluster4
}

// listGroups divides the fed learners of each zone into groups of nearly equal size, each in order of ID.
func (c *Configuration) listGroups() (groups [][]Member) {
	learners := slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return !c.isFed(&member) })
	slices.SortStableFunc(learners, func(a, b Member) int { return cmp.Compare(a.Zone, b.Zone) })
	for len(learners) > 0 {
		zoneSize := slices.IndexFunc(learners, func(member Member) bool { return member.Zone != learners[0].Zone })
		if zoneSize < 0 {
			zoneSize = len(learners)
		}
		groupCount := (zoneSize + maxGroupSize - 1) / maxGroupSize
		groupSize := (zoneSize + groupCount - 1) / groupCount
		groups, learners = append(groups, learners[:groupSize]), learners[groupSize:]
	}
	return groups
}

// findGroup returns nil unless id is a fed learner.
func findGroup(groups [][]Member, id uint64) []Member {
	for _, group := range groups {
		if slices.ContainsFunc(group, func(member Member) bool { return member.ID == id }) {
			return group
		}
	}
	return nil
}

// ListUnlinkedMembers returns the IDs of the members with which id exchanges nothing.
// For a fed learner those are the learners of the other groups, and for other members there are none.
func (c *Configuration) ListUnlinkedMembers(id uint64) (ids []uint64) {
	if !c.IsFedLearner(id) {
		return nil
	}
	groups := c.listGroups()
	ownGroup := findGroup(groups, id)
	for _, group := range groups {
		for _, member := range group {
			if group[0].ID != ownGroup[0].ID {
				ids = append(ids, member.ID)
			}
		}
	}
	return ids
}

// MayFeed reports whether the member with sourceID can be a source of the one with learnerID.
// Every path along this relation ends at a voter, so sources form no cycle.
func (c *Configuration) MayFeed(sourceID, learnerID uint64) bool {
	return c.IsFedLearner(learnerID) && (c.IsVoter(sourceID) || sourceID < learnerID && c.IsFedLearner(sourceID))
}

// isNear treats a member without a zone as near to all.
func isNear(a, b Member) bool { return a.Zone == b.Zone || a.Zone == "" || b.Zone == "" }

// listFollowers returns the voters other than leaderID, or the single voter.
func (c *Configuration) listFollowers(leaderID uint64) []Member {
	hasFollower := c.CountVoters() > 1
	return slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.IsLearner || member.ID == leaderID && hasFollower })
}

// planSources returns the source of each learner while no member is faulty. All learners compute the same plan.
// A learner gets the least loaded follower of its zone that has capacity, and otherwise an earlier member of its group.
// Only the first member of a group needs a follower in any case, so a group copies an entry between zones at most once.
func planSources(groups [][]Member, followers []Member) map[uint64]uint64 {
	sourceIDs, subscriberCounts := map[uint64]uint64{}, map[uint64]int{}
	// The first directCounts[i] members of groups[i] have a follower as their source.
	directCounts := make([]int, len(groups))
	compareLoads := func(a, b Member) int { return cmp.Compare(subscriberCounts[a.ID], subscriberCounts[b.ID]) }
	isFull := func(source Member) bool { return subscriberCounts[source.ID] >= plannedSubscribers }
	for rank := range maxGroupSize {
		for groupIndex, group := range groups {
			if rank >= len(group) {
				continue
			}
			learner := group[rank]
			sources := slices.DeleteFunc(slices.Clone(followers), func(follower Member) bool { return isFull(follower) || !isNear(follower, learner) })
			if len(sources) == 0 && rank == 0 {
				sources = followers
			} else if len(sources) == 0 {
				sources = group[:min(rank, max(directCounts[groupIndex], minGroupSources))]
			}
			source := slices.MinFunc(sources, compareLoads)
			if !source.IsLearner {
				directCounts[groupIndex]++
			}
			sourceIDs[learner.ID] = source.ID
			subscriberCounts[source.ID]++
		}
	}
	return sourceIDs
}

// listSources returns the possible sources of the fed learner with id, best first. After the planned one, those are the earlier members
// of its group that another follower feeds, the followers of its zone, the other earlier members, and the other followers.
// The last is leaderID, which the configuration may lack.
func (c *Configuration) listSources(id, leaderID uint64) (ids []uint64) {
	plan, followers, self := c.newSourcePlan(leaderID), c.listFollowers(leaderID), *c.FindMember(id)
	plannedID := plan.sourceIDs[id]
	var directMates, nearFollowers, otherMates, farFollowers []uint64
	for _, follower := range followers {
		if isNear(follower, self) {
			nearFollowers = append(nearFollowers, follower.ID)
		} else {
			farFollowers = append(farFollowers, follower.ID)
		}
	}
	for _, mate := range findGroup(plan.groups, id) {
		switch {
		case !c.MayFeed(mate.ID, id):
		case c.IsVoter(plan.sourceIDs[mate.ID]) && plan.sourceIDs[mate.ID] != plannedID:
			directMates = append(directMates, mate.ID)
		default:
			otherMates = append(otherMates, mate.ID)
		}
	}
	for _, tier := range [][]uint64{{plannedID}, directMates, nearFollowers, otherMates, farFollowers, {leaderID}} {
		// The rotation spreads the subscribers of a failed source. Member IDs are random.
		for offset := range uint64(len(tier)) {
			if sourceID := tier[(id%uint64(len(tier))+offset)%uint64(len(tier))]; sourceID != 0 && !slices.Contains(ids, sourceID) {
				ids = append(ids, sourceID)
			}
		}
	}
	return ids
}
