package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The history that the last recovery gives up has two recoveries. Further elections in the last one can hide the bug.
func TestRepeatedRecoveriesFromOneCopyRaiseTheRevision(t *testing.T) {
	knownbug.AllowFailure(t, 104, "did not rise")
	cluster, _ := stopWithUnverifiedCopy(t)
	recovered := cluster.Members[:2]
	recoverAndKill := func() int64 {
		startAfterReboot(t, cluster, recovered...)
		runOperatorCommand(t, cluster, recovered...)
		requireRecovery(t, cluster, recovered...)
		defer cluster.Kill()
		return cluster.ReadStatus(recovered[0]).Revision
	}
	for _, member := range recovered {
		cluster.CopyData(member)
	}
	recoverAndKill()
	lostRevision := recoverAndKill()
	for _, member := range recovered {
		cluster.RollBackData(member)
	}
	if revision := recoverAndKill(); revision <= lostRevision {
		t.Errorf("the revision did not rise: it is %d after lostRevision=%d", revision, lostRevision)
	}
}
