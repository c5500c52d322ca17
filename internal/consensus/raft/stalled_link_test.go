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
