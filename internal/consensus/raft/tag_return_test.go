package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// newClusterWithOutdatedMachine returns a cluster of version 1 in which old still runs, and has not heard of its replacement.
func newClusterWithOutdatedMachine(t *testing.T) (c *testCluster, leader, old, replacement *testNode) {
	c, leader = newRunningCluster(t, 3, 1, Config{MaxVersion: version.Cluster1})
	old = c.getOtherNodes(leader)[0]
	c.crash(old)
	c.start(old)
	c.waitUntilPromoted(old)
	c.runFor(50 * time.Millisecond)
	old.isPaused = true
	return c, leader, old, c.replaceMachine(old)
}

// captureResponse returns the next response of node that isSelected accepts.
func (c *testCluster) captureResponse(node *testNode, isSelected func(*Message) bool) (captured Message) {
	route := c.route
	c.route = func(m *Message) time.Duration {
		if m.Type == MessageHeartbeatResponse && m.Incarnation == node.core.config.Incarnation && isSelected(m) {
			captured = *m
		}
		return route(m)
	}
	c.runUntil("a response is captured", time.Second, func() bool { return captured.From != 0 })
	c.route = route
	return captured
}

// waitUntilNamed runs until the latest configuration of leader names the process of node.
func (c *testCluster) waitUntilNamed(leader, node *testNode) {
	c.runUntil("the promotion is appended", 5*time.Second, func() bool {
		return node.core.trust.getReport().isNamedBy(leader.core.members.getLatest().FindMember(node.id))
	})
}

func TestDelayedResponseDoesNotLetStaleDirectoryCommitItsPromotion(t *testing.T) {
	c, leader, old, replacement := newClusterWithOutdatedMachine(t)
	third := c.getOtherNodes(leader, replacement)[0]
	c.start(replacement)
	c.waitUntilPromoted(replacement)
	c.assignAddress(old)
	old.isPaused = false
	delayed := c.captureResponse(old, func(m *Message) bool { return m.DiskStatus == DiskVerified })
	// The third member and the replacement could now elect another leader.
	c.block(func(m *Message) bool { return m.To == third.id && m.Type == MessageAppend })
	c.waitUntilNamed(leader, old)
	c.runFor(20 * time.Millisecond)
	commitIndex := leader.core.log.commitIndex
	if leader.core.Step(c.now, delayed); leader.core.log.commitIndex != commitIndex {
		c.failf("the leader committed index %d with a stale disk", leader.core.log.commitIndex)
	}
	c.heal()
	c.waitUntilPromoted(old)
}

func TestNewLeaderDoesNotCountPromotionFromBeforeReplacement(t *testing.T) {
	c, leader, old, replacement := newClusterWithOutdatedMachine(t)
	third := c.getOtherNodes(leader, replacement)[0]
	// The third member gets the entries, but learns of no commit.
	commitIndex := third.core.log.commitIndex
	isHidden := func(m *Message) bool {
		if m.To == third.id && m.From == leader.id {
			m.CommitIndex = min(m.CommitIndex, commitIndex)
		}
		return false
	}
	c.block(isHidden)
	c.start(replacement)
	c.waitUntilPromoted(replacement)
	c.assignAddress(old)
	old.isPaused = false
	c.runUntil("the old disk is stale", time.Second, func() bool { return old.core.Status().DiskStatus == DiskStale })
	c.crash(leader)
	c.assignAddress(replacement)
	c.block(func(m *Message) bool {
		return m.Type == MessageAppend || m.From == old.id && m.Type == MessagePreVoteRequest
	})
	c.runUntil("the third member leads", 5*time.Second, func() bool { return c.getLeader() == third })
	c.assignAddress(old)
	c.heal()
	commitCount := len(c.committed)
	if c.runWithLoad(time.Second, 0); len(c.committed) != commitCount {
		c.failf("the leader committed index %d with a stale disk", len(c.committed))
	}
	c.start(leader)
	c.assignAddress(replacement)
	c.commitCommand()
}

func TestDelayedStaleReportPromotesNoDirectory(t *testing.T) {
	c, leader, old, replacement := newClusterWithOutdatedMachine(t)
	c.start(replacement)
	delayed := c.captureResponse(replacement, func(m *Message) bool { return m.DiskStatus == DiskStale && !m.Flags.has(FlagPromoted) })
	c.waitUntilPromoted(replacement)
	c.assignAddress(old)
	old.isPaused = false
	c.waitUntilNamed(leader, old)
	c.waitUntilPromoted(old)
	// The replacement catches up, but stays verified, because it learns of no commit.
	c.assignAddress(replacement)
	commitIndex := replacement.core.log.commitIndex
	c.block(func(m *Message) bool {
		if m.To == replacement.id {
			m.CommitIndex = min(m.CommitIndex, commitIndex)
		}
		return false
	})
	c.runFor(time.Second)
	leader.core.Step(c.now, delayed)
	if leader.core.Tick(c.now); replacement.core.trust.getReport().isNamedBy(leader.core.members.getLatest().FindMember(old.id)) {
		c.failf("the leader promotes a replaced directory whose disk is %v", replacement.core.Status().DiskStatus)
	}
}

func TestMachineReplacedByCopyCannotLoseWriteInClusterVersion1(t *testing.T) {
	knownbug.ExpectFailure(t, 114, "lacks committed index")
	c, leader := newRunningCluster(t, 3, 1, Config{MaxVersion: version.Cluster1})
	old := c.getOtherNodes(leader)[0]
	replacement := c.replaceMachine(old)
	replacement.disk = old.disk.clone()
	c.start(replacement)
	c.waitUntilPromoted(replacement)
	c.returnBesideLaggards(leader, old, replacement, true)
}
