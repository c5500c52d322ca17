package snapshot

import (
	"net"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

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

// Below cluster version 3, a checkpoint records an earlier cutover and an import across a recovery in the same field.
func TestSecondImportAfterOldClusterVersionKeepsKeysAcrossLosslessRecovery(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1600, "the import started again")
	log, member := newTestLog(t, 1), newTestMember(t)
	log.commitPuts(0, 40, 10)
	member.requireImportWithoutDiscard(log)
	log.raiseClusterVersion(version.Cluster4)
	log.elect(recoveryTerm, 1000)
	member.requireImportWithoutDiscard(log)
}

// A source sends its state to one replica at a time, even while it only waits for that one. The time for all is the sum of their imports.
func TestIdleSourceSendsItsStateToASecondReplica(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1082, "replica 1 gets no state")
	log := newTestLog(t, 1)
	log.commitPuts(0, 5, 10)
	listener := startSource(t, &Source{Machine: log.machine, IsFromLearner: func(net.Conn) bool { return true }})
	for index := range 2 {
		connection := require.Value(net.Dial("tcp", listener.Addr().String()))
		defer connection.Close()
		require.NoError(t, writeFrame(connection, newFirstRequest(t)))
		if _, err := readFrame(connection, maxMessageBytes); err != nil {
			t.Errorf("replica %d gets no state: %v", index, err)
		}
	}
}
