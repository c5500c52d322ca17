package raft

import (
	"testing"
	"time"
)

func TestMemberWithHungDiskDoesNotRequireLogOfStoppedVoter(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	hung := c.getOtherNodes(leader)[0]
	c.runFor(100 * time.Millisecond)
	c.isolate(leader)
	if err := c.propose(leader, 0); err != nil {
		c.failf("%v", err)
	}
	c.runFor(50 * time.Millisecond)
	c.cutPower(c.nodes...)
	// The longest log is visible, and wins no election.
	c.block(func(m *Message) bool { return m.Type == MessagePreVoteResponse && m.To == leader.id })
	c.start(c.nodes...)
	c.expectNoLeader()
	hung.isDiskHung = true
	hung.core.log.disk.markHardStateChanged()
	c.runFor(time.Second)
	c.crash(leader)
	c.runFor(2 * time.Second)
	if required := hung.core.recovery.findRequiredLog(LogEnd{}); required.end != hung.core.log.getEnd() {
		c.failf("the command would require the log end %v, which only the stopped member %d has", required, leader.id)
	}
}
