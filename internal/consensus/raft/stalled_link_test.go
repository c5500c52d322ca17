package raft

import (
	"slices"
	"testing"
	"time"
)

// stallLeader lets only datagrams pass between leader and linked, and nothing between leader and the other members.
func (c *testCluster) stallLeader(leader *testNode, linked []*testNode) {
	c.block(func(m *Message) bool {
		isLinked := slices.Contains(linked, c.getNode(m.From)) || slices.Contains(linked, c.getNode(m.To))
		return (m.From == leader.id || m.To == leader.id) && (!m.IsDatagram() || !isLinked)
	})
}

func TestLeaderWithCutAndStalledLinksIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range uint64(10) {
			c, leader := newRunningCluster(t, voterCount, seed, Config{})
			c.stallLeader(leader, c.getOtherNodes(leader)[:voterCount/2])
			c.expectServiceWithin(3 * time.Second)
			successor := c.getLeader()
			term := successor.core.term
			c.runWithLoad(3*time.Second, 0)
			c.expectLeader(successor, term)
		}
	}
}

func TestLeaderThatNoProposalReachesIsReplaced(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		c, leader := newRunningCluster(t, 3, 1, Config{})
		term, linked := leader.core.term, c.getOtherNodes(leader)
		linked[0].core.SetLeaderLinkStalled(true)
		c.runFor(5 * time.Second)
		c.expectLeader(leader, term)
		if isCut {
			linked = linked[:1]
		} else {
			linked[1].core.SetLeaderLinkStalled(true)
		}
		c.stallLeader(leader, linked)
		c.runUntil("another member leads", 4*time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != leader })
	}
}

// No other leader could commit either, and this one still confirms reads.
func TestLeaderWithStalledLinkBesideDeadVoterStays(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term, followers := leader.core.term, c.getOtherNodes(leader)
	c.stallLeader(leader, followers[:1])
	c.crash(followers[1])
	c.runWithLoad(5*time.Second, 0)
	c.expectLeader(leader, term)
}

// Bug 1603: the leader resigned for a voter that could not vote.
func TestLeaderWithStalledLinkStaysUntilUnheardVoterSyncs(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range uint64(10) {
			c, leader := newRunningCluster(t, voterCount, seed, Config{})
			term, followers := leader.core.term, c.getOtherNodes(leader)
			linked, unheard := followers[:voterCount/2], followers[voterCount/2:]
			for _, node := range unheard {
				node.isDiskHung = true
			}
			c.commitCommand()
			c.runFor(50 * time.Millisecond)
			c.stallLeader(leader, linked)
			c.runWithLoad(5*time.Second, 0)
			c.expectLeader(leader, term)
			unheard[0].isDiskHung = false
			c.expectServiceWithin(3 * time.Second)
		}
	}
}

// The stalled disk of a voter that the leader hears must not reduce the count of those that it does not hear.
func TestLeaderWithStalledLinksIsReplacedBesideHeardVoterWithHungDisk(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	linked := c.getOtherNodes(leader)[:2]
	linked[0].isDiskHung = true
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	c.stallLeader(leader, linked)
	c.expectServiceWithin(3 * time.Second)
}

// Bug 1603: no sync was pending, so the hung disk looked healthy.
func TestLeaderWithStalledLinkBesideIdleHungDiskStays(t *testing.T) {
	for seed := range uint64(20) {
		c, leader := newRunningCluster(t, 3, seed, Config{})
		term, followers := leader.core.term, c.getOtherNodes(leader)
		c.runFor(time.Second)
		c.stallLeader(leader, followers[:1])
		followers[1].isDiskHung = true
		c.runWithLoad(5*time.Second, 0)
		c.expectLeader(leader, term)
		followers[1].isDiskHung = false
		c.expectServiceWithin(3 * time.Second)
	}
}

// Such a voter may still hear the leader through a relay.
func TestVoterWithStalledLinkChecksItsIdleDisk(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	follower := c.getOtherNodes(leader)[0]
	c.runFor(time.Second)
	follower.isDiskHung = true
	for _, isLinkStalled := range []bool{false, true} {
		follower.core.SetLeaderLinkStalled(isLinkStalled)
		c.runFor(1500 * time.Millisecond)
		if isStalled := follower.core.isDiskStalled(); isStalled != isLinkStalled {
			t.Errorf("isDiskStalled=%t with isLinkStalled=%t", isStalled, isLinkStalled)
		}
	}
}
