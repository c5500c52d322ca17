package raft

import (
	"strconv"
	"testing"
	"time"
)

// The voters hear every learner, so only a learner knows that its group cannot feed it. See bug 1141.
func TestLearnersWithoutLinksToTheirGroupAreFed(t *testing.T) {
	const voterCount = 3
	c, leader := newRunningCluster(t, voterCount, 1, Config{})
	learners := c.addLearners(2 * maxGroupSize)
	c.block(func(m *Message) bool { return m.From > voterCount && m.To > voterCount })
	c.runWithLoad(500*time.Millisecond, 100)
	for _, learner := range learners {
		c.waitUntilApplied(learner)
	}
	c.heal()
	c.runUntil("the learners have returned to their planned sources", time.Minute, func() bool {
		subscriberCount := 0
		for _, voter := range c.nodes[:voterCount] {
			subscriberCount += len(voter.core.ListSubscribers())
		}
		return subscriberCount == 2*plannedSubscribers && len(leader.core.ListSubscribers()) == 0
	})
}

// addZonedLearners puts learner i into the zone i%zoneCount.
func (c *testCluster) addZonedLearners(count, zoneCount int) (learners []*testNode) {
	c.runFor(100 * time.Millisecond)
	for index := range count {
		member := newTestMember(uint64(len(c.nodes) + 1))
		member.IsLearner, member.Zone = true, strconv.Itoa(index%zoneCount)
		learners = append(learners, c.addNode(Change{Type: ChangeAdd, Member: member}.applyTo(c.getLeader().core.members.getLatest())))
		c.expectChange(ChangeAdd, member, nil)
		c.commitCommand()
	}
	c.start(learners...)
	c.waitUntilPromoted(learners...)
	c.runFor(failurePenaltyTimeouts * defaultElectionTimeout)
	return learners
}

func TestLearnersInManyZonesAreFedWithOneFollower(t *testing.T) {
	const zoneCount = maxFedGroups + maxLeaderSubscribers + 1
	c, leader := newRunningCluster(t, 3, 1, Config{})
	learners := c.addZonedLearners(zoneCount, zoneCount)
	c.crash(c.getNode(leader.id%3 + 1))
	c.runWithLoad(100*time.Millisecond, 100)
	for _, learner := range learners {
		c.waitUntilApplied(learner)
	}
}

func TestGroupLeavesALaggingLearnerWhileTheVoterIsFull(t *testing.T) {
	c, _ := newRunningCluster(t, 1, 1, Config{})
	learners := c.addZonedLearners(2*maxSubscribers, maxSubscribers)
	c.block(func(m *Message) bool { return m.To == learners[0].id && m.Type == MessageFeed })
	c.runWithLoad(100*time.Millisecond, 100)
	for _, learner := range learners[1:] {
		c.waitUntilApplied(learner)
	}
}

// This is a test of bug 1081.
func TestDistantSubscribersDisplaceNoNearOnes(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	learners := c.addLearners(maxGroupSize + 1)
	source := &c.getOtherNodes(leader)[0].core.source
	source.subscriptions = nil
	for index, learner := range learners {
		// One more is distant than may exceed the limit.
		if index <= maxDistantSubscribers {
			source.findPeer(learner.id).link.minRoundTrip = 200 * time.Millisecond
		}
		source.subscriptions = append(source.subscriptions, &subscription{id: learner.id})
		if hasExcess := source.findExcess() >= 0; hasExcess != (index == maxSubscribers+maxDistantSubscribers) {
			t.Errorf("hasExcess=%t with %d subscribers", hasExcess, index+1)
		}
	}
}
