package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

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

func TestMemberWithLostWritesStopsUnderLeaderOfEarlierRelease(t *testing.T) {
	knownbug.ExpectFailure(t, 694, "without an import")
	s := newCopyScenario(t, 1, Config{MaxVersion: version.Cluster1, MaxLogBytes: 4000})
	s.recoverWithoutCurrent()
	s.runWithLoad(300*time.Millisecond, 100)
	// An earlier release sends no recovery entries in cluster version 1.
	s.route = func(m *Message) time.Duration {
		m.Extension.EarlierRecoveries = nil
		return 0
	}
	s.expectStopWithLostWrites(s.current)
}

// current is running, and its log is known to the operator, but it is cut off from its peers.
func TestCommandOfEarlierReleaseKeepsWritesOfRunningVoter(t *testing.T) {
	knownbug.ExpectFailure(t, 712, "lacks committed index")
	s := newCopyScenario(t, 1, Config{MaxVersion: version.Cluster2})
	s.isolate(s.current)
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	// An unused term keeps bug 101 from ending the test first.
	s.lagging.core.enterTerm(s.current.core.term + 1)
	acceptDisksAsEarlierRelease(s.restored)
	s.expectNoLeader()
}

func TestImporterThatMissedRecoveryRejectsAbandonedSource(t *testing.T) {
	knownbug.ExpectFailure(t, 711, "= false without a leader")
	c, importer, kept, abandoned := recoverWithoutImporter(t)
	importer.disk.isImporting, importer.disk.observedIndex = true, kept.Index
	c.isolate(importer)
	c.start(importer)
	c.runFor(time.Second)
	if !importer.core.IsAbandoned(abandoned) {
		t.Errorf("IsAbandoned(%+v) = false without a leader, expected true", abandoned)
	}
}
