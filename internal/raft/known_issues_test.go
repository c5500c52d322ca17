package raft

import (
	"testing"

	"steadykv/internal/knownbug"
	"steadykv/internal/version"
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
