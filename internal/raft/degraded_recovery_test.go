package raft

import (
	"testing"
	"time"
)

// A degraded member votes and can lead, unlike one with a stalled disk.
func TestDegradedMembersDoNotHideARecovery(t *testing.T) {
	for seed := range uint64(10) {
		c, current := newRunningCluster(t, 3, seed, Config{})
		restore, others := c.copyDisks(), c.getOtherNodes(current)
		c.runWithLoad(100*time.Millisecond, 100)
		c.crash(others[1])
		restore(others[0])
		c.start(others[0])
		running := []*testNode{current, others[0]}
		for _, node := range running {
			node.core.SetDegraded(true)
		}
		c.runFor(3 * time.Second)
		c.expectRecovery(RecoveryAcceptOld, running...)
		if id := others[0].core.Status().BlockingMember; id != 0 {
			c.failf("BlockingMember=%d, expected 0", id)
		}
		current.core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(running...)
		c.commitCommand()
	}
}
