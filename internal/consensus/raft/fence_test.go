package raft

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// blockEntriesTo lets only datagrams reach nodes, as if their catch-up never ended.
func (c *testCluster) blockEntriesTo(nodes ...*testNode) {
	c.block(func(m *Message) bool { return !m.IsDatagram() && slices.Contains(nodes, c.getNode(m.To)) })
}

// expectServiceWithin requires a commit and a confirmed read.
func (c *testCluster) expectServiceWithin(timeout time.Duration) {
	c.t.Helper()
	commitCount, readCount := len(c.committed), c.confirmedReadCount
	c.runUntil("a command is committed and a read is confirmed", timeout, func() bool {
		if leader := c.getLeader(); leader != nil && c.now%(20*time.Millisecond) == 0 {
			_ = c.propose(leader, 0) // ErrBusy is back pressure.
			c.requestRead(leader)
		}
		return c.confirmedReadCount > readCount && slices.ContainsFunc(c.committed[commitCount:], func(e *Entry) bool { return e.Type == EntryCommand })
	})
}

// reboot cuts the power of nodes, and starts them after downtime.
func (c *testCluster) reboot(downtime time.Duration, nodes ...*testNode) {
	c.cutPower(nodes...)
	c.runFor(downtime)
	c.start(nodes...)
}

// forEachReboot runs check with each set of rebooted members of 3 to 7 voters that starts with the leader or with its first
// follower. slow has the largest minority, from the other end.
func forEachReboot(t *testing.T, config Config, check func(c *testCluster, rebooted, slow []*testNode)) {
	for _, voterCount := range []int{3, 4, 5, 7} {
		for first := range 2 {
			for last := first; last < voterCount; last++ {
				c, leader := newRunningCluster(t, voterCount, uint64(2*last+first), config)
				c.name += fmt.Sprintf(" voters=%d rebooted=%d..%d", voterCount, first, last)
				nodes := append([]*testNode{leader}, c.getOtherNodes(leader)...)
				check(c, nodes[first:last+1], nodes[voterCount/2+1:])
			}
		}
	}
}

func TestRebootsBesideLaggingVotersNeedNoCatchUp(t *testing.T) {
	for _, downtime := range []time.Duration{0, 2 * time.Second} {
		forEachReboot(t, Config{}, func(c *testCluster, rebooted, lagging []*testNode) {
			c.blockEntriesTo(lagging...)
			c.commitCommand()
			c.reboot(downtime, rebooted...)
			c.expectServiceWithin(2 * time.Second)
			// The voters still lag at the next power loss.
			c.reboot(downtime, c.nodes...)
			c.expectServiceWithin(2 * time.Second)
			c.heal()
			c.waitUntilPromoted(c.nodes...)
		})
	}
}

func TestRebootsBesideImportingVotersNeedNoImport(t *testing.T) {
	forEachReboot(t, Config{MaxLogBytes: 2000}, func(c *testCluster, rebooted, importers []*testNode) {
		c.crash(importers...)
		c.runWithLoad(500*time.Millisecond, 100)
		c.start(importers...)
		for _, importer := range importers {
			c.runUntil("the import is due", time.Second, func() bool { return importer.core.Status().NeedsSnapshot })
			c.stepImport(importer, c.getLeader())
		}
		c.reboot(0, rebooted...)
		c.expectServiceWithin(2 * time.Second)
		c.waitUntilPromoted(c.nodes...)
	})
}

func TestRebootsBesideDistantVoterNeedOnlyItsRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
		forEachReboot(t, Config{}, func(c *testCluster, rebooted, slow []*testNode) {
			c.stepDuration = 5 * time.Millisecond
			c.now += c.stepDuration - c.now%c.stepDuration
			c.route = func(m *Message) time.Duration {
				if m.From == slow[0].id || m.To == slow[0].id {
					return roundTrip / 2
				}
				return 0
			}
			c.runFor(roundTrip)
			c.reboot(0, rebooted...)
			// The distant voter's timeout for its leader, a poll, a campaign and a fence, and a repetition after a split vote.
			c.expectServiceWithin(2*time.Second + 10*roundTrip)
		})
	}
}

// fenceScenario has three voters. leader and the copy of another disk have committed entries that fenced lacks.
// The original of that copy is paused, and lacks them too.
type fenceScenario struct {
	*testCluster
	leader, original, copied, fenced *testNode
}

func newFenceScenario(t *testing.T, seed uint64) fenceScenario {
	c, leader := newRunningCluster(t, 3, seed, Config{})
	s := fenceScenario{testCluster: c, leader: leader, original: c.getOtherNodes(leader)[0], fenced: c.getOtherNodes(leader)[1]}
	s.original.isPaused = true
	s.copied = c.replaceMachine(s.original)
	s.copied.disk = s.original.disk.clone()
	c.blockEntriesTo(s.fenced)
	c.start(s.copied)
	c.expectServiceWithin(time.Second)
	c.waitUntilPromoted(s.copied)
	return s
}

func TestFencedVoterElectsNoLogWithoutCommittedEntries(t *testing.T) {
	for name, restart := range map[string]func(s fenceScenario){
		"running":       func(fenceScenario) {},
		"after a crash": func(s fenceScenario) { s.crash(s.fenced); s.start(s.fenced) },
		"after a clean stop": func(s fenceScenario) {
			s.stopCleanly(s.fenced)
			s.start(s.fenced)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				s := newFenceScenario(t, seed)
				s.crash(s.leader, s.copied)
				s.assignAddress(s.original)
				s.packets, s.original.isPaused = nil, false
				s.heal()
				restart(s)
				s.expectNoLeader()
			}
		})
	}
}

func TestFencedVoterElectsLogWithItsFence(t *testing.T) {
	s := newFenceScenario(t, 1)
	s.crash(s.leader)
	s.heal()
	s.expectServiceWithin(time.Second)
}

func TestFenceEndsOnceItsEntryIsSynced(t *testing.T) {
	s := newFenceScenario(t, 1)
	s.heal()
	s.runFor(time.Second)
	if status := s.fenced.disk.hardState.DiskStatus; status != DiskVerified {
		t.Errorf("durable disk status=%v, expected %v", status, DiskVerified)
	}
}

func TestOperatorAcceptsFencedDisk(t *testing.T) {
	s := newFenceScenario(t, 1)
	s.crash(s.leader, s.copied)
	s.forgetCommitsAfter(int(s.fenced.core.log.getLastIndex()))
	s.assignAddress(s.original)
	s.packets, s.original.isPaused = nil, false
	s.heal()
	s.expectNoLeader()
	s.expectRecovery(RecoveryAcceptUnverified, s.original, s.fenced)
	s.original.core.AcceptUnverifiedDisks()
	s.expectServiceWithin(2 * time.Second)
}

func (c *testCluster) expectAbsentVoter(expected *testNode, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		if voters := node.core.Status().AbsentVoters; len(voters) != 1 || voters[0].ID != expected.id {
			c.failf("member %d reports the absent voters %v, expected member %d", node.id, voters, expected.id)
		}
	}
}

func TestVoterThatCannotConfirmFenceIsNamed(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	rebooted, hung := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
	hung.isDiskHung = true
	c.reboot(0, rebooted)
	commitCount := len(c.committed)
	c.runWithLoad(5*time.Second, 0)
	c.expectRecovery(RecoveryAcceptUnverified, leader)
	c.expectAbsentVoter(hung, leader)
	if len(c.committed) != commitCount {
		c.failf("%d entries were committed, expected none", len(c.committed)-commitCount)
	}
}

func TestVoterThatCannotVoteIsNamed(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		c, _ := newRunningCluster(t, 5, 1, Config{})
		absent, others := c.nodes[0], c.nodes[1:]
		c.cutPower(c.nodes...)
		c.start(others...)
		if isRunning {
			absent.isDiskHung = true
			c.start(absent)
		}
		c.expectNoLeader()
		c.expectAbsentVoter(absent, others...)
	}
}

// A holder's next process would be unverified, and could not confirm the token.
func TestFencedVoterHoldsNoToken(t *testing.T) {
	s := newFenceScenario(t, 1)
	s.crash(s.leader)
	s.stopCleanly(s.copied)
	if token := s.copied.disk.hardState.StopToken; token.Value != 0 {
		t.Errorf("the stopped member has the token %+v, expected none", token)
	}
}
