package snapshot

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// runImport returns the first error of an import and its backfill from log in chunks of chunkBytes.
func (m *testMember) runImport(log *testLog, chunkBytes int) (err error) {
	for m.receiver.BeginImport(log.getLastIndex()); err == nil && m.receiver.GetPhase() != PhaseNone; {
		err = m.runSourceStream(&Source{Machine: log.machine, ChunkBytes: chunkBytes})
	}
	return err
}

func requireConflictBeforeImport(t *testing.T, abandoned, recovered *testLog) {
	t.Helper()
	member := newTestMember(t)
	member.receiver.config.SmallRoundBytes = defaultSmallRoundBytes
	member.follow(abandoned, abandoned.getLastIndex())
	if err := member.runImport(recovered, 100); !errors.Is(err, raft.ErrCommittedConflict) {
		t.Fatalf("error = %v, expected %v", err, raft.ErrCommittedConflict)
	}
	requireSameState(t, member.getMachine(), abandoned.machine)
}

func TestOverwrittenAbandonedWriteStopsMemberBeforeImport(t *testing.T) {
	for _, overwriteCount := range []int{0, 1, 2, 300} {
		abandoned, recovered := newDivergentLogs(t, version.Cluster1, 9)
		abandoned.commitPuts(9, 10, 20)
		for range overwriteCount {
			recovered.commitPuts(9, 10, 30)
		}
		requireConflictBeforeImport(t, abandoned, recovered)
	}
}

func TestAbandonedWriteThatDiffersOnlyInValueStopsMember(t *testing.T) {
	abandoned, recovered := newTestLog(t, 1), newTestLog(t, 2)
	abandoned.commitPuts(0, 1, 30)
	recovered.recoveryIndex = 1
	for range 20 {
		recovered.commitPuts(0, 1, 30)
		requireConflictBeforeImport(t, abandoned, recovered)
	}
}

func TestCompactedAbandonedWriteStopsMemberBeforeImport(t *testing.T) {
	knownbug.ExpectFailure(t, 694, "error = <nil>")
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 10)
	abandoned.commitPuts(9, 10, 20)
	recovered.commit(state.NewCompactCommand(recovered.machine.Store().Revision()))
	requireConflictBeforeImport(t, abandoned, recovered)
}

func TestKeptLastWriteStopsNoMember(t *testing.T) {
	for seed := range uint64(300) {
		log, member := newTestLog(t, seed), newTestMember(t)
		keyCount, compactionPercent := 1+log.random.IntN(30), log.random.IntN(3)
		for range 1 + log.random.IntN(50) {
			log.commitRandom(keyCount, compactionPercent)
		}
		member.follow(log, log.getLastIndex())
		log.recoveryIndex = log.getLastIndex() + 1
		for range 1 + log.random.IntN(200) {
			log.commitRandom(keyCount, compactionPercent)
		}
		if err := member.runImport(log, 1+log.random.IntN(500)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		requireSameState(t, member.getMachine(), log.machine)
	}
}

func TestImportProceedsIfSourceLacksHistoryOfLastWrite(t *testing.T) {
	_, recovered := newDivergentLogs(t, version.Cluster1, 20)
	source, member := newTestMember(t), newTestMember(t)
	for source.receiver.BeginImport(0); source.receiver.IsImporting(); {
		requireNoError(t, source.runStream(recovered))
	}
	member.follow(recovered, recovered.recoveryIndex-1)
	withoutHistory := &testLog{machine: source.getMachine()}
	if err := member.runImport(withoutHistory, 0); !errors.Is(err, ErrRefused) {
		t.Fatalf("error = %v, expected %v", err, ErrRefused)
	}
	for member.receiver.IsImporting() {
		requireNoError(t, member.runStream(withoutHistory))
	}
	member.importWithRestart(recovered, -1)
}

func TestChangeOfSourceDuringComparisonStopsNoMember(t *testing.T) {
	abandoned, recovered := newTestLog(t, 1), newTestLog(t, 1)
	abandoned.commitPuts(0, 1, 30)
	recovered.commitPuts(0, 1, 30)
	member := newTestMember(t)
	member.receiver.config.SmallRoundBytes = defaultSmallRoundBytes
	member.follow(recovered, recovered.getLastIndex())
	recovered.recoveryIndex = recovered.getLastIndex() + 1
	recovered.commitPuts(0, 1, 30)
	abandoned.commitPuts(1, 10, 30)

	member.receiver.BeginImport(recovered.getLastIndex())
	for member.receiver.lastWrite.receivedBytes == 0 {
		member.receiver.SetSource(1)
		requireNoError(t, member.runStream(recovered))
	}
	// An earlier release ignores the request's term, and serves its abandoned history.
	member.receiver.SetSource(2)
	stream := (&Source{Machine: abandoned.machine}).Open((&request{chunks: member.receiver.lastWrite.comparison.MakeRequest()}).encode())
	defer stream.Close()
	message, _ := stream.Next()
	_, err := member.receiver.HandleResponse(0, message)
	requireNoError(t, err)
	requireNoError(t, member.runImport(recovered, 0))
	requireSameState(t, member.getMachine(), recovered.machine)
}

// runTimedComparison delivers responses from a source with many later versions of an abandoned last write,
// each at getTime(responseIndex), until the first error or the first imported chunk.
func runTimedComparison(t *testing.T, getTime func(responseIndex int) time.Duration) (endTime time.Duration, err error) {
	abandoned, recovered := newDivergentLogs(t, version.Cluster1, 9)
	for range 100 {
		recovered.commitPuts(0, 1, 30)
	}
	for range 400 {
		recovered.commitPuts(9, 10, 30)
	}
	abandoned.commitPuts(9, 10, 20)
	member := newTestMember(t)
	member.receiver.config.SmallRoundBytes = defaultSmallRoundBytes
	member.follow(abandoned, abandoned.getLastIndex())
	member.receiver.BeginImport(recovered.getLastIndex())
	for responseIndex := 0; err == nil && !member.getMachine().IsImporting(); {
		stream := (&Source{Machine: recovered.machine, ChunkBytes: 100}).Open(member.receiver.NextRequest())
		for isLast := false; !isLast && !member.getMachine().IsImporting(); responseIndex++ {
			message, _ := stream.Next()
			endTime = getTime(responseIndex)
			isLast, err = member.receiver.HandleResponse(endTime, message)
		}
		stream.Close()
	}
	return endTime, err
}

func TestImportStartsAfterComparisonTimeout(t *testing.T) {
	endTime, err := runTimedComparison(t, func(responseIndex int) time.Duration { return time.Duration(responseIndex) * time.Second })
	if expected := lastWriteTimeout + time.Second; err != nil || endTime != expected {
		t.Fatalf("error = %v at %v, expected the first imported chunk at %v", err, endTime, expected)
	}
}

func TestSingleOutageDoesNotEndComparison(t *testing.T) {
	_, err := runTimedComparison(t, func(responseIndex int) time.Duration { return time.Duration(min(responseIndex, 1)) * time.Hour })
	if !errors.Is(err, raft.ErrCommittedConflict) {
		t.Fatalf("error = %v, expected %v", err, raft.ErrCommittedConflict)
	}
}

func TestImportStartsBetweenFrequentRestarts(t *testing.T) {
	knownbug.ExpectFailure(t, 776, "no chunk was imported before the restart")
	const restartInterval = 9 * time.Second
	endTime, err := runTimedComparison(t, func(responseIndex int) time.Duration { return time.Duration(responseIndex) * time.Second })
	requireNoError(t, err)
	if endTime > restartInterval {
		t.Fatalf("no chunk was imported before the restart at %v; the first was at %v", restartInterval, endTime)
	}
}
