package raft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

// newFeedConfiguration returns members with random IDs, which take the zones in turn.
func newFeedConfiguration(voterCount, learnerCount int, zones []string) *Configuration {
	random := rand.New(rand.NewPCG(uint64(voterCount), uint64(learnerCount)))
	members := make([]Member, voterCount+learnerCount)
	for index := range members {
		members[index] = Member{ID: random.Uint64(), IsLearner: index >= voterCount}
		members[index].Zone = zones[index%len(zones)]
	}
	configuration := NewConfiguration(members)
	configuration.Version = version.Cluster4
	return configuration
}

func TestPlanBoundsSubscribersAndLinks(t *testing.T) {
	for _, zones := range [][]string{{""}, {"a", "b", "c"}} {
		for _, voterCount := range []int{1, 3, 5} {
			for learnerCount := 1; voterCount+learnerCount <= maxMembers; learnerCount++ {
				configuration := newFeedConfiguration(voterCount, learnerCount, zones)
				checkPlan(t, fmt.Sprintf("zones=%q voters=%d learners=%d", zones, voterCount, learnerCount), configuration)
			}
		}
	}
}

func checkPlan(t *testing.T, name string, configuration *Configuration) {
	leaderID := configuration.listFollowers(0)[0].ID
	subscriberCounts, remoteCount, groups := map[uint64]int{}, 0, configuration.listGroups()
	for _, learner := range slices.Concat(groups...) {
		sources, unlinked := configuration.listSources(learner.ID, leaderID), configuration.ListUnlinkedMembers(learner.ID)
		if linkCount := len(configuration.Members) - 1 - len(unlinked); linkCount >= configuration.CountVoters()+maxGroupSize {
			t.Fatalf("%s: learner %x has %d links", name, learner.ID, linkCount)
		}
		for _, id := range sources {
			if !configuration.MayFeed(id, learner.ID) || slices.Contains(unlinked, id) {
				t.Fatalf("%s: %x cannot be a source of %x", name, id, learner.ID)
			}
		}
		if sources[len(sources)-1] != leaderID && configuration.CountVoters() > 1 {
			t.Fatalf("%s: the sources %x do not end with the leader %x", name, sources, leaderID)
		}
		subscriberCounts[sources[0]]++
		if configuration.FindMember(sources[0]).Zone != learner.Zone {
			remoteCount++
		}
	}
	if remoteCount > len(groups) {
		t.Fatalf("%s: %d subscriptions cross zones, expected at most one for each of %d groups", name, remoteCount, len(groups))
	}
	followerCount := max(configuration.CountVoters()-1, 1)
	for id, count := range subscriberCounts {
		limit := plannedSubscribers
		if configuration.IsVoter(id) {
			limit = max(limit, (len(groups)+followerCount-1)/followerCount)
		}
		if count > limit {
			t.Fatalf("%s: source %x has %d subscribers, expected at most %d", name, id, count, limit)
		}
	}
}

func TestLearnersAreNotFedAtClusterVersion3(t *testing.T) {
	configuration := newFeedConfiguration(3, 20, []string{""})
	configuration.Version = version.Cluster3
	for _, member := range configuration.Members {
		if configuration.IsFedLearner(member.ID) || len(configuration.ListUnlinkedMembers(member.ID)) > 0 {
			t.Fatalf("member %x is fed or lacks links", member.ID)
		}
	}
}
