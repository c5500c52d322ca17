package raft

import (
	"errors"
	"testing"
	"time"
)

func (c *testCluster) expectRecovery(expected RecoveryAction, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		if actual := node.core.Status().Recovery; actual != expected {
			c.failf("member %d reports recovery %q, expected %q", node.id, actual, expected)
		}
	}
}

// forgetCommitsAfter excuses the loss of the entries after index, which the operator has accepted.
func (c *testCluster) forgetCommitsAfter(index int) {
	c.committed, c.commitTerms, c.hasLostWrites = c.committed[:index], c.commitTerms[:index], true
}

// copyDisks returns a function that stops nodes and gives them the disks that they have now.
func (c *testCluster) copyDisks() (restore func(nodes ...*testNode)) {
	backups := map[*testNode]testDisk{}
	for _, node := range c.nodes {
		backups[node] = node.disk.clone()
	}
	return func(nodes ...*testNode) {
		c.crash(nodes...)
		for _, node := range nodes {
			node.disk = backups[node].clone()
		}
	}
}

func TestOperatorRecoversFromColdCopy(t *testing.T) {
	for _, test := range []struct{ voterCount, startedCount int }{{1, 1}, {2, 2}, {3, 2}, {3, 3}, {5, 3}, {5, 5}} {
		c, _ := newRunningCluster(t, test.voterCount, 1, Config{})
		restore, commitCount, started := c.copyDisks(), len(c.committed), c.nodes[:test.startedCount]
		// The harness fails if a second leader uses the term that follows this restart.
		c.crash(c.nodes...)
		c.start(c.nodes...)
		c.waitUntilPromoted(c.nodes...)
		restore(c.nodes...)
		c.forgetCommitsAfter(commitCount)
		c.start(started...)
		c.expectNoLeader()
		c.expectRecovery(RecoveryAcceptOld, started...)
		started[0].core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(started...)
		c.commitCommand()
		c.expectRecovery(RecoveryNone, started...)
	}
}

// The old disks are a majority, and need an import that outlasts the command.
func TestAcceptedOldDisksElectLongestReachableLog(t *testing.T) {
	for seed := range uint64(20) {
		c, current := newRunningCluster(t, 3, seed, Config{MaxLogBytes: 2000})
		restore, old := c.copyDisks(), c.getOtherNodes(current)
		c.runWithLoad(100*time.Millisecond, 100)
		restore(old...)
		c.start(old...)
		c.route = func(m *Message) time.Duration {
			if m.From == current.id {
				return 30 * time.Millisecond
			}
			return 0
		}
		c.runFor(2 * time.Second)
		c.expectRecovery(RecoveryAcceptOld, c.nodes...)
		c.nodes[seed%3].core.AcceptUnverifiedDisks()
		c.runFor(time.Duration(seed%2) * 15 * time.Second)
		c.waitUntilPromoted(c.nodes...)
		if c.getLeader() != current {
			c.failf("member %d does not lead", current.id)
		}
	}
}

func TestOperatorAcceptsReplacedMachineAndMemberWithLostWritesStops(t *testing.T) {
	for _, loadAfterAcceptance := range []time.Duration{0, 10 * time.Millisecond, 200 * time.Millisecond} {
		for seed := range uint64(10) {
			c, leader := newRunningCluster(t, 3, seed, Config{})
			old, replacement := c.promoteReplacement(leader)
			laggard, commitCount := c.getOtherNodes(leader, replacement)[0], len(c.committed)
			c.crash(laggard)
			c.runWithLoad(50*time.Millisecond, 0)
			c.crash(replacement)
			c.isolate(leader)
			c.runFor(time.Second)
			leader.core.log.trimPrefix(leader.core.log.commitIndex, int(seed)*1000)
			c.forgetCommitsAfter(commitCount)
			c.assignAddress(old)
			c.start(laggard)
			c.expectNoLeader()
			[]*testNode{old, laggard}[seed%2].core.AcceptUnverifiedDisks()
			// The old disk needs an import if the restarted member retains no applied entry.
			c.waitUntilPromoted(old, laggard)
			c.commitCommand()
			c.runWithLoad(loadAfterAcceptance, 0)
			c.runFor(time.Second)
			if old.core.trust.isAccepted || old.core.getOwnVoteStatus() != DiskVerified {
				c.failf("the accepted disk was not promoted")
			}
			lastIndex := leader.disk.getLastIndex()
			c.heal()
			c.runUntil("the member stops", time.Second, func() bool { return errors.Is(leader.core.Status().Failure, ErrCommittedConflict) })
			c.commitCommand()
			if leader.disk.getLastIndex() != lastIndex {
				c.failf("the log of the member with the lost writes has changed")
			}
		}
	}
}

func TestConflictWithDeposedLeaderDoesNotStopMember(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	follower := c.getOtherNodes(leader)[0].core
	index, term := follower.log.commitIndex, follower.term+1
	for _, commitIndex := range []uint64{index - 1, index} {
		follower.Step(c.now, Message{Type: MessageAppend, From: leader.id, To: follower.config.ID, Term: term, Index: index, LogTerm: term, CommitIndex: commitIndex, Extension: supportedExtension})
		if failure := follower.Status().Failure; (failure != nil) != (commitIndex == index) {
			t.Errorf("conflict at index %d with commit index %d: failure=%v", index, commitIndex, failure)
		}
	}
}

func TestOperatorRecoversBareMajorityWithoutTokenHolder(t *testing.T) {
	c, running := newBareMajority(t, 3, 1)
	c.stopCleanly(running[0])
	c.crash(running[1])
	started := c.getOtherNodes(running[1])
	c.start(started...)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptUnverified, started...)
	started[0].core.AcceptUnverifiedDisks()
	c.waitUntilPromoted(started...)
}

// The copy's own configuration does not show that it is mismatched.
func TestMismatchedCopyReportsThatAcceptanceCanLoseWrites(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	restore, copied := c.copyDisks(), c.getOtherNodes(leader)[0]
	c.cutPower(copied)
	c.start(copied)
	c.waitUntilPromoted(copied)
	c.cutPower(c.getOtherNodes(leader)...)
	restore(copied)
	c.start(copied)
	c.runFor(2 * time.Second)
	c.expectRecovery(RecoveryAcceptOld, leader, copied)
}

// The operator is wrong: one disk is an old copy, and forms a majority with a member that lags.
func TestAcceptedUnverifiedDisksElectLongestReachableLog(t *testing.T) {
	for seed := range uint64(20) {
		c, leader := newRunningCluster(t, 5, seed, Config{})
		restore, others := c.copyDisks(), c.getOtherNodes(leader)
		copied, absent := others[0], others[1]
		c.crash(others[2:]...)
		c.commitCommand()
		c.stopCleanly(copied)
		c.start(copied)
		c.waitUntilPromoted(copied)
		c.cutPower(c.nodes...)
		restore(copied)
		c.start(c.getOtherNodes(absent)...)
		c.expectNoLeader()
		for _, node := range c.getOtherNodes(absent) {
			node.core.AcceptUnverifiedDisks()
		}
		c.waitUntilPromoted(c.getOtherNodes(absent)...)
		c.commitCommand()
	}
}

func TestStatusAsksAgainIfAcceptedMemberRestarts(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	follower, restoreFollower := c.getOtherNodes(leader)[0], c.copyDisks()
	c.commitCommand()
	restoreLeader, commitCount := c.copyDisks(), len(c.committed)
	c.commitCommand()
	restoreFollower(follower)
	restoreLeader(leader)
	c.forgetCommitsAfter(commitCount)
	c.start(c.nodes...)
	c.expectNoLeader()
	leader.core.AcceptUnverifiedDisks()
	c.runUntil("the command has reached the follower", time.Second, func() bool { return follower.core.trust.isAccepted })
	c.crash(leader)
	c.start(leader)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptOld, c.nodes...)
}

// The copy's configuration has no other voter, so its own poll finds no longer log.
func TestAcceptedOldDiskYieldsToLongerLogOutsideItsConfiguration(t *testing.T) {
	c, first := newRunningCluster(t, 1, 1, Config{})
	restore := c.copyDisks()
	second := c.addMember(false)
	c.start(second)
	c.runFor(time.Second)
	restore(first)
	c.cutPower(second)
	c.start(c.nodes...)
	c.expectNoLeader()
	c.block(func(m *Message) bool { return m.To == second.id })
	first.core.AcceptUnverifiedDisks()
	c.expectNoLeader()
	c.heal()
	c.waitUntilPromoted(c.nodes...)
}

func TestErasureDuringResizeReportsThatAcceptanceCanLoseWrites(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	leader.core.leader.reconfigurer.resizeDeadline = leader.core.clock + time.Second
	leader.core.leader.reconfigurer.appendResizing(true)
	c.runFor(20 * time.Millisecond)
	c.crash(leader)
	c.erase(c.getOtherNodes(leader)[0])
	c.start(c.nodes...)
	c.expectNoLeader()
	c.expectRecovery(RecoveryAcceptOld, c.nodes...)
	leader.core.AcceptUnverifiedDisks()
	c.waitUntilPromoted(c.nodes...)
}

func TestCommandHasNoEffectUnlessStatusNamesIt(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	c.cutPower(c.nodes...)
	c.erase(c.nodes[1])
	for index, expected := range []RecoveryAction{RecoveryStartMembers, RecoveryRestore} {
		c.start(c.nodes[index])
		c.expectNoLeader()
		c.expectRecovery(expected, c.nodes[:index+1]...)
		c.nodes[0].core.AcceptUnverifiedDisks()
		c.expectNoLeader()
		if c.nodes[0].core.Status().DiskStatus != DiskUnverified {
			c.failf("the command changed the disk status")
		}
	}
}

// While it syncs its own vote, the member with the longest log neither polls nor answers.
func TestAcceptedOldDisksWaitForLongestLogOnSlowDisk(t *testing.T) {
	for _, oldVoterCount := range []int{1, 2} {
		c, _ := newRunningCluster(t, oldVoterCount, 1, Config{})
		restore, current := c.copyDisks(), c.addMember(false)
		c.start(current)
		c.runFor(time.Second)
		restore(c.getOtherNodes(current)...)
		c.cutPower(current)
		c.start(c.nodes...)
		c.expectNoLeader()
		current.syncLatency = 2 * time.Second
		for _, node := range c.nodes {
			node.core.AcceptUnverifiedDisks()
		}
		c.runFor(5 * time.Second)
		current.syncLatency = time.Millisecond
		c.waitUntilPromoted(c.nodes...)
	}
}

// The operator has given up only the writes that no member had at the time of the command.
func TestLossOfLongestLogAfterCommandNeedsAnotherCommand(t *testing.T) {
	for commandIndex := range 2 {
		c, current := newRunningCluster(t, 3, 1, Config{})
		old, restoreShorter := c.getOtherNodes(current), c.copyDisks()
		c.commitCommand()
		c.runFor(50 * time.Millisecond)
		restoreLonger, commitCount := c.copyDisks(), len(c.committed)
		c.runWithLoad(50*time.Millisecond, 0)
		c.crash(current)
		restoreShorter(old[0])
		restoreLonger(old[1])
		c.start(c.nodes...)
		c.expectNoLeader()
		old[commandIndex].core.AcceptUnverifiedDisks()
		c.crash(current)
		c.expectNoLeader()
		c.expectRecovery(RecoveryAcceptOld, old...)
		c.forgetCommitsAfter(commitCount)
		old[commandIndex].core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(old...)
	}
}

// The promotion of an accepted disk names a generation that the leader regarded as mismatched until then.
func TestDelayedMismatchedDiskMessageKeepsAcceptedDiskPromoted(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	restore, others := c.copyDisks(), c.getOtherNodes(leader)
	copied, absent := others[0], others[1]
	c.cutPower(copied)
	c.start(copied)
	c.waitUntilPromoted(copied)
	c.crash(absent)
	restore(copied)
	c.runUntil("the leader steps down", leader.core.getTimeout(isolationTimeouts+1), func() bool { return c.getLeader() == nil })
	c.start(copied)
	c.runFor(2 * time.Second)
	c.expectRecovery(RecoveryAcceptOld, copied)
	copied.core.AcceptUnverifiedDisks()
	c.isolate(copied)
	c.start(absent)
	c.commitCommand()
	c.route = func(m *Message) time.Duration {
		return map[MessageType]time.Duration{MessageAppend: 50 * time.Millisecond, MessageMismatchedDisk: time.Second}[m.Type]
	}
	c.waitUntilPromoted(copied)
	for end := c.now + 2*time.Second; c.now < end; c.step() {
		if status := copied.core.Status().DiskStatus; status != DiskVerified {
			c.failf("member %d has disk status %q, expected %q", copied.id, status, DiskVerified)
		}
	}
	c.crash(c.getLeader())
	c.commitCommand()
}
