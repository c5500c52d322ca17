package raft

import (
	"errors"
	"testing"
	"time"
)

// The refusal must precede etcdctl's timeout of 5 s.
func TestUnsafeRemovalIsRefusedInTimeWithAnyElectionTimeout(t *testing.T) {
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
			err = leader.core.ProposeProbedChange(Change{Type: ChangeRemove, Member: Member{ID: followers[1].id}}, &probe)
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
