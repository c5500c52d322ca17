package snapshot

import (
	"testing"

	"steadykv/internal/knownbug"
	"steadykv/internal/version"
)

// The leader's log starts before its recovery entry, and the member reaches only a source that missed the recovery.
func TestImportToIndexBeforeRecoveryRejectsAbandonedSource(t *testing.T) {
	knownbug.ExpectFailure(t, 711, "imported abandoned entries")
	abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
	member, logStart := newTestMember(t), recovered.getEntry(recovered.recoveryIndex-1)
	member.receiver.config.GetMinTerm = func() uint64 { return logStart.Term }
	member.receiver.config.GetComparedTerm = func() uint64 { return recoveryTerm }
	member.receiver.BeginImport(logStart.Index)
	var err error
	for err == nil && member.receiver.IsImporting() {
		err = member.runStream(abandoned)
	}
	if index := member.getMachine().Applied().Index; index > logStart.Index {
		t.Fatalf("imported abandoned entries up to index %d, expected at most index %d", index, logStart.Index)
	}
}
