package raft

import (
	"errors"
	"testing"
	"time"
)

// acceptColdCopy restores nodes to the copy that has commitCount entries, and recovers them as the operator does.
func (c *testCluster) acceptColdCopy(restore func(...*testNode), commitCount int, nodes ...*testNode) {
	c.t.Helper()
	c.crash(c.nodes...)
	restore(nodes...)
	c.forgetCommitsAfter(commitCount)
	c.packets = nil
	c.start(nodes...)
	c.expectNoLeader()
	nodes[0].core.AcceptUnverifiedDisks()
	c.waitUntilPromoted(nodes...)
}

// expectStopWithLostWrites connects returned, which is paused, and requires that only it stops, with its log unchanged.
func (c *testCluster) expectStopWithLostWrites(returned *testNode) {
	c.t.Helper()
	leader, lastIndex := c.getLeader(), returned.disk.getLastIndex()
	term := leader.core.term
	c.assignAddress(returned)
	returned.isPaused = false
	c.runFor(2 * time.Second)
	if status := returned.core.Status(); !errors.Is(status.Failure, ErrCommittedConflict) || status.NeedsSnapshot || status.LastIndex != lastIndex {
		c.failf("expected member %d to stop at index %d, without an import", returned.id, lastIndex)
	}
	c.expectLeader(leader, term)
}

// detachFollower pauses a follower, and takes it out of the cluster's list of machines.
func (c *testCluster) detachFollower() (detached *testNode, others []*testNode) {
	detached = c.getOtherNodes(c.getLeader())[0]
	c.runFor(50 * time.Millisecond)
	detached.isPaused = true
	return detached, c.getOtherNodes(c.replaceMachine(detached))
}

func TestMemberWithLostWritesStopsAfterLeaderHasTrimmedItsLog(t *testing.T) {
	for _, lostLoad := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
		restore, commitCount := c.copyDisks(), len(c.committed)
		c.runWithLoad(lostLoad, 100)
		current, others := c.detachFollower()
		c.acceptColdCopy(restore, commitCount, others...)
		c.runWithLoad(300*time.Millisecond, 100)
		c.expectStopWithLostWrites(current)
	}
}

func TestLaggingMemberImportsAfterElectionWithOldDisks(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	restore, commitCount, lagging := c.copyDisks(), len(c.committed), c.getOtherNodes(leader)[0]
	c.crash(lagging)
	c.commitCommand()
	c.acceptColdCopy(restore, commitCount, c.getOtherNodes(lagging)...)
	// The first import starts before that election's entry, and the second one after it.
	for range 2 {
		c.crash(lagging)
		c.runWithLoad(300*time.Millisecond, 100)
		c.start(lagging)
		c.waitUntilPromoted(lagging)
	}
	if c.importCount < 2 {
		c.failf("%d imports, expected at least 2", c.importCount)
	}
}

// One member misses the second restore, and returns with the terms of the first.
func TestSecondRestoreOfColdCopySupersedesFirst(t *testing.T) {
	for seed := range uint64(10) {
		c, _ := newRunningCluster(t, 3, seed, Config{})
		restore, commitCount := c.copyDisks(), len(c.committed)
		c.runWithLoad(20*time.Millisecond, 0)
		c.acceptColdCopy(restore, commitCount, c.nodes...)
		c.runWithLoad(20*time.Millisecond, 0)
		missed, others := c.detachFollower()
		c.acceptColdCopy(restore, commitCount, others...)
		c.expectStopWithLostWrites(missed)
	}
}

// The copy dates from a time when its member and the erased one were the two voters.
func TestEmptyDiskDoesNotElectOldCopyOfRemovedMember(t *testing.T) {
	c, erased := newRunningCluster(t, 2, 1, Config{})
	restore, removed := c.copyDisks(), c.getOtherNodes(erased)[0]
	current := c.addMember(true)
	c.start(current)
	c.waitUntilPromoted(current)
	c.expectChange(ChangePromote, Member{ID: current.id}, nil)
	c.expectChange(ChangeRemove, Member{ID: removed.id}, nil)
	c.commitCommand()
	erased.initialConfiguration = erased.core.members.getLatest()
	c.cutPower(c.nodes...)
	c.erase(erased)
	restore(removed)
	c.runFor(time.Second)
	c.start(erased, removed)
	c.expectNoLeader()
	removed.core.AcceptUnverifiedDisks()
	c.expectNoLeader()
}

// The copy of a deposed leader has more uncommitted entries than the returning member has entries at all.
func TestMemberWithLostWritesStopsIfItsLogEndsBeforeRecoveryEntry(t *testing.T) {
	c, deposed := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	c.isolate(deposed)
	c.runWithLoad(50*time.Millisecond, 0)
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.crash(deposed)
	c.commitCommand()
	c.heal()
	current := c.getOtherNodes(deposed, c.getLeader())[0]
	c.runFor(50 * time.Millisecond)
	current.isPaused = true
	c.acceptColdCopy(restore, commitCount, c.getOtherNodes(c.replaceMachine(current))...)
	c.runWithLoad(300*time.Millisecond, 100)
	c.expectStopWithLostWrites(current)
}

func TestMemberWithLostWritesStopsUnderRestartedLeader(t *testing.T) {
	for seed := range uint64(10) {
		s := newCopyScenario(t, seed, Config{MaxLogBytes: 4000})
		s.recoverWithoutCurrent()
		s.runWithLoad(300*time.Millisecond, 100)
		s.crash(s.restored, s.lagging)
		s.start(s.restored, s.lagging)
		s.commitCommand()
		s.expectStopWithLostWrites(s.current)
	}
}

func TestMemberWithLostWritesStopsUnderLeaderThatImported(t *testing.T) {
	for seed := range uint64(10) {
		c, _ := newRunningCluster(t, 5, seed, Config{MaxLogBytes: 4000})
		restore, commitCount := c.copyDisks(), len(c.committed)
		c.runWithLoad(20*time.Millisecond, 0)
		current, others := c.detachFollower()
		c.acceptColdCopy(restore, commitCount, others...)
		importer := others[0]
		c.erase(importer)
		c.commitCommand()
		c.runWithLoad(300*time.Millisecond, 100)
		c.start(importer)
		c.waitUntilPromoted(importer)
		c.block(func(m *Message) bool { return m.Type == MessagePreVoteRequest && m.From != importer.id })
		c.runFor(50 * time.Millisecond)
		c.crash(others[1:]...)
		c.start(others[1:]...)
		c.commitCommand()
		c.expectStopWithLostWrites(current)
	}
}

// The leader's log starts before its recovery entry.
func TestLaggingMemberLearnsWhichEntriesRecoveryAbandoned(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	lagging := c.getOtherNodes(leader)[0]
	c.crash(lagging)
	c.runWithLoad(300*time.Millisecond, 100)
	c.runFor(50 * time.Millisecond)
	restore, kept := c.copyDisks(), leader.core.log.getEnd()
	c.runWithLoad(20*time.Millisecond, 0)
	abandoned := leader.core.log.getEnd()
	c.acceptColdCopy(restore, int(kept.Index), c.getOtherNodes(lagging)...)
	c.start(lagging)
	c.runUntil("the member needs an import", time.Second, func() bool { return lagging.core.Status().NeedsSnapshot })
	for entry, expected := range map[LogEnd]bool{kept: false, abandoned: true, c.getLeader().core.log.getEnd(): false} {
		if lagging.core.IsAbandoned(entry) != expected {
			c.failf("IsAbandoned(%+v) = %t", entry, !expected)
		}
	}
}
