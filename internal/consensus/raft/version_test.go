package raft

import (
	"errors"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// newHeldCluster returns three voters that each hold the cluster version at version.MinCluster.
// A member that restarts no longer holds it.
func newHeldCluster(t *testing.T) (c *testCluster, leader *testNode) {
	c, leader = newRunningCluster(t, 3, 1, Config{MaxVersion: version.MinCluster})
	c.template.MaxVersion = 0
	return c, leader
}

// releaseAllButOne restarts every member but one, which it returns with the leader.
func (c *testCluster) releaseAllButOne() (leader, remaining *testNode) {
	remaining = c.nodes[0]
	remaining.core.SetDegraded(true)
	for _, node := range c.nodes[1:] {
		c.crash(node)
		c.start(node)
		c.waitUntilPromoted(node)
	}
	c.isolate(remaining)
	c.runUntil("another member leads", 5*time.Second, func() bool { return c.getLeader() != nil && c.getLeader() != remaining })
	c.heal()
	c.runFor(time.Second)
	return c.getLeader(), remaining
}

func (c *testCluster) expectBlocker(leader, node *testNode, expected RiseBlocker) {
	c.t.Helper()
	for _, member := range leader.core.ListMemberVersions() {
		if member.ID == node.id && member.Blocker != expected || member.ID != node.id && member.Blocker != "" {
			c.failf("the leader reports %+v, expected only member %d with blocker %q", member, node.id, expected)
		}
	}
	if actual := leader.core.Status().Configuration.GetVersion(); actual != version.MinCluster {
		c.failf("the cluster version is %d despite blocker %q", actual, expected)
	}
}

func TestVersionRisesOnceEveryMemberIsReady(t *testing.T) {
	c, _ := newHeldCluster(t)
	leader, last := c.releaseAllButOne()
	c.expectBlocker(leader, last, BlockerHeld)
	c.crash(last)
	c.commitCommand()
	c.runFor(time.Second)
	c.expectBlocker(leader, last, BlockerUnresponsive)
	c.block(func(message *Message) bool { return message.To == last.id && !message.IsDatagram() })
	c.start(last)
	c.runFor(time.Second)
	c.expectBlocker(leader, last, BlockerNotPromoted)
	c.heal()
	c.runFor(2 * time.Second)
	for _, node := range c.nodes {
		committed := node.core.Status().CommittedConfiguration
		if committed.GetVersion() != version.MaxCluster || slices.ContainsFunc(committed.Members, func(m Member) bool { return m.Generation == 0 }) {
			c.failf("member %d has committed %+v, expected the highest version with generations", node.id, committed)
		}
	}
}

func TestMessageOfLaterClusterVersionStopsTheCore(t *testing.T) {
	c, leader := newHeldCluster(t)
	follower := c.getOtherNodes(leader)[0]
	term := follower.core.Status().Term
	follower.core.Step(c.now, Message{
		Type: MessageHeartbeat, From: leader.id, To: follower.id, Incarnation: 1, Term: term + 1, Flags: FlagReadsExtension | FlagHasExtension,
		Extension: Extension{MinVersion: version.MaxCluster + 1, MaxVersion: version.MaxCluster + 1},
	})
	c.runFor(time.Second)
	if status := follower.core.Status(); !errors.Is(status.Failure, version.ErrUnsupported) || status.Term != term {
		c.failf("failure=%v term=%d, expected an unsupported version and term %d", status.Failure, status.Term, term)
	}
}

func TestVersionRiseKeepsGenerations(t *testing.T) {
	c, _ := newHeldCluster(t)
	leader, held := c.releaseAllButOne()
	c.runFor(time.Second)
	before := leader.core.Status().CommittedConfiguration
	c.crash(held)
	c.start(held)
	c.waitUntilPromoted(held)
	c.runFor(time.Second)
	after := c.getLeader().core.Status().CommittedConfiguration
	if before.GetVersion() != version.MinCluster || after.GetVersion() != version.MaxCluster {
		c.failf("the cluster version went from %d to %d, expected a rise after the last restart", before.GetVersion(), after.GetVersion())
	}
	for index, member := range after.Members {
		if member.ID != held.id && member.Generation != before.Members[index].Generation {
			c.failf("the configuration changed from %+v to %+v, expected the same generations", before, after)
		}
	}
}
