package raft

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// returnBesideLaggards lets old return beside the members that missed a write of replacement, and then starts the others.
func (c *testCluster) returnBesideLaggards(leader, old, replacement *testNode, isRestarted bool) {
	laggards := c.getOtherNodes(leader, replacement)[:len(c.nodes)/2]
	holders := c.getOtherNodes(append(slices.Clone(laggards), replacement)...)
	c.crash(laggards...)
	c.commitCommand()
	c.crash(c.nodes...)
	if c.assignAddress(old); isRestarted {
		c.crash(old)
		c.start(old)
	}
	c.start(laggards...)
	c.expectNoLeader()
	c.start(holders...)
	c.runUntil("the old disk is stale", 5*time.Second, func() bool {
		c.stepImport(old, leader)
		return old.core.Status().DiskStatus == DiskStale
	})
	c.waitUntilPromoted(c.nodes...)
}

func TestReplacedMachineCannotLoseWriteInClusterVersion1(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, isRestarted := range []bool{false, true} {
			c, leader := newRunningCluster(t, voterCount, 1, Config{MaxVersion: version.Cluster1})
			old, replacement := c.promoteReplacement(leader)
			c.returnBesideLaggards(leader, old, replacement, isRestarted)
		}
	}
}

func TestMachineReplacedByEarlierReleaseCannotLoseWrite(t *testing.T) {
	knownbug.ExpectFailure(t, 114, "lacks committed index")
	const untaggedIncarnation = 12345
	c, leader := newRunningCluster(t, 3, 1, Config{MaxVersion: version.Cluster1})
	old := c.getOtherNodes(leader)[0]
	replacement := c.replaceMachine(old)
	c.start(replacement)
	replacement.core.config.Incarnation, replacement.core.trust.incarnation = untaggedIncarnation, untaggedIncarnation
	c.waitUntilPromoted(replacement)
	c.returnBesideLaggards(leader, old, replacement, true)
}

func TestReplacedMachineCannotLoseWriteAfterOverwrittenVersionRise(t *testing.T) {
	c, old := newRunningCluster(t, 3, 1, Config{MaxVersion: version.Cluster1})
	others := c.getOtherNodes(old)
	c.runFor(50 * time.Millisecond)
	c.block(func(m *Message) bool { return len(m.Entries) > 0 })
	for _, node := range c.nodes {
		node.core.config.MaxVersion = version.MaxCluster
	}
	c.runUntil("the leader has synced its generations", time.Second, func() bool { return len(old.disk.hardState.Generations) > 0 })
	// The restarted members hold the cluster at version 1, and overwrite the rise.
	c.crash(c.nodes...)
	c.heal()
	c.start(others...)
	c.waitUntilPromoted(others...)
	c.start(old)
	c.waitUntilPromoted(old)
	replacement := c.replaceMachine(old)
	c.start(replacement)
	c.waitUntilPromoted(replacement)
	c.returnBesideLaggards(c.getLeader(), old, replacement, true)
}
