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

func TestStatusNamesADegradedMemberThatHearsNobody(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	others := c.getOtherNodes(leader)
	c.isolate(leader)
	c.runWithLoad(20*time.Millisecond, 100)
	c.cutPower(c.nodes...)
	c.block(func(m *Message) bool { return m.To == leader.id })
	c.start(c.nodes...)
	leader.core.SetDegraded(true)
	c.runUntil("status names the longest log", 5*time.Second, func() bool { return others[0].core.Status().BlockingMember == leader.id })
}
