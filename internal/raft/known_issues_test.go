package raft

import (
	"testing"
	"time"

	"steadykv/internal/knownbug"
	"steadykv/internal/version"
)

func TestMemberWithLostWritesStopsUnderRestartedLeaderInClusterVersion1(t *testing.T) {
	knownbug.ExpectFailure(t, 694, "without an import")
	for seed := range uint64(10) {
		s := newCopyScenario(t, seed, Config{MaxVersion: version.Cluster1, MaxLogBytes: 4000})
		s.recoverWithoutCurrent()
		s.runWithLoad(300*time.Millisecond, 100)
		s.crash(s.restored, s.lagging)
		s.start(s.restored, s.lagging)
		s.commitCommand()
		s.expectStopWithLostWrites(s.current)
	}
}

// restored is not among the command's endpoints, and lagging passes the command on as release 0.2.0 does.
func TestCommandOnlyFromFirstReleaseKeepsWritesOfRunningVoter(t *testing.T) {
	knownbug.ExpectFailure(t, 712, "lacks committed index")
	s := newCopyScenario(t, 1, Config{MaxVersion: version.Cluster1})
	s.isolate(s.current)
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	s.restored.core.Step(s.now, Message{Type: MessageAcceptDisk, From: s.lagging.id, To: s.restored.id, Incarnation: s.lagging.core.config.Incarnation})
	s.expectNoLeader()
}

func TestImporterOfEarlierReleaseElectsNoLogBehindItsImport(t *testing.T) {
	knownbug.ExpectFailure(t, 693, "lacks committed index")
	c, restore, _ := cutPowerDuringImport(t, 3, 1)
	importer, copied := c.nodes[0], c.nodes[1]
	// An earlier release does not call ObserveImportedEntry.
	importer.disk.observedIndex = 0
	restore(copied)
	c.cutPower(copied)
	c.start(importer, copied)
	c.expectNoLeader()
	copied.core.AcceptUnverifiedDisks()
	c.expectNoLeader()
}

// Three old copies elect a leader, and one fails before the first commit. The next quorum needs the importer, which no copy can serve.
func TestImporterDoesNotReelectLogBehindItsImport(t *testing.T) {
	knownbug.ExpectFailure(t, 693, "was elected behind the import")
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

func TestUnobservedAcceptanceByEarlierReleaseRepeatsNoTerm(t *testing.T) {
	for name, isMajority := range map[string]bool{"majority": true, "late_peer": false} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, 101, "has two leaders")
			for seed := range uint64(40) {
				s := newCopyScenario(t, seed, Config{MaxVersion: version.Cluster2})
				s.crash(s.current)
				s.forgetCommitsAfter(s.commitCount)
				accepted := []*testNode{s.restored}
				if isMajority {
					// Members of one release do not run detectAcceptanceByEarlierRelease for each other.
					s.cutPower(s.lagging)
					accepted = append(accepted, s.lagging)
				} else {
					s.simulateEarlierRelease(s.restored)
				}
				s.start(accepted...)
				s.expectNoLeader()
				acceptDisksAsEarlierRelease(accepted...)
				if !isMajority {
					s.start(s.lagging)
				}
				s.commitCommand()
			}
		})
	}
}

// The importer has applied no abandoned entry, but its chunks hold the only copy of some.
func TestImporterWithOnlyImportedLostWritesStops(t *testing.T) {
	knownbug.ExpectFailure(t, 717, "to stop at index")
	c, restore, commitCount := cutPowerDuringImport(t, 3, 1)
	importer := c.nodes[0]
	imported := c.getPosition(importer.disk.observedIndex)
	c.acceptColdCopy(restore, commitCount, c.nodes[1:]...)
	c.start(importer)
	importer.core.ObserveImportedEntry(LogEnd{imported.Index, imported.Term})
	c.expectStopWithLostWrites(importer)
}
