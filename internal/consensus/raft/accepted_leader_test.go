package raft

import (
	"testing"
	"time"
)

func TestLeaderWithAcceptedOldDiskForwardsLaterCommand(t *testing.T) {
	for seed := range uint64(10) {
		c, _ := newRunningCluster(t, 3, seed, Config{})
		c.ignoresFences = true
		restore, commitCount, old, unverified := c.copyDisks(), len(c.committed), c.nodes[:2], c.nodes[2]
		c.cutPower(unverified)
		c.commitCommand()
		restore(old...)
		c.forgetCommitsAfter(commitCount)
		c.packets = nil
		c.start(old...)
		c.expectNoLeader()
		c.expectRecovery(RecoveryAcceptOld, old...)
		old[0].core.AcceptUnverifiedDisks()
		c.runUntil("a leader is elected", 5*time.Second, func() bool { return c.getLeader() != nil })
		leader := c.getLeader()
		c.getOtherNodes(leader, unverified)[0].isDiskHung = true
		c.start(unverified)
		c.runFor(3 * time.Second)
		c.expectRecovery(RecoveryAcceptUnverified, leader)
		leader.core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(leader, unverified)
	}
}
