package raft

import (
	"slices"
	"testing"
	"time"
)

func TestSlowLeaderBesideUnverifiedDisksHandsOff(t *testing.T) { runSlowLeader(t, true) }

func TestSlowLeaderBesideUnverifiedDisksIsReplacedOrReported(t *testing.T) {
	runSlowLeader(t, false)
}

// Of five voters, one is down and two have rebooted, so every quorum includes the leader until it promotes them.
func runSlowLeader(t *testing.T, requestsHandoff bool) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxInflightBytes: 2000})
	others := c.getOtherNodes(leader)
	c.crash(others[0])
	c.route = func(m *Message) time.Duration {
		if m.From == leader.id && m.Type == MessageAppend {
			return 150 * time.Millisecond
		}
		return 0
	}
	c.runWithLoad(time.Second, 1000)
	c.cutPower(others[1], others[2])
	c.start(others[1], others[2])
	if requestsHandoff {
		leader.core.StartHandoff(c.now, []uint64{others[3].id})
	}
	c.runUntil("a rebooted member is promoted, or status asks for the operator", 10*time.Second, func() bool {
		return others[1].core.trust.isPromoted || slices.ContainsFunc(c.nodes, func(node *testNode) bool {
			return node.core != nil && node.core.Status().Recovery.NeedsOperator()
		})
	})
}
