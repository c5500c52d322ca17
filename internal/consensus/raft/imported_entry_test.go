package raft

import (
	"testing"
	"time"
)

// cutPowerDuringImport returns a stopped cluster whose first member is importing. restore returns disks to before that member fell behind.
func cutPowerDuringImport(t *testing.T, voterCount int, seed uint64) (c *testCluster, restore func(...*testNode), commitCount int) {
	c, _ = newRunningCluster(t, voterCount, seed, Config{MaxLogBytes: 4000})
	restore, commitCount = c.copyDisks(), len(c.committed)
	importer := c.nodes[0]
	c.crash(importer)
	c.commitCommand()
	c.runWithLoad(300*time.Millisecond, 100)
	c.runFor(50 * time.Millisecond)
	c.start(importer)
	c.runUntil("the import has begun", time.Second, func() bool {
		c.stepImport(importer, c.getLeader())
		return importer.disk.isImporting
	})
	c.cutPower(c.nodes...)
	c.packets = nil
	return c, restore, commitCount
}

func TestRecoveryThatNeedsImporterElectsNoLogBehindItsImport(t *testing.T) {
	for seed := range uint64(10) {
		c, restore, _ := cutPowerDuringImport(t, 3, seed)
		running, copied := c.nodes[:2], c.nodes[1]
		restore(copied)
		c.cutPower(copied)
		c.start(running...)
		c.expectNoLeader()
		c.expectRecovery(RecoveryRestore, running...)
		for _, node := range running {
			node.core.recovery.acceptOwnDisk(RecoveryAcceptUnverified, requiredLog{commandTime: node.core.clock})
		}
		c.expectNoLeader()
		c.start(c.nodes[2])
		c.waitUntilPromoted(c.nodes...)
	}
}

func TestImporterCountsInRecoveryBesideCurrentLog(t *testing.T) {
	for seed := range uint64(10) {
		c, _, _ := cutPowerDuringImport(t, 3, seed)
		running := c.nodes[:2]
		c.start(running...)
		c.expectNoLeader()
		c.expectRecovery(RecoveryAcceptUnverified, running...)
		running[1].core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(running...)
	}
}

func TestOldCopiesRecoverWithoutImporter(t *testing.T) {
	for seed := range uint64(10) {
		c, restore, commitCount := cutPowerDuringImport(t, 5, seed)
		copied := c.nodes[1:4]
		restore(copied...)
		c.cutPower(copied...)
		c.start(c.nodes[:4]...)
		c.expectNoLeader()
		c.expectRecovery(RecoveryAcceptUnverified, c.nodes[:4]...)
		c.forgetCommitsAfter(commitCount)
		copied[0].core.AcceptUnverifiedDisks()
		c.runUntil("a recovery entry is committed", 5*time.Second, func() bool { return len(c.committed) > commitCount })
		c.commitCommand()
	}
}

func TestImporterWithLostWritesStops(t *testing.T) {
	s := newCopyScenario(t, 1, Config{})
	s.current.core.BeginImport()
	s.recoverWithoutCurrent()
	s.commitCommand()
	s.expectStopWithLostWrites(s.current)
	if term := s.current.core.Status().ComparedTerm; MaySpanRecovery(0, term) {
		s.failf("ComparedTerm=%d, expected a term before the recovery", term)
	}
}

func TestImporterWithoutLostWritesContinuesAfterRecovery(t *testing.T) {
	for seed := range uint64(10) {
		c, _, _ := cutPowerDuringImport(t, 3, seed)
		importer, recovered := c.nodes[0], c.nodes[1:]
		c.start(recovered...)
		c.expectNoLeader()
		recovered[0].core.AcceptUnverifiedDisks()
		c.waitUntilPromoted(recovered...)
		c.start(importer)
		c.runFor(time.Second)
		if status, term := importer.core.Status(), c.getLeader().core.term; status.Failure != nil || status.ComparedTerm != term {
			c.failf("expected member %d to continue with ComparedTerm=%d", importer.id, term)
		}
		c.waitUntilPromoted(importer)
	}
}

// Three old copies elect a leader, and one fails before the first commit. The next quorum needs the importer, which no copy can serve.
func TestImporterDoesNotReelectLogBehindItsImport(t *testing.T) {
	c, restore, commitCount := cutPowerDuringImport(t, 5, 1)
	importer, copied := c.nodes[0], c.nodes[1:4]
	restore(copied...)
	c.cutPower(copied...)
	c.start(copied...)
	c.expectNoLeader()
	imported := c.getPosition(importer.disk.observedIndex)
	c.start(importer)
	importer.core.ObserveImportedEntry(LogEnd{imported.Index, imported.Term})
	c.isolate(importer)
	c.forgetCommitsAfter(commitCount)
	copied[0].core.AcceptUnverifiedDisks()
	c.runUntil("a copy leads", 5*time.Second, func() bool { return c.getLeader() != nil })
	elected := c.getLeader()
	c.crash(c.getOtherNodes(importer, elected)[0])
	c.expectNoLeader()
	c.heal()
	for end := c.now + 5*time.Second; c.now < end; c.step() {
		if c.now%time.Second == 0 {
			elected.core.AcceptUnverifiedDisks()
		}
		if leader := c.getLeader(); leader != nil {
			c.failf("member %d was elected behind the import at index %d", leader.id, imported.Index)
		}
	}
}

// The importer has applied no abandoned entry, but its chunks hold the only copy of some.
func TestImporterWithOnlyImportedLostWritesStops(t *testing.T) {
	c, restore, commitCount := cutPowerDuringImport(t, 3, 1)
	importer := c.nodes[0]
	imported := c.getPosition(importer.disk.observedIndex)
	c.acceptColdCopy(restore, commitCount, c.nodes[1:]...)
	c.start(importer)
	importer.core.ObserveImportedEntry(LogEnd{imported.Index, imported.Term})
	c.expectStopWithLostWrites(importer)
}
