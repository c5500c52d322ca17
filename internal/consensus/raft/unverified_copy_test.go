package raft

import (
	"testing"
	"time"
)

// copyScenario has three members. Only current has the entries after commitCount: lagging
// was down, and restored has an unverified copy of its earlier disk. Both are stopped.
type copyScenario struct {
	*testCluster
	restored, lagging, current *testNode
	commitCount                int
}

func newCopyScenario(t *testing.T, seed uint64, config Config) copyScenario {
	c, lagging := newRunningCluster(t, 3, seed, config)
	s := copyScenario{c, c.getOtherNodes(lagging)[0], lagging, c.getOtherNodes(lagging)[1], len(c.committed)}
	restore := c.copyDisks()
	c.crash(lagging)
	c.commitCommand()
	c.runWithLoad(20*time.Millisecond, 0)
	c.runFor(50 * time.Millisecond)
	restore(s.restored)
	c.cutPower(s.restored)
	c.packets = nil
	return s
}

func (s copyScenario) recoverWithoutCurrent() {
	s.t.Helper()
	s.current.isPaused = true
	s.replaceMachine(s.current)
	s.forgetCommitsAfter(s.commitCount)
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	s.expectRecovery(RecoveryAcceptUnverified, s.lagging)
	s.lagging.core.AcceptUnverifiedDisks()
	s.waitUntilPromoted(s.restored, s.lagging)
}

func TestRecoveryWithUnverifiedCopyRepeatsNoTerm(t *testing.T) {
	for seed := range uint64(10) {
		s := newCopyScenario(t, seed, Config{})
		s.recoverWithoutCurrent()
		s.commitCommand()
		s.expectStopWithLostWrites(s.current)
	}
}

func TestRecoveryWaitsForLongestLogOnHungDisk(t *testing.T) {
	for seed := range uint64(10) {
		s := newCopyScenario(t, seed, Config{})
		if seed%2 == 0 {
			// The first write of the new process never completes.
			s.crash(s.current)
			s.start(s.current)
		}
		s.current.isDiskHung = true
		s.start(s.restored, s.lagging)
		for range 8 {
			s.runFor(3 * time.Second)
			s.lagging.core.AcceptUnverifiedDisks()
		}
		s.current.isDiskHung = false
		s.waitUntilPromoted(s.nodes...)
	}
}

func TestMemberWithLostWritesStopsAfterSecondRecovery(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.runWithLoad(10*time.Millisecond, 100)
	current, others := c.detachFollower()
	for range 2 {
		c.acceptColdCopy(restore, commitCount, others...)
		c.runWithLoad(300*time.Millisecond, 100)
		c.runFor(50 * time.Millisecond)
		restore, commitCount = c.copyDisks(), len(c.committed)
		c.commitCommand()
	}
	c.expectStopWithLostWrites(current)
}

func TestMemberWithAbandonedEntriesGetsNoReadIndex(t *testing.T) {
	s := newCopyScenario(t, 1, Config{})
	s.recoverWithoutCurrent()
	// Without appends, the member does not find the conflict.
	s.block(func(m *Message) bool { return m.To == s.current.id && m.Type == MessageAppend })
	s.assignAddress(s.current)
	s.current.isPaused = false
	s.runFor(time.Second)
	leader := s.getLeader().core
	for _, node := range s.nodes {
		if isAbandoned := node == s.current; leader.HasMatchingPrefix(node.id) == isAbandoned || node.core.Status().MayHaveAbandonedEntries != isAbandoned {
			s.failf("member %d is not treated as isAbandoned=%t", node.id, isAbandoned)
		}
	}
}

func TestLongerLogWithOtherCredentialsIsReported(t *testing.T) {
	s := newCopyScenario(t, 1, Config{})
	s.runFor(3 * time.Second)
	s.current.core.SetAccessDigest(1)
	s.start(s.restored)
	s.runFor(time.Second)
	if s.restored.core.FindNewerCredentials() != s.current.id {
		s.failf("member %d does not know that member %d has newer credentials", s.restored.id, s.current.id)
	}
	s.restored.core.SetAccessDigest(1)
	if s.restored.core.FindNewerCredentials() != 0 {
		s.failf("equal credentials are reported as newer")
	}
}

// newClusterWithTwoCopies returns five members after a power loss. Only current has the last
// write, because two others were down and two have unverified copies of their earlier disks.
func newClusterWithTwoCopies(t *testing.T, seed uint64, limit CopyLimit) (c *testCluster, current *testNode) {
	c, current = newRunningCluster(t, 5, seed, Config{})
	c.setCopyLimit(limit)
	restore, others := c.copyDisks(), c.getOtherNodes(current)
	c.crash(others[:2]...)
	for range 2 {
		c.commitCommand()
	}
	c.cutPower(c.nodes...)
	restore(others[2:]...)
	c.packets = nil
	return c, current
}

func TestTwoCopiesDoNotOutvoteRunningMember(t *testing.T) {
	for seed := range uint64(20) {
		for _, limit := range []CopyLimit{AnyCopies, NewCopyLimit(1), NewCopyLimit(0)} {
			c, _ := newClusterWithTwoCopies(t, seed, limit)
			c.start(c.nodes...)
			c.waitUntilPromoted(c.nodes...)
		}
	}
}
