package replica

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/raft"
)

var lateRemoval = raft.Change{Type: raft.ChangeRemove, Member: raft.Member{ID: 3}}

func (c *changeCluster) requireNoLateRemoval() {
	c.t.Helper()
	c.runFor(time.Second)
	if c.members[0].GetRaftStatus().Configuration.FindMember(3) == nil {
		c.t.Fatal("the change was applied after its request timeout")
	}
}

func TestDelayedChangeIsNotAppliedAfterItsTimeout(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.requests, c.delaysRequests = nil, true
	c.requireResult(c.startChange(2, lateRemoval), rpctypes.ErrGRPCTimeout)
	c.delaysRequests = false
	for _, deliver := range c.requests {
		deliver()
	}
	c.requireNoLateRemoval()
	c.requireResult(c.startChange(2, newUpdate("next")), nil)
}

// The leader receives the change shortly before its timeout, while an uncommitted one blocks it.
func TestLeaderDoesNotRetryChangeAfterItsTimeout(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.delaysRequests = true
	result := c.startChange(2, lateRemoval)
	c.runFor(DefaultRequestTimeout - 2*resendInterval)
	for _, m := range c.members {
		m.isDiskHung = true
	}
	blockingResult := c.startChange(1, newUpdate("blocking"))
	c.runFor(TickInterval)
	c.delaysRequests = false
	c.requireResult(result, rpctypes.ErrGRPCTimeout)
	for _, m := range c.members {
		m.isDiskHung = false
	}
	c.requireResult(blockingResult, nil)
	c.requireNoLateRemoval()
}

func TestCopyOfChangeReplacesDeadlineThatWasTooEarly(t *testing.T) {
	c := newChangeCluster(t, 3)
	c.delaysRequests = true
	result := c.startChange(2, newUpdate("first"))
	c.runFor(TickInterval)
	pending := c.members[1].queries.findCurrentChange()
	request := pending.buildRequest()
	request.scope, request.deadline = changeScope{term: pending.attempt.term, incarnation: 2}, PeerDeadline{Incarnation: 1, Time: c.now - time.Second}
	c.members[0].leader.enqueueChange(2, request)
	c.delaysRequests = false
	c.requireResult(result, nil)
}
