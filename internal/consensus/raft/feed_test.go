package raft

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// addLearners returns once each of the learners has its planned source.
func (c *testCluster) addLearners(count int) (learners []*testNode) {
	c.runFor(100 * time.Millisecond)
	for range count {
		learners = append(learners, c.addMember(true))
		c.commitCommand()
	}
	c.start(learners...)
	c.waitUntilPromoted(learners...)
	c.runFor(failurePenaltyTimeouts * defaultElectionTimeout)
	return learners
}

func (c *testCluster) waitUntilApplied(node *testNode) time.Duration {
	c.t.Helper()
	index := uint64(len(c.committed))
	return c.runUntil("the learner has applied the committed entries", 5*time.Second, func() bool { return node.appliedIndex >= index })
}

func TestLeaderSendsLearnersOnlyRareHeartbeats(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	learners := c.addLearners(12)
	messageCount := 0
	c.block(func(message *Message) bool {
		if message.Term != 0 && (message.From == leader.id && message.To > 3 || message.To == leader.id && message.From > 3) {
			messageCount++
		}
		return false
	})
	c.runWithLoad(time.Second, 100)
	if limit := 2 * 6 * len(learners); messageCount > limit {
		c.failf("the leader exchanged %d messages with its learners in 1 s, expected at most %d", messageCount, limit)
	}
	for _, node := range c.nodes {
		c.waitUntilApplied(node)
		if len(node.core.ListSubscribers()) > plannedSubscribers {
			c.failf("member %d feeds %d", node.id, node.core.ListSubscribers())
		}
	}
}

func TestLearnerLeavesFaultySourceWithin200Milliseconds(t *testing.T) {
	faults := map[string]func(c *testCluster, source, learner *testNode){
		"frozen": func(_ *testCluster, source, _ *testNode) { source.isPaused = true },
		"lagging": func(c *testCluster, source, _ *testNode) {
			c.block(func(message *Message) bool { return message.To == source.id && message.Type == MessageAppend })
		},
		"slow link": func(c *testCluster, source, learner *testNode) {
			c.route = func(message *Message) time.Duration {
				if message.From == source.id && message.To == learner.id {
					return time.Second
				}
				return 0
			}
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c, leader := newRunningCluster(t, 3, 1, Config{})
			learner := c.addLearners(1)[0]
			source := c.getNode(learner.core.Status().FeedSource)
			inject(c, source, learner)
			c.runWithLoad(20*time.Millisecond, 100)
			if delay := c.waitUntilApplied(learner); delay > 180*time.Millisecond || learner.core.Status().FeedSource == leader.id {
				c.failf("the learner got the entries after %v, expected the other follower within 200 ms", delay)
			}
			source.isPaused = false
			c.heal()
			c.runUntil("the learner returns to its source", 15*time.Second, func() bool { return learner.core.Status().FeedSource == source.id })
		})
	}
}

func TestPausedLearnerKeepsItsSource(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	learner := c.addLearners(1)[0]
	epoch := learner.core.subscriber.epoch
	for range 10 {
		// The learner ticks once after each pause, before it reads what has arrived.
		learner.isPaused = true
		c.runWithLoad(60*time.Millisecond, 100)
		learner.core.Tick(c.now)
	}
	learner.isPaused = false
	c.waitUntilApplied(learner)
	if changeCount := learner.core.subscriber.epoch - epoch; changeCount != 0 {
		c.failf("the learner subscribed %d times after its own pauses, expected 0", changeCount)
	}
}

// Each group keeps a source among the remaining voters, and feeds its other members.
func TestSubscribersAreBoundedWithOneFollower(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	learners := c.addLearners(3 * maxGroupSize)
	failed, follower := c.getNode(leader.id%3+1), c.getNode((leader.id+1)%3+1)
	c.crash(failed)
	for range 100 {
		c.runWithLoad(10*time.Millisecond, 100)
		if len(follower.core.ListSubscribers()) > maxSubscribers || len(leader.core.ListSubscribers()) > maxLeaderSubscribers {
			c.failf("the follower feeds %d and the leader %d, expected at most %d and %d learners",
				follower.core.ListSubscribers(), leader.core.ListSubscribers(), maxSubscribers, maxLeaderSubscribers)
		}
	}
	for _, learner := range learners {
		if delay := c.waitUntilApplied(learner); delay > 20*time.Millisecond {
			c.failf("learner %d got the entries after %v, expected at most 20 ms", learner.id, delay)
		}
	}
}

func TestLearnerThatReachesOnlyTheLeaderIsFedByIt(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	learner := c.addLearners(1)[0]
	c.block(func(m *Message) bool {
		return m.From == learner.id && m.To != leader.id || m.To == learner.id && m.From != leader.id
	})
	c.commitCommand()
	c.waitUntilApplied(learner)
}

func TestDeadLearnerHoldsBackNoTrimming(t *testing.T) {
	const maxLogBytes = 8 << 20
	c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: maxLogBytes})
	learner := c.addLearners(1)[0]
	c.crash(learner)
	c.runWithLoad(6*time.Second, 400)
	for _, node := range c.getOtherNodes(learner) {
		if logBytes := node.core.Status().LogBytes; logBytes > maxLogBytes/8 {
			c.failf("member %d keeps %d bytes, expected at most %d", node.id, logBytes, maxLogBytes/8)
		}
	}
	c.start(learner)
	c.waitUntilPromoted(learner)
	if c.importCount != 1 {
		c.failf("the learner imported %d times, expected once", c.importCount)
	}
}

func TestShortLogOfOneSourceCausesNoImport(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	learner := c.addLearners(1)[0]
	source := c.getNode(learner.core.Status().FeedSource)
	c.crash(learner)
	c.runWithLoad(100*time.Millisecond, 100)
	source.core.log.trim(0)
	c.start(learner)
	c.waitUntilPromoted(learner)
	if c.importCount != 0 {
		c.failf("the learner imported although the other follower has the entries")
	}
}

func TestOnlyRunningLearnerHoldsVersionDown(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{MaxVersion: version.MinCluster})
	learner := c.addLearners(1)[0]
	c.template.MaxVersion = 0
	for _, voter := range c.getOtherNodes(learner) {
		c.crash(voter)
		c.start(voter)
		c.waitUntilPromoted(voter)
	}
	c.runFor(10 * time.Second)
	c.expectBlocker(c.getLeader(), learner, BlockerHeld)
	c.crash(learner)
	c.runFor(2 * time.Second)
	c.expectBlocker(c.getLeader(), learner, BlockerUnresponsive)
	c.runUntil("the version rises", 5*time.Second, func() bool {
		return c.getLeader().core.Status().CommittedConfiguration.GetVersion() == version.MaxCluster
	})
}

// The learner hears only followers, so only the feed can show it the recovery.
func TestFeedStopsLearnerWithLostWrites(t *testing.T) {
	for name, loads := range map[string]struct{ lost, later time.Duration }{
		"shorter log": {lost: 100 * time.Millisecond},
		"longer log":  {lost: 2 * time.Millisecond, later: 10 * time.Millisecond},
		"trimmed log": {lost: 2 * time.Millisecond, later: 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 8000})
			learner := c.addLearners(1)[0]
			restore, commitCount := c.copyDisks(), len(c.committed)
			c.runWithLoad(loads.lost, 100)
			c.runFor(50 * time.Millisecond)
			learner.isPaused = true
			c.acceptColdCopy(restore, commitCount, c.getOtherNodes(c.replaceMachine(learner))...)
			c.runWithLoad(loads.later, 100)
			leader, lastIndex := c.getLeader(), learner.disk.getLastIndex()
			c.block(func(m *Message) bool { return m.From == leader.id && m.To == learner.id })
			c.runFor(10 * time.Millisecond)
			c.assignAddress(learner)
			learner.isPaused = false
			c.runUntil("the learner stops", 2*time.Second, func() bool {
				if learner.core.IsCoveredByReadIndex(leader.core.term) {
					c.failf("the learner would serve a read from writes that the recovery gave up")
				}
				return errors.Is(learner.core.failure, ErrCommittedConflict)
			})
			if status := learner.core.Status(); status.NeedsSnapshot || status.LastIndex != lastIndex {
				c.failf("expected the learner to stop at index %d, without an import", lastIndex)
			}
		})
	}
}

func TestLearnerWithoutLostWritesContinuesAfterRecovery(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	learner := c.addLearners(1)[0]
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.crash(learner)
	c.runWithLoad(20*time.Millisecond, 100)
	c.acceptColdCopy(restore, commitCount, c.getOtherNodes(learner)...)
	c.start(learner)
	c.waitUntilPromoted(learner)
	if !learner.core.IsCoveredByReadIndex(c.getLeader().core.term) {
		c.failf("the learner accepts no read index")
	}
}

func TestJoiningLearnersShareABoundedRate(t *testing.T) {
	const learnerCount, duration = 4, 200 * time.Millisecond
	c, leader := newRunningCluster(t, 2, 1, Config{})
	c.runWithLoad(200*time.Millisecond, 32<<10)
	var learners []*testNode
	for range learnerCount {
		learners = append(learners, c.addMember(true))
		c.commitCommand()
	}
	byteCounts := map[uint64]int{}
	c.block(func(message *Message) bool {
		for _, entry := range message.Entries {
			byteCounts[message.From] += len(entry.Data)
		}
		return false
	})
	c.start(learners...)
	c.runFor(duration)
	if limit := int(2 * duration.Seconds() * float64(leader.core.config.CatchUpBytesPerSecond)); byteCounts[c.getOtherNodes(leader)[0].id] > limit {
		c.failf("the members sent %v bytes in %v, expected at most %d", byteCounts, duration, limit)
	}
	c.waitUntilPromoted(learners...)
	if byteCounts[leader.id] > 64<<10 {
		c.failf("the leader sent %d bytes, expected only the promotions", byteCounts[leader.id])
	}
}

// This is a test of bug 1081.
func TestDistantLearnerKeepsItsSourceWhileTheWindowOfItsLinkGrows(t *testing.T) {
	const delay = 100 * time.Millisecond
	c, _ := newRunningCluster(t, 3, 1, Config{})
	learner := c.addLearners(1)[0]
	var stallEnd time.Duration
	c.route = func(message *Message) time.Duration {
		switch {
		case message.To == learner.id && message.Type == MessageFeed:
			return max(stallEnd-c.now, 0) + delay
		case message.To == learner.id || message.From == learner.id:
			return delay
		}
		return 0
	}
	c.runFor(2 * slowPenaltyTimeouts * defaultElectionTimeout)
	epoch := learner.core.subscriber.epoch
	stallEnd = c.now + 8*delay
	c.runFor(2 * time.Second)
	if changeCount := learner.core.subscriber.epoch - epoch; changeCount != 0 {
		c.failf("the learner subscribed %d times after a silence of four round trips, expected 0", changeCount)
	}
}
