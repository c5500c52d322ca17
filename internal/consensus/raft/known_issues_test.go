package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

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
