package raft

import (
	"testing"
	"time"
)

// recoverWithoutImporter gives up the entries after kept, up to abandoned, while importer is down and behind the leader's log.
func recoverWithoutImporter(t *testing.T) (c *testCluster, importer *testNode, kept, abandoned LogEnd) {
	c, leader := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	importer = c.getOtherNodes(leader)[0]
	c.crash(importer)
	c.runWithLoad(300*time.Millisecond, 100)
	c.runFor(50 * time.Millisecond)
	restore, kept := c.copyDisks(), leader.core.log.getEnd()
	c.runWithLoad(20*time.Millisecond, 0)
	abandoned = leader.core.log.getEnd()
	c.acceptColdCopy(restore, int(kept.Index), c.getOtherNodes(importer)...)
	return c, importer, kept, abandoned
}

func TestRestartedImporterWithoutLeaderRejectsAbandonedSource(t *testing.T) {
	c, importer, kept, abandoned := recoverWithoutImporter(t)
	c.start(importer)
	c.runUntil("the member knows the recovery", time.Second, func() bool { return importer.core.IsAbandoned(abandoned) })
	// The first source had not applied the recovery entry, so its chunks exclude no later source.
	importer.disk.isImporting, importer.disk.observedIndex = true, kept.Index
	c.crash(importer)
	c.start(importer)
	if !importer.core.IsAbandoned(abandoned) {
		t.Errorf("IsAbandoned(%+v) = false after a restart, expected true", abandoned)
	}
	core := importer.core
	core.election.enterTerm(core.term + minSkippedTerms)
	if !core.IsAbandoned(abandoned) {
		t.Errorf("IsAbandoned(%+v) = false in a later term, expected true", abandoned)
	}
	// The second entry follows a later recovery, which gave up the known one.
	for _, entry := range []LogEnd{kept, {kept.Index, core.term}} {
		if core.IsAbandoned(entry) {
			t.Errorf("IsAbandoned(%+v) = true, expected false", entry)
		}
	}
	core.handleHeartbeat(&Message{Type: MessageHeartbeat, From: c.getLeader().id, Term: core.term})
	if core.IsAbandoned(abandoned) || len(core.ListImportRecoveries()) > 0 {
		t.Errorf("the recovery entries %+v apply under a leader that has not sent them", core.ListImportRecoveries())
	}
}
