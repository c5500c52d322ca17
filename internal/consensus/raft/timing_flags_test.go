package raft

import (
	"errors"
	"testing"
	"time"
)

// The rejection must precede etcdctl's timeout of 5 s.
func TestUnsafeRemovalIsRejectedInTimeWithAnyElectionTimeout(t *testing.T) {
	for _, electionTimeout := range []time.Duration{0, time.Second, 5 * time.Second} {
		c := newTestCluster(t, 3, 1, Config{ElectionTimeout: electionTimeout})
		c.runUntil("a leader is elected", time.Minute, func() bool { return c.getLeader() != nil })
		c.commitCommand()
		c.runFor(time.Second)
		leader := c.getLeader()
		followers := c.getOtherNodes(leader)
		followers[0].isDiskHung = true
		var probe VoterProbe
		var err error
		c.runUntil("the removal has a result", 5*time.Second, func() bool {
			err = leader.core.ProposeProbedChange(Change{Type: ChangeRemove, Member: Member{ID: followers[1].id}}, &probe, func(_, _ uint64) bool { return false })
			return !errors.Is(err, ErrBusy)
		})
		if !errors.Is(err, ErrQuorumLoss) {
			t.Errorf("electionTimeout=%v: err=%v, expected %v", electionTimeout, err, ErrQuorumLoss)
		}
	}
}

func TestFollowerWithDefaultTimeoutsKeepsLeaderWithRaisedOnes(t *testing.T) {
	c := newTestCluster(t, 3, 1, Config{HeartbeatInterval: 500 * time.Millisecond, ElectionTimeout: 5 * time.Second})
	c.runUntil("a leader is elected", time.Minute, func() bool { return c.getLeader() != nil })
	c.commitCommand()
	leader := c.getLeader()
	term := leader.core.term
	c.template = Config{}
	for _, follower := range c.getOtherNodes(leader) {
		c.crash(follower)
		c.start(follower)
		c.runUntil("the follower knows the leader", time.Second, func() bool { return follower.core.leaderID == leader.id })
		for deadline := c.now + 10*time.Second; c.now < deadline; c.step() {
			if follower.core.leaderID != leader.id {
				t.Fatalf("member %d has leaderID=%d, expected %d", follower.id, follower.core.leaderID, leader.id)
			}
		}
	}
	c.expectLeader(leader, term)
}

// runWithElectionTimeouts runs test on three voters with the default timeout, etcd's default and a raised one.
func runWithElectionTimeouts(t *testing.T, test func(c *testCluster, leader *testNode)) {
	for _, electionTimeout := range []time.Duration{0, time.Second, 5 * time.Second} {
		t.Run(electionTimeout.String(), func(t *testing.T) {
			c := newTestCluster(t, 3, 1, Config{ElectionTimeout: electionTimeout})
			c.runUntil("a leader is elected", time.Minute, func() bool { return c.getLeader() != nil })
			c.commitCommand()
			c.runFor(2 * time.Second)
			test(c, c.getLeader())
		})
	}
}

func TestLeaderWithoutBudgetHandsOffInTimeWithAnyElectionTimeout(t *testing.T) {
	for followerBudget, maxPause := range map[int64]time.Duration{1 << 40: 300 * time.Millisecond, 1 << 20: 1500 * time.Millisecond} {
		runWithElectionTimeouts(t, func(c *testCluster, leader *testNode) {
			for _, follower := range c.getOtherNodes(leader) {
				follower.core.SetAppendBudget(followerBudget)
			}
			leader.core.SetAppendBudget(1)
			c.commitCommand()
			if pause := c.commitCommand(); pause > maxPause {
				c.failf("followerAllowance=%d: commits paused for %v, expected at most %v", followerBudget, pause, maxPause)
			}
		})
	}
}

// accept-unverified-disks waits 15 s for the request, and otherwise reports the leader as a success.
func TestBlockedLeaderAsksForOperatorInTimeWithAnyElectionTimeout(t *testing.T) {
	runWithElectionTimeouts(t, func(c *testCluster, leader *testNode) {
		followers := c.getOtherNodes(leader)
		followers[0].isDiskHung = true
		c.cutPower(followers[1])
		c.start(followers[1])
		c.runFor(1500 * time.Millisecond)
		c.expectRecovery(RecoveryNone, leader)
		c.runFor(1500 * time.Millisecond)
		c.expectRecovery(RecoveryAcceptUnverified, leader)
		leader.core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(followers[1])
	})
}

// A raised timeout keeps such a leader in office, although the unresponsive voter may have entries of a later term.
func TestLeaderWithoutQuorumDoesNotAskForOperator(t *testing.T) {
	runWithElectionTimeouts(t, func(c *testCluster, leader *testNode) {
		followers := c.getOtherNodes(leader)
		c.isolate(followers[0])
		c.cutPower(followers[1])
		c.start(followers[1])
		c.runUntil("the leader has stepped down", time.Minute, func() bool {
			c.expectRecovery(RecoveryNone, leader)
			return leader.core.role != RoleLeader
		})
	})
}
