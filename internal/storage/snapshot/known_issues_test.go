package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// The only response needs 48 s, and its bytes flow all the time.
func TestImportFinishesIfOneResponseOutlastsTheReceiverTimeout(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1412, "the import has not finished")
	synctest.Test(t, func(t *testing.T) {
		log := newTestLog(t, 1)
		log.commitPuts(0, 1, 3<<20)
		requireImportWithin(t, 5*time.Minute, log, []int{64 << 10}, func() []uint64 { return []uint64{0} })
	})
}

// The leader compacts the revisions that are in the gaps of all members.
func TestAppliedRevisionsAreNoGapAfterThousandsOfImports(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 601, "which the member has applied")
	const gapCount = 4098
	log := newTestLog(t, 1)
	log.raiseClusterVersion(version.Cluster3)
	log.commitPuts(0, 5, 10)
	member, gapEnds := newGappedMember(t, log, gapCount)
	// Only the lowest gap is reported, so the compaction ends all but the last two.
	log.commit(state.NewCompactCommand(gapEnds[gapCount-3] + 1))
	member.follow(log, log.getLastIndex())
	appliedRevision := gapEnds[gapCount-2] + 1
	if first, last := member.getMachine().Store().GetHistoryGap(); first <= appliedRevision && appliedRevision <= last {
		t.Errorf("the gap [%d, %d] has revision %d, which the member has applied", first, last, appliedRevision)
	}
}

// The receiver cannot tell whether an unrecorded recovery abandoned the entries that it applied below cluster version 3.
func TestImportAfterOldClusterVersionKeepsKeysAcrossLosslessRecovery(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1600, "the import started again")
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 40, 10)
	member.follow(log, 10)
	log.raiseClusterVersion(version.Cluster4)
	log.recoveryIndex = log.getLastIndex() + 1
	log.commitPuts(40, 50, 10)
	member.receiver.config.GetRecoveries = func() raft.RecoveryList { return newRecoveryList(log) }
	for member.receiver.BeginImport(log.getLastIndex()); member.receiver.GetPhase() != PhaseFinal; {
		require.NoError(t, member.runStream(log))
	}
	require.NoError(t, member.runStream(log))
	if member.receiver.IsImporting() {
		t.Error("the import started again at its cutover")
	}
}
