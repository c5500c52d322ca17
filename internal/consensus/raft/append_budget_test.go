package raft

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestAppendBudgetLimitsFollowerAndLeader(t *testing.T) {
	const dataBytes = 1000
	c, leader := newRunningCluster(t, 3, 1, Config{})
	follower := c.getOtherNodes(leader)[0]
	c.runFor(time.Second)
	term, startIndex := leader.core.term, follower.core.log.getLastIndex()
	follower.core.SetAppendBudget(3 * dataBytes)
	c.runWithLoad(time.Second, dataBytes)
	if count := follower.core.log.getLastIndex() - startIndex; count != 3 || leader.core.log.commitIndex < startIndex+10 {
		t.Fatalf("the follower appended %d entries and the leader committed %d, expected 3 and at least 10", count, leader.core.log.commitIndex-startIndex)
	}
	follower.core.SetAppendBudget(1 << 40)
	c.runUntil("the follower has the whole log", time.Minute, func() bool { return follower.core.log.getLastIndex() == leader.core.log.getLastIndex() })
	leader.core.SetAppendBudget(1)
	if first, second := c.propose(leader, dataBytes), c.propose(leader, dataBytes); first != nil || !errors.Is(second, ErrBusy) {
		t.Fatalf("two proposals returned %v and %v, expected nil and ErrBusy", first, second)
	}
	c.expectLeader(leader, term)
}

// A hung disk never renews the budget. With no write pending, nothing else shows that fault.
func TestLeaderWithoutAppendBudgetHandsOff(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term := leader.core.term
	for _, node := range c.nodes {
		node.core.SetAppendBudget(0)
	}
	c.runWithLoad(5*time.Second, 0)
	c.expectLeader(leader, term)
	for _, follower := range c.getOtherNodes(leader) {
		follower.core.SetAppendBudget(1000)
	}
	leader.isDiskHung = true
	c.commitCommand()
}

// The followers' disks are nearly full too, so a handoff would gain nothing.
func TestLeaderKeepsItsTermWhileItsBudgetIsRenewed(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term := leader.core.term
	for range 10 {
		for _, follower := range c.getOtherNodes(leader) {
			follower.core.SetAppendBudget(1 << 20)
		}
		leader.core.SetAppendBudget(1)
		c.runWithLoad(500*time.Millisecond, 0)
	}
	c.expectLeader(leader, term)
}

// Whichever member leads has short pauses, as if all disks were large and nearly full.
func TestRepeatedBudgetPausesCauseOneHandoff(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	expectedTerm := leader.core.term + 1
	for range 40 {
		for _, node := range c.nodes {
			node.core.SetAppendBudget(1 << 40)
			if node.core.role == RoleLeader {
				node.core.SetAppendBudget(1)
			}
		}
		c.runWithLoad(500*time.Millisecond, 0)
	}
	if leader.core.term != expectedTerm || leader.core.role == RoleLeader {
		t.Fatalf("the first leader has term %d and role %v, expected a follower in term %d", leader.core.term, leader.core.role, expectedTerm)
	}
}

func TestCommitsContinueWhileOnlyTheLeaderLacksBudget(t *testing.T) {
	const maxPause = 500 * time.Millisecond
	c, leader := newRunningCluster(t, 3, 1, Config{})
	c.runFor(2 * time.Second)
	leader.core.SetAppendBudget(1)
	c.commitCommand() // This entry exhausts the budget, and maintenance does not renew it.
	if pause := c.commitCommand(); pause > maxPause {
		t.Fatalf("commits paused for %v although both followers accept entries, expected at most maxPause=%v", pause, maxPause)
	}
}

func TestHandoffForLackOfRoomSkipsANearlyFullFollower(t *testing.T) {
	for followerIndex := range 4 {
		c, leader := newRunningCluster(t, 5, 1, Config{})
		nearlyFull := slices.DeleteFunc(slices.Clone(c.nodes), func(other *testNode) bool { return other == leader })[followerIndex]
		nearlyFull.core.SetAppendBudget(1 << 10)
		c.runFor(2 * time.Second)
		expectedTerm := leader.core.term + 1
		leader.core.SetAppendBudget(1)
		c.commitCommand()
		c.commitCommand()
		if leader.core.term != expectedTerm || nearlyFull.core.role == RoleLeader {
			t.Errorf("follower %d has the role %v in term %d, expected a follower in term %d", followerIndex, nearlyFull.core.role, leader.core.term, expectedTerm)
		}
	}
}
