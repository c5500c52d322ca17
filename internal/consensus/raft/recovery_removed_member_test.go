package raft

import (
	"slices"
	"testing"
	"time"
)

func TestRecoveryBesideRemovedMemberWithLongestLogElectsOrNamesIt(t *testing.T) {
	runRecoveryBesideRemovedMember(t, false)
}

func TestRecoverySucceedsOnceRemovedMemberWithLongestLogIsStopped(t *testing.T) {
	runRecoveryBesideRemovedMember(t, true)
}

// The removed member reaches only a stale voter, which has missed the removal and gets the operator's command.
func runRecoveryBesideRemovedMember(t *testing.T, stopsRemovedMember bool) {
	c, leader := newRunningCluster(t, 4, 1, Config{})
	others := c.getOtherNodes(leader)
	follower, stale, removed := others[0], others[1], others[2]
	c.crash(stale)
	c.runUntil("the removal is appended", time.Second, func() bool {
		return leader.core.ProposeChange(Change{Type: ChangeRemove, Member: Member{ID: removed.id}}) == nil
	})
	removalIndex := leader.core.log.getLastIndex()
	c.block(func(m *Message) bool { return m.From == follower.id })
	c.runFor(20 * time.Millisecond)
	leader.isDiskHung = true
	c.block(func(m *Message) bool { return m.From == follower.id || m.To == follower.id })
	if err := c.propose(leader, 1); err != nil {
		c.failf("propose: %v", err)
	}
	c.runFor(20 * time.Millisecond)
	c.block(func(m *Message) bool { return m.To == removed.id || len(m.Entries) > 0 })
	c.runUntil("the removal is committed", time.Second, func() bool { return leader.core.log.commitIndex >= removalIndex })
	c.cutPower(leader, follower)
	c.packets, stale.disk.hardState.DiskStatus, leader.isDiskHung = nil, DiskStale, false
	c.block(func(m *Message) bool {
		return (m.From == removed.id || m.To == removed.id) && m.From != stale.id && m.To != stale.id
	})
	c.start(leader, follower, stale)
	c.expectNoLeader()
	if stopsRemovedMember {
		c.crash(removed)
	}
	for range 5 {
		stale.core.AcceptUnverifiedDisks()
		c.runFor(3 * time.Second)
	}
	namesRemoved := func(node *testNode) bool { return node.core.Status().BlockingMember == removed.id }
	if c.getLeader() == nil && !slices.ContainsFunc([]*testNode{leader, follower, stale}, namesRemoved) {
		t.Errorf("there is no leader, and no status names the removed member %d", removed.id)
	}
}
