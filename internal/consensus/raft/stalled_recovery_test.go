package raft

import (
	"errors"
	"testing"
	"time"
)

// electStalledLeader runs the operator's command on commandTargets, and drops every entry that the first leader sends.
func (c *testCluster) electStalledLeader(commandTargets ...*testNode) *testNode {
	c.expectNoLeader()
	c.block(func(m *Message) bool { return m.Type == MessageAppend })
	for _, target := range commandTargets {
		target.core.AcceptUnverifiedDisks()
	}
	c.runUntil("a leader is elected", 2*time.Second, func() bool { return c.getLeader() != nil })
	stalled := c.getLeader()
	c.block(func(m *Message) bool { return m.From == stalled.id && len(m.Entries) > 0 })
	return stalled
}

func newClusterWithOldDisks(t *testing.T, voterCount int) *testCluster {
	c, _ := newRunningCluster(t, voterCount, 1, Config{})
	c.runFor(50 * time.Millisecond)
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	restore(c.nodes...)
	c.forgetCommitsAfter(commitCount)
	c.start(c.nodes...)
	return c
}

// newClusterWithOneCurrentDisk leaves commitCount committed entries on all disks, and one more on holder's.
func newClusterWithOneCurrentDisk(t *testing.T) (c *testCluster, holder *testNode, commitCount int) {
	c, holder = newRunningCluster(t, 3, 1, Config{})
	others := c.getOtherNodes(holder)
	c.runFor(50 * time.Millisecond)
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	c.crash(holder)
	restore(others...)
	c.start(c.nodes...)
	return c, holder, commitCount
}

func TestOldDisksReplaceLeaderThatCannotReplicate(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := newClusterWithOldDisks(t, voterCount)
		stalled := c.electStalledLeader(c.nodes...)
		c.waitUntilPromoted(c.getOtherNodes(stalled)...)
		c.commitCommand()
		c.expectRecovery(RecoveryNone, c.nodes...)
		c.block(func(*Message) bool { return false })
		c.waitUntilPromoted(stalled)
	}
}

func TestLeaderOfOldDisksAppendsNoRequestBeforeFirstCommit(t *testing.T) {
	c := newClusterWithOldDisks(t, 3)
	stalled := c.electStalledLeader(c.nodes...)
	if err := stalled.core.Propose([]byte("command")); !errors.Is(err, ErrBusy) {
		c.failf("Propose returned %v, expected %v", err, ErrBusy)
	}
	if err := stalled.core.ProposeChange(Change{Type: ChangeAdd, Member: Member{ID: 9, IsLearner: true}}); !errors.Is(err, ErrBusy) {
		c.failf("ProposeChange returned %v, expected %v", err, ErrBusy)
	}
}

func TestStalledLeaderWithOnlyCopyOfWriteNeedsOperator(t *testing.T) {
	// With one target, the election precedes the acceptance of the third disk, so the followers are no quorum.
	t.Run("remains leader", func(t *testing.T) { checkStalledLeaderWithOnlyCopy(t, 1) })
	t.Run("is re-elected", func(t *testing.T) { checkStalledLeaderWithOnlyCopy(t, 3) })
}

func checkStalledLeaderWithOnlyCopy(t *testing.T, commandTargetCount int) {
	c, holder, commitCount := newClusterWithOneCurrentDisk(t)
	others := c.getOtherNodes(holder)
	if stalled := c.electStalledLeader(c.nodes[:commandTargetCount]...); stalled != holder {
		c.failf("member %d leads, expected member %d", stalled.id, holder.id)
	}
	c.runFor(15 * time.Second)
	// The interval covers terms of holder and the elections between them.
	for range 40 {
		c.runFor(100 * time.Millisecond)
		if action := holder.core.Status().Recovery; action != RecoveryStopMember || !action.NeedsOperator() {
			c.failf("member %d reports recovery action %q, expected %q", holder.id, action, RecoveryStopMember)
		}
	}
	if isReelected := holder.core.stall.hasFailedAsLeader; isReelected != (commandTargetCount == 3) {
		c.failf("isReelected is %t with commandTargetCount=%d", isReelected, commandTargetCount)
	}
	if len(c.committed) != commitCount+1 {
		c.failf("%d entries are committed, expected %d", len(c.committed), commitCount+1)
	}
	c.crash(holder)
	c.forgetCommitsAfter(commitCount)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptOld, others...)
	others[0].core.AcceptUnverifiedDisks()
	c.waitUntilPromoted(others...)
	c.commitCommand()
}

// After their restart, the others see the holder's log only with its uncommitted suffix.
func TestUncommittedRecoveryDoesNotHideEarlierWrite(t *testing.T) {
	c, holder, _ := newClusterWithOneCurrentDisk(t)
	c.electStalledLeader(c.nodes...)
	others := c.getOtherNodes(holder)
	c.crash(others...)
	c.runFor(time.Second)
	c.start(others...)
	c.expectNoLeader()
	c.block(func(m *Message) bool { return m.From == holder.id && m.Type == MessagePreVoteRequest })
	for _, other := range others {
		other.core.AcceptUnverifiedDisks()
	}
	c.expectNoLeader()
	c.block(func(*Message) bool { return false })
	c.waitUntilPromoted(c.nodes...)
	c.commitCommand()
}

// Two members get no entries, and one of the three others is not accepted yet.
func TestStatusStopsNoMemberWhoseEntriesReachMajority(t *testing.T) {
	for _, limit := range []CopyLimit{NewCopyLimit(1), AnyCopies} {
		t.Run(limit.String(), func(t *testing.T) { runRecoveryBesideTwoStalledMembers(t, limit) })
	}
}

func runRecoveryBesideTwoStalledMembers(t *testing.T, limit CopyLimit) {
	c, _ := newRunningCluster(t, 5, 1, Config{})
	c.setCopyLimit(limit)
	c.cutPower(c.nodes...)
	healthy, stalled := c.nodes[:3], c.nodes[3:]
	isStalled := func(m *Message) bool { return m.Type == MessageAppend && (m.To > 3 || m.From > 3) }
	c.block(func(m *Message) bool { return m.Type == MessageAcceptDisk || isStalled(m) })
	c.start(c.nodes...)
	for range 300 {
		c.runFor(50 * time.Millisecond)
		for _, node := range []*testNode{healthy[0], healthy[1], stalled[0], stalled[1]} {
			node.core.AcceptUnverifiedDisks()
		}
		for _, node := range healthy {
			if node.core.Status().Recovery == RecoveryStopMember {
				c.failf("member %d asks to be stopped", node.id)
			}
		}
	}
	if limit == AnyCopies {
		// No other leader could commit, so the first one stays, and must pass the command on.
		c.block(isStalled)
	}
	c.runUntil("the healthy members are promoted", 10*time.Second, func() bool {
		for _, node := range healthy {
			node.core.AcceptUnverifiedDisks()
		}
		return healthy[2].core.trust.isPromoted
	})
}

func TestAcceptanceEndsIfQuorumWithoutLongestLogDoesNotNeedIt(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		c, longest := newRunningCluster(t, 5, 1, Config{})
		c.setCopyLimit(NewCopyLimit(1))
		others := c.getOtherNodes(longest)
		c.isolate(longest)
		c.runWithLoad(20*time.Millisecond, 0)
		c.runFor(10 * time.Millisecond)
		c.cutPower(c.nodes...)
		c.heal()
		c.start(longest, others[0], others[1])
		c.expectNoLeader()
		others[0].core.AcceptUnverifiedDisks()
		c.crash(longest)
		if isHung {
			c.start(longest)
			longest.isDiskHung = true
		}
		c.start(others[2], others[3])
		c.runUntil("four of five members elect a leader", 3*time.Second, func() bool { return c.getLeader() != nil })
		c.commitCommand()
	}
}

// The member with the required log answers every poll, but cannot campaign.
func TestStaleLongestLogDoesNotProlongAcceptance(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	c.setCopyLimit(NewCopyLimit(1))
	stale := c.getOtherNodes(leader)[0]
	leader.isDiskHung = true
	c.block(func(m *Message) bool { return len(m.Entries) > 0 && m.To != stale.id })
	if err := c.propose(leader, 0); err != nil {
		t.Fatal(err)
	}
	c.runFor(20 * time.Millisecond)
	c.cutPower(c.nodes...)
	c.packets, stale.disk.hardState.DiskStatus = nil, DiskStale
	c.heal()
	majority := c.getOtherNodes(leader, stale)
	c.start(majority...)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptUnverified, majority[0])
	c.start(leader, stale)
	majority[0].core.AcceptDisksForLog(stale.core.log.getEnd())
	c.runUntil("four of five members elect a leader", 3*time.Second, func() bool { return c.getLeader() != nil })
	c.waitUntilPromoted(c.nodes...)
}

func TestCommandAcceptsNoFurtherDiskAfterItsRecovery(t *testing.T) {
	c := newClusterWithOldDisks(t, 3)
	c.expectNoLeader()
	// The leader is elected and promoted between two of its ticks.
	c.stepDuration = 100 * time.Microsecond
	for _, node := range c.nodes {
		node.syncLatency = 0
		node.core.AcceptUnverifiedDisks()
	}
	c.waitUntilPromoted(c.nodes...)
	leader := c.getLeader()
	others := c.getOtherNodes(leader)
	restore := c.copyDisks()
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	c.crash(others[0])
	restore(others[1])
	c.start(others[1])
	c.runUntil("the leader steps down", 3*time.Second, func() bool { return c.getLeader() == nil })
	c.expectNoLeader()
}

// Bug 2545: the last poll of the failed leader had responses only from shorter logs, and the next leader has not committed yet.
func TestFailedLeaderThatFollowsAnotherDoesNotAskToBeStopped(t *testing.T) {
	c, holder, _ := newClusterWithOneCurrentDisk(t)
	c.electStalledLeader(c.nodes...)
	stall := &holder.core.stall
	c.runUntil("the holder blocks the election", 15*time.Second, func() bool { return stall.role != RoleLeader && stall.blocksAcceptedDisks() })
	stall.leaderID = c.getOtherNodes(holder)[0].id
	if stall.blocksAcceptedDisks() {
		c.failf("member %d blocks the election of its leader %d", holder.id, stall.leaderID)
	}
}
