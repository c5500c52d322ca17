package snapshot

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

const recoveryTerm = 1 << 50

// newDivergentLogs returns two logs with a common prefix. recovered overwrites the first overwrittenCount of the 10 keys that abandoned has changed.
// It also repeats the last two abandoned writes at the same revisions, so lastWriteCheck finds no conflict.
func newDivergentLogs(t *testing.T, clusterVersion version.Cluster, overwrittenCount int) (abandoned, recovered *testLog) {
	return fillDivergentLogs(newTestLog(t, 1), newTestLog(t, 1), clusterVersion, overwrittenCount)
}

func fillDivergentLogs(abandoned, recovered *testLog, clusterVersion version.Cluster, overwrittenCount int) (_, _ *testLog) {
	for _, log := range []*testLog{abandoned, recovered} {
		if clusterVersion > version.Cluster1 {
			log.raiseClusterVersion(clusterVersion)
		}
		log.commitPuts(0, 20, 10)
	}
	abandoned.commitPuts(0, 10, 20)
	recovered.recoveryIndex = recovered.getLastIndex() + 1
	recovered.commitPuts(20, 30, 30)
	for _, log := range []*testLog{abandoned, recovered} {
		log.commitPuts(35, 37, 0)
	}
	recovered.commitPuts(30, 35, 30)
	recovered.commitPuts(20, 35, 30)
	recovered.commitPuts(0, overwrittenCount, 30)
	return abandoned, recovered
}

// runStream returns the first error of one whole stream from the machine of log.
func (m *testMember) runStream(log *testLog) error {
	return m.runSourceStream(&Source{Machine: log.machine})
}

func (m *testMember) runSourceStream(source *Source) (err error) {
	stream := source.Open(m.receiver.NextRequest())
	defer stream.Close()
	for isLast := false; !isLast; {
		message, _ := stream.Next()
		isLast, err = m.receiver.HandleResponse(0, message)
	}
	return err
}

// importWithRestart loses power after restartCount streams, and requires the state and history of log.
func (m *testMember) importWithRestart(log *testLog, restartCount int) {
	for streamCount := range 20 {
		if streamCount == restartCount {
			m.sync()
			m.losePower(log.random)
		}
		if m.getMachine().Applied().Term != recoveryTerm {
			m.receiver.BeginImport(log.getLastIndex())
		}
		if m.receiver.GetPhase() != PhaseNone {
			require.NoError(m.t, m.runStream(log))
		}
	}
	requireSameState(m.t, m.getMachine(), log.machine)
	for revision := range log.machine.Store().Revision() {
		compareAt(m.t, m.getMachine().Store(), log.machine.Store(), revision+1)
	}
}

func TestImportKeepsNoAppliedVersionThatRecoveryAbandoned(t *testing.T) {
	for restartCount := range 8 {
		abandoned, recovered := newDivergentLogs(t, version.Cluster1, 10)
		member := newTestMember(t)
		member.follow(abandoned, abandoned.getLastIndex())
		member.importWithRestart(recovered, restartCount)
	}
}

func TestImportKeepsNoImportedVersionThatRecoveryAbandoned(t *testing.T) {
	for restartCount := range 8 {
		abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
		member := newTestMember(t)
		member.receiver.BeginImport(abandoned.getLastIndex())
		member.transfer(&Source{Machine: abandoned.machine, ChunkBytes: 100}, 2, func() {})
		member.importWithRestart(recovered, restartCount)
	}
}

func TestAbandonedLatestVersionFailsTheCutover(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 9)
	member := newTestMember(t)
	member.follow(abandoned, abandoned.getLastIndex())
	member.receiver.BeginImport(recovered.getLastIndex())
	for member.receiver.GetPhase() != PhaseFinal {
		require.NoError(t, member.runStream(recovered))
	}
	if err := member.runStream(recovered); !errors.Is(err, mvcc.ErrImportMismatch) {
		t.Fatalf("error = %v, expected %v", err, mvcc.ErrImportMismatch)
	}
}

func TestSourceFromBeforeRecoveryRejectsLaterReceiver(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 10)
	abandoned.commitPuts(0, 100, 20)
	member := newTestMember(t)
	member.receiver.BeginImport(recovered.getLastIndex())
	for _, phase := range []Phase{PhaseFinal, PhaseHistory} {
		for member.receiver.GetPhase() != phase {
			require.NoError(t, member.runStream(recovered))
		}
		if err := member.runStream(abandoned); !errors.Is(err, ErrRejected) {
			t.Fatalf("error = %v in phase %v, expected %v", err, phase, ErrRejected)
		}
	}
}

func TestResumedImportKeepsAbandonedLatestVersion(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster3, 9)
	member := newTestMember(t)
	member.follow(abandoned, abandoned.getLastIndex())
	member.receiver.BeginImport(0)
	require.NoError(t, member.runStream(abandoned))
	var err error
	for err == nil && member.receiver.IsImporting() {
		err = member.runStream(recovered)
	}
	if !errors.Is(err, mvcc.ErrImportMismatch) {
		t.Fatalf("error = %v, expected %v", err, mvcc.ErrImportMismatch)
	}
}

func TestRestartDoesNotRepeatDiscardOfAbandonedVersions(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 10)
	member := newTestMember(t)
	// A pending backfill from revision 1 must not pass for a discard.
	for member.receiver.BeginImport(0); member.receiver.IsImporting(); {
		require.NoError(t, member.runStream(abandoned))
	}
	for _, expectsDiscard := range []bool{true, false} {
		for member.receiver.BeginImport(0); member.receiver.GetPhase() != PhaseFinal; {
			require.NoError(t, member.runStream(recovered))
		}
		require.NoError(t, member.runStream(recovered))
		if member.receiver.IsImporting() != expectsDiscard {
			t.Fatalf("IsImporting() = %t after the final round, expected %t", !expectsDiscard, expectsDiscard)
		}
		member.maintain(1000)
		member.sync()
		member.losePower(recovered.random)
	}
}

func TestMemberOfClusterVersion3KeepsNoVersionAbandonedInVersion1(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 10)
	abandoned.raiseClusterVersion(version.Cluster3)
	member := newTestMember(t)
	member.follow(abandoned, abandoned.getLastIndex())
	member.importWithRestart(recovered, 0)
}

func TestImportBeyondRecoveryRejectsAbandonedSource(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
	member := newTestMember(t)
	member.receiver.config.GetMinTerm = func() uint64 { return recoveryTerm }
	member.receiver.BeginImport(recovered.recoveryIndex)
	if err := member.runStream(abandoned); err == nil || member.getMachine().IsImporting() {
		t.Fatalf("error = %v, expected a rejection of the first chunk", err)
	}
	member.importWithRestart(recovered, -1)
}

func TestCheckpointOfEmptyImporterRecordsRecovery(t *testing.T) {
	for clusterVersion := version.Cluster1; clusterVersion <= version.Cluster3; clusterVersion++ {
		abandoned, recovered := newDivergentLogs(t, clusterVersion, 10)
		member := newTestMember(t)
		member.receiver.BeginImport(abandoned.getLastIndex())
		member.transfer(&Source{Machine: abandoned.machine, ChunkBytes: 100}, 2, func() {})
		// These values exceed MinReplayBytes, so maintenance writes a checkpoint.
		recovered.commitPuts(40, 100, 1000)
		for range 2 {
			require.NoError(t, member.runStream(recovered))
		}
		member.maintain(1000)
		member.importWithRestart(recovered, 0)
	}
}

func TestImportAcrossRecoveryWaitsForLogComparison(t *testing.T) {
	_, recovered := newDivergentLogs(t, version.Cluster3, 10)
	member, comparedTerm := newTestMember(t), uint64(1)
	member.follow(recovered, recovered.recoveryIndex-1)
	member.receiver.config.GetComparedTerm = func() uint64 { return comparedTerm }
	member.receiver.BeginImport(0)
	if err := member.runStream(recovered); err == nil || member.getMachine().IsImporting() {
		t.Fatalf("error = %v, expected a rejection of the first chunk", err)
	}
	comparedTerm = recoveryTerm
	member.importWithRestart(recovered, -1)
}

// The leader's log starts before its recovery entry, and the member reaches only a source that missed the recovery.
func TestImportToIndexBeforeRecoveryRejectsAbandonedSource(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
	member, logStart := newTestMember(t), recovered.getEntry(recovered.recoveryIndex-1)
	member.receiver.config.GetMinTerm = func() uint64 { return logStart.Term }
	member.receiver.config.GetComparedTerm = func() uint64 { return recoveryTerm }
	member.receiver.config.IsAbandoned = func(entry raft.LogEnd) bool { return entry.Index > logStart.Index && entry.Term < recoveryTerm }
	member.receiver.BeginImport(logStart.Index)
	var err error
	for err == nil && member.receiver.IsImporting() {
		err = member.runStream(abandoned)
	}
	if index := member.getMachine().Applied().Index; index > logStart.Index {
		t.Fatalf("imported abandoned entries up to index %d, expected at most index %d", index, logStart.Index)
	}
	member.importWithRestart(recovered, -1)
}

func TestResumedImportOfEmptyMemberWaitsForLogComparison(t *testing.T) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
	member := newTestMember(t)
	member.receiver.config.GetComparedTerm = func() uint64 { return 0 }
	member.receiver.BeginImport(0)
	require.NoError(t, member.runStream(abandoned))
	if err := member.runStream(recovered); err == nil || member.getMachine().ImportSpansRecovery() {
		t.Fatalf("error = %v, expected a rejection of the first chunk", err)
	}
}

// newRecoveryList returns what the leader of log shows to an importer.
func newRecoveryList(log *testLog) raft.RecoveryList {
	return raft.RecoveryList{Term: recoveryTerm, Entries: []raft.RecoveryEntry{{Index: log.recoveryIndex, Term: recoveryTerm, PreviousTerm: 1}}}
}

// Bug 1600: the recovery after a power loss abandons nothing.
func TestImportAcrossLosslessRecoveryDiscardsNoKeys(t *testing.T) {
	for _, appliedIndex := range []uint64{0, 10} {
		for restartCount := range 4 {
			log, member := newTestLog(t, 1), newTestMember(t)
			log.raiseClusterVersion(version.Cluster4)
			log.commitPuts(0, 40, 10)
			member.follow(log, appliedIndex)
			member.receiver.BeginImport(log.getLastIndex())
			member.transfer(&Source{Machine: log.machine, ChunkBytes: 100}, 2, func() {})
			log.recoveryIndex = log.getLastIndex() + 1
			// These values exceed MinReplayBytes, so maintenance writes a checkpoint.
			log.commitPuts(40, 100, 1000)
			// After a restart, the receiver has no list.
			member.receiver.config.GetRecoveries = func() raft.RecoveryList { return newRecoveryList(log) }
			for range 2 {
				require.NoError(t, member.runStream(log))
			}
			for i := range restartCount {
				member.maintain(1000 * i)
				member.sync()
				member.losePower(log.random)
			}
			for member.receiver.BeginImport(log.getLastIndex()); member.receiver.GetPhase() != PhaseFinal; {
				require.NoError(t, member.runStream(log))
			}
			require.NoError(t, member.runStream(log))
			if member.receiver.IsImporting() {
				t.Fatalf("the import from applied index %d started again at its cutover, after %d restarts", appliedIndex, restartCount)
			}
			member.importWithRestart(log, -1)
		}
	}
}

func TestRecoveryListKeepsNoImportedVersionThatRecoveryAbandoned(t *testing.T) {
	for restartCount := range 8 {
		abandoned, recovered := newDivergentLogs(t, version.Cluster3, 10)
		member := newTestMember(t)
		member.receiver.config.GetRecoveries = func() raft.RecoveryList { return newRecoveryList(recovered) }
		member.receiver.BeginImport(abandoned.getLastIndex())
		member.transfer(&Source{Machine: abandoned.machine, ChunkBytes: 100}, 2, func() {})
		member.importWithRestart(recovered, restartCount)
	}
}

// After quick reboots, a rollback can reuse an abandoned term, so that no skip separates the chunks. Cluster version 3 reuses the revisions too.
func TestImportKeepsNoAbandonedVersionOfReusedTerm(t *testing.T) {
	knownbug.ExpectFailure(t, 1700, "HashKV = ")
	abandoned := newTestLog(t, 1)
	abandoned.recoveryIndex = 10
	_, recovered := fillDivergentLogs(abandoned, newTestLog(t, 1), version.Cluster3, 10)
	member := newTestMember(t)
	member.receiver.BeginImport(abandoned.getLastIndex())
	member.transfer(&Source{Machine: abandoned.machine, ChunkBytes: 100}, 2, func() {})
	member.importWithRestart(recovered, -1)
}
