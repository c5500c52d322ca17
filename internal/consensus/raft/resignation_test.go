package raft

import (
	"testing"
	"time"
)

// The ordered channel keeps an append through an outage, whereas the resignation is a datagram.
func TestLateAppendDoesNotReviveALeaderThatLostItsQuorum(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	const outageDuration = 3 * time.Second
	healTime := c.now + outageDuration
	c.route = func(message *Message) time.Duration {
		switch {
		case c.now >= healTime:
			return 0
		case message.IsDatagram():
			return -1
		}
		return healTime - c.now + 2*leader.core.config.HeartbeatInterval
	}
	// No poll succeeds before the appends arrive.
	for _, node := range c.nodes {
		node.syncLatency = 4 * leader.core.config.HeartbeatInterval
	}
	term := leader.core.term
	if err := c.propose(leader, 1); err != nil {
		c.failf("%v", err)
	}
	c.runFor(outageDuration)
	c.runUntil("a leader is elected", time.Minute, func() bool {
		for _, node := range c.nodes {
			if node.core.term == term && node.core.leaderID != 0 {
				c.failf("member %d follows member %d, which has resigned in term=%d", node.id, node.core.leaderID, term)
			}
		}
		return c.getLeader() != nil
	})
}
