package raft

import (
	"cmp"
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

// Bug 671: the leader has resigned before the reboots, and its links carry no entry.
func TestLeaderThatLostItsQuorumVotesWithoutItsBacklog(t *testing.T) {
	for seed := range uint64(10) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		c.setCopyLimit(NewCopyLimit(1))
		others := c.getOtherNodes(leader)
		c.crash(others[0])
		c.cutPower(others[1], others[2])
		c.isolate(leader)
		c.runWithLoad(2*time.Second, 1000)
		c.start(others[1], others[2])
		c.block(func(m *Message) bool {
			return m.From == leader.id && (m.Type == MessageAppend || m.Type == MessagePreVoteRequest)
		})
		c.runUntil("a rebooted member is promoted", 3*time.Second, func() bool { return others[1].core.trust.isPromoted })
	}
}

// Bug 671: a saturated interface drops a voter's responses for a part of each second, which restarted the wait for the backlog.
func TestSlowLeaderThatHearsAnUnverifiedVoterIntermittentlyIsReplaced(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{MaxInflightBytes: 2000})
	c.setCopyLimit(NewCopyLimit(1))
	others := c.getOtherNodes(leader)
	c.crash(others[0])
	c.route = func(m *Message) time.Duration {
		if m.From == leader.id && m.Type == MessageAppend {
			return 150 * time.Millisecond
		}
		return 0
	}
	c.runWithLoad(2*time.Second, 1000)
	c.cutPower(others[1], others[2])
	c.start(others[1], others[2])
	delayAppends := c.route
	c.block(func(m *Message) bool {
		return m.From == others[1].id && m.To == leader.id && c.now%time.Second < 230*time.Millisecond
	})
	dropResponses := c.route
	c.route = func(m *Message) time.Duration { return cmp.Or(dropResponses(m), delayAppends(m)) }
	c.runUntil("a rebooted member is promoted", 6*time.Second, func() bool { return others[1].core.trust.isPromoted })
}
