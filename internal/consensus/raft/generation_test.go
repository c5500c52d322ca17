package raft

import (
	"slices"
	"testing"
	"time"
)

// promoteReplacement replaces a follower's machine, and returns the old and the new one.
func (c *testCluster) promoteReplacement(leader *testNode) (old, replacement *testNode) {
	old = c.getOtherNodes(leader)[0]
	replacement = c.replaceMachine(old)
	c.start(replacement)
	c.acceptStaleSecondVoter(leader)
	c.waitUntilPromoted(replacement)
	return old, replacement
}

func TestReplacedMachineCannotLoseAcknowledgedWrite(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, isRestarted := range []bool{false, true} {
			c, leader := newRunningCluster(t, voterCount, 1, Config{})
			old, replacement := c.promoteReplacement(leader)
			laggards := c.getOtherNodes(leader, replacement)[:voterCount/2]
			holders := c.getOtherNodes(append(slices.Clone(laggards), replacement)...)
			c.crash(laggards...)
			c.commitCommand()
			c.crash(c.nodes...)
			c.assignAddress(old)
			if isRestarted {
				c.crash(old)
				c.start(old)
			}
			c.start(laggards...)
			c.expectNoLeader()
			c.expectRecovery(RecoveryAcceptOld, old, laggards[0])
			c.start(holders...)
			c.runUntil("the old disk is stale", 5*time.Second, func() bool { return old.core.Status().DiskStatus == DiskStale })
			c.waitUntilPromoted(c.nodes...)
		}
	}
}

// The old leader's side has the member that the other side can do without.
func TestReplacedLeaderThatKeepsRunningCommitsNothing(t *testing.T) {
	c, old := newRunningCluster(t, 3, 1, Config{})
	old.isPaused = true
	replacement := c.replaceMachine(old)
	c.start(replacement)
	c.waitUntilPromoted(replacement)
	leader := c.getLeader()
	partner := c.getOtherNodes(leader, replacement)[0]
	partner.addresses = map[uint64]*testNode{old.id: old}
	old.isPaused = false
	c.block(func(m *Message) bool {
		isFromOldSide := m.From == partner.id || m.Incarnation == old.core.config.Incarnation
		return m.To == leader.id && isFromOldSide || m.To == partner.id && !isFromOldSide
	})
	c.runWithLoad(3*time.Second, 0)
	if partner.core.Status().Leader != 0 || old.core.Status().Leader != 0 {
		c.failf("the side of the replaced machine has a leader")
	}
	c.commitCommand()
}

// The replaced machine still regards itself as promoted.
func TestReplacedMachineHelpsNoLeader(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	old, replacement := c.promoteReplacement(leader)
	c.block(func(m *Message) bool { return m.Type == MessageMismatchedDisk })
	c.assignAddress(old)
	c.runFor(time.Second)
	c.crash(replacement, c.getOtherNodes(leader, old)[0])
	commitCount := len(c.committed)
	c.runWithLoad(time.Second, 0)
	if len(c.committed) != commitCount {
		c.failf("a foreign disk's acknowledgements counted")
	}
	// Its own log now names the replacement, so its vote must not count for itself either.
	c.expectNoLeader()
}

func TestDelayedMismatchedDiskMessageIsIgnored(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	var delayed Message
	c.block(func(m *Message) bool {
		if m.Type == MessageMismatchedDisk {
			delayed = *m
		}
		return false
	})
	_, replacement := c.promoteReplacement(leader)
	replacement.core.Step(c.now, delayed)
	if replacement.core.Status().DiskStatus != DiskVerified {
		c.failf("a promoted disk became stale")
	}
}

func TestPromotionNamesOnlySyncedGeneration(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	rebooted := c.getOtherNodes(leader)[0]
	c.cutPower(rebooted)
	c.start(rebooted)
	rebooted.isDiskHung = true
	c.runFor(time.Second)
	c.cutPower(c.nodes...)
	c.start(c.nodes...)
	c.waitUntilPromoted(c.nodes...)
}

func TestCopyFromBeforeRebootIsMismatched(t *testing.T) {
	c, leader := newRunningCluster(t, 5, 1, Config{})
	c.setCopyLimit(NewCopyLimit(1))
	follower := c.getOtherNodes(leader)[0]
	backup := follower.disk.clone()
	c.cutPower(follower)
	c.start(follower)
	c.waitUntilPromoted(follower)
	c.cutPower(c.nodes...)
	follower.disk = backup
	c.start(c.getOtherNodes(leader)...)
	c.expectNoLeader()
	c.start(leader)
	c.waitUntilPromoted(c.nodes...)
}

func TestBothReplacedMachinesOfTwoVotersElectNoLeader(t *testing.T) {
	c, leader := newRunningCluster(t, 2, 1, Config{})
	first, replacement := c.promoteReplacement(leader)
	c.crash(first)
	c.waitUntilAcceptanceEnds()
	c.crash(leader)
	second, _ := c.promoteReplacement(replacement)
	c.crash(c.nodes...)
	c.assignAddress(first)
	c.assignAddress(second)
	c.start(first, second)
	c.expectNoLeader()
}

func TestReplacementIsNotPromotedWhileNamedDiskAnswers(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	old := c.getOtherNodes(leader)[0]
	replacement := c.replaceMachine(old)
	c.start(replacement)
	for index := range 40 {
		leader.addresses = map[uint64]*testNode{old.id: []*testNode{old, replacement}[index%2]}
		c.runFor(100 * time.Millisecond)
	}
	if replacement.core.Status().IsPromoted || old.core.trust.status == DiskStale {
		c.failf("the replacement was promoted")
	}
	c.waitUntilPromoted(replacement)
}

func TestDelayedMessagesOfReplacedDiskDoNotPromoteIt(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	var recorded []Message
	c.block(func(m *Message) bool {
		if m.DiskStatus == DiskStale && m.To == leader.id {
			recorded = append(recorded, *m)
		}
		return false
	})
	c.promoteReplacement(leader)
	c.heal()
	_, current := c.promoteReplacement(leader)
	expected := current.core.trust.getReport().getNewestGeneration()
	c.crash(current)
	delayed := recorded[len(recorded)-1]
	for range 200 {
		delayed.CommitIndex = leader.core.log.commitIndex
		leader.core.Step(c.now, delayed)
		c.runFor(5 * time.Millisecond)
	}
	if named := leader.core.Status().Configuration.getGeneration(current.id); named != expected {
		c.failf("the configuration names generation %d, expected %d", named, expected)
	}
}

// Bug 2670.
func TestDelayedReportOfAcceptedDiskDoesNotUndoItsLaterPromotion(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	follower := c.getOtherNodes(leader)[0]
	var delayed Message
	c.block(func(m *Message) bool {
		if m.Type == MessageHeartbeatResponse && m.From == follower.id && m.Flags.has(FlagAccepted) && !m.Flags.has(FlagLacksGeneration) && delayed.From == 0 {
			delayed = *m
		}
		return false
	})
	getNamedGeneration := func() uint64 { return leader.core.Status().Configuration.getGeneration(follower.id) }
	// A repetition of the operator's command arrives after the first promotion.
	for range 2 {
		previous := getNamedGeneration()
		follower.core.recovery.acceptOwnDisk(RecoveryAcceptOld, requiredLog{})
		c.runUntil("the accepted disk is promoted", time.Second, func() bool { return getNamedGeneration() != previous && !follower.core.trust.isAccepted })
	}
	if delayed.From == 0 {
		t.Fatal("no heartbeat response had FlagAccepted")
	}
	expected := getNamedGeneration()
	c.isolate(follower)
	delayed.CommitIndex, delayed.ReceivedIndex = leader.core.log.commitIndex, leader.core.log.getLastIndex()
	leader.core.Step(c.now, delayed)
	c.runFor(20 * time.Millisecond)
	if named := getNamedGeneration(); named != expected {
		c.failf("the configuration names generation %d, expected %d", named, expected)
	}
}

// After the power loss only the promoted member knows that its promotion is committed.
func TestLeaderWithOldCommitIndexMakesNoDiskStale(t *testing.T) {
	for seed := range uint64(10) {
		c, leader := newRunningCluster(t, 3, seed, Config{})
		c.promoteReplacement(leader)
		c.cutPower(c.nodes...)
		c.block(func(m *Message) bool {
			if m.DiskStatus == DiskStale {
				c.failf("member %d is stale", m.From)
			}
			return false
		})
		c.start(c.nodes...)
		c.waitUntilPromoted(c.nodes...)
	}
}

// Between two series of reboots, an entry that the disk never receives names one of its generations.
func TestRepeatedRebootsWithoutLeaderKeepDiskUsable(t *testing.T) {
	c, rebooted := newRunningCluster(t, 3, 1, Config{})
	for index := range 4 * maxGenerations {
		c.cutPower(c.nodes...)
		c.start(rebooted)
		c.runFor(10 * time.Millisecond)
		if index == 2*maxGenerations {
			c.block(func(m *Message) bool { return m.Type == MessageAppend && m.To == rebooted.id })
			rebooted.core.SetDegraded(true)
			c.start(c.getOtherNodes(rebooted)...)
			c.runFor(500 * time.Millisecond)
			c.heal()
		}
	}
	c.start(c.getOtherNodes(rebooted)...)
	c.waitUntilPromoted(c.nodes...)
	if len(rebooted.disk.hardState.Generations) != 1 {
		c.failf("the list has %d generations, expected 1", len(rebooted.disk.hardState.Generations))
	}
}

func TestListOfGenerationsIsBounded(t *testing.T) {
	_, leader := newRunningCluster(t, 1, 1, Config{})
	for range 2 * maxGenerations {
		leader.core.trust.drawGeneration()
	}
	if count := len(leader.core.trust.generations); count != maxGenerations || leader.core.getOwnVoteStatus() != DiskVerified {
		t.Errorf("the list has %d generations, expected %d that include the named one", count, maxGenerations)
	}
}

// Such a leader's latest configuration may be overwritten, and its committed one outdated.
func TestLeaderMakesNoDiskStaleBeforeCommitInItsTerm(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	old, _ := c.promoteReplacement(leader)
	c.runWithLoad(50*time.Millisecond, 0)
	c.crash(c.nodes...)
	c.assignAddress(old)
	c.block(func(m *Message) bool { return m.Type == MessageAppend })
	c.start(c.getOtherNodes(old)...)
	c.runUntil("the replaced machine follows a leader", time.Second, func() bool {
		return c.getLeader() != nil && old.core.term == c.getLeader().core.term && old.core.leaderID != 0
	})
	c.runFor(time.Second)
	if old.core.Status().DiskStatus == DiskStale {
		c.failf("a leader without a commit made a disk stale")
	}
	c.heal()
	c.runUntil("the disk is stale", 5*time.Second, func() bool { return old.core.Status().DiskStatus == DiskStale })
}
