package snapshot

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

func newUpgradedLog(t *testing.T, clusterVersion version.Cluster) *testLog {
	log := newTestLog(t, 1)
	log.raiseClusterVersion(clusterVersion)
	log.commitPuts(0, 20, 10)
	return log
}

// importFully runs an import and its backfill, and returns the number of cutovers at which it discarded its keys.
func (m *testMember) importFully(log *testLog) (discardCount int) {
	m.receiver.BeginImport(log.getLastIndex())
	for phase := PhaseState; phase != PhaseNone && discardCount < 3; phase = m.receiver.GetPhase() {
		require.NoError(m.t, m.runStream(log))
		if m.receiver.streamPhase == PhaseFinal && m.receiver.IsImporting() {
			discardCount++
		}
	}
	requireSameState(m.t, m.getMachine(), log.machine)
	for revision := range log.machine.Store().Revision() {
		compareAt(m.t, m.getMachine().Store(), log.machine.Store(), revision+1)
	}
	return discardCount
}

func (m *testMember) requireImportWithoutDiscard(log *testLog) {
	if discardCount := m.importFully(log); discardCount > 0 {
		m.t.Errorf("the import started again %d times", discardCount)
	}
}

// Bug 1700: the terms and indexes of the two histories do not tell them apart.
func TestImportKeepsNoVersionOfSkippedRevision(t *testing.T) {
	deleteKey := state.NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte("abandoned")})
	for name, abandon := range map[string]func(*testLog){
		"overwritten keys": func(log *testLog) { log.commitPuts(0, 10, 20) },
		"deleted key": func(log *testLog) {
			log.commit(state.NewPutCommand(&pb.PutRequest{Key: []byte("abandoned")}))
			log.commit(deleteKey)
		},
	} {
		for _, rollbackTerm := range []uint64{recoveryTerm - 5, recoveryTerm, recoveryTerm + 5, 2 * recoveryTerm} {
			for _, isApplied := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/term=%d/isApplied=%t", name, rollbackTerm, isApplied), func(t *testing.T) {
					abandoned, recovered, member := newUpgradedLog(t, version.Cluster5), newUpgradedLog(t, version.Cluster5), newTestMember(t)
					abandoned.elect(recoveryTerm, 100)
					abandon(abandoned)
					recovered.elect(rollbackTerm, 200)
					recovered.commitPuts(0, 30, 30)
					if isApplied {
						member.follow(abandoned, abandoned.getLastIndex())
					} else {
						member.receiver.BeginImport(abandoned.getLastIndex())
						member.transfer(&Source{Machine: abandoned.machine, ChunkBytes: 100}, 2, func() {})
						member.sync()
						member.losePower(recovered.random)
					}
					if discardCount := member.importFully(recovered); discardCount != 1 {
						t.Errorf("the import started again %d times, expected 1", discardCount)
					}
				})
			}
		}
	}
}

// The member has no abandoned version, but a backfill would begin above the writes that only the recovered history has.
func TestImportFromSkippedRevisionOmitsNoHistory(t *testing.T) {
	abandoned, recovered, member := newUpgradedLog(t, version.Cluster4), newUpgradedLog(t, version.Cluster4), newTestMember(t)
	abandoned.elect(recoveryTerm, 100)
	member.follow(abandoned, abandoned.getLastIndex())
	recovered.commitPuts(0, 5, 20)
	recovered.elect(recoveryTerm-5, 200)
	recovered.commitPuts(0, 10, 30)
	member.importFully(recovered)
}

// Bug 1720: elections precede and follow the recovery, and the member hears no leader.
func TestImportAcrossElectionsAndLosslessRecoveryDiscardsNoKeys(t *testing.T) {
	for _, clusterVersion := range []version.Cluster{version.Cluster4, version.Cluster5} {
		for _, appliedIndex := range []uint64{0, 10} {
			log, member := newUpgradedLog(t, clusterVersion), newTestMember(t)
			member.follow(log, appliedIndex)
			// These values exceed MinReplayBytes, so maintenance writes a checkpoint.
			log.commitPuts(0, 60, 1000)
			member.receiver.BeginImport(log.getLastIndex())
			require.NoError(t, member.runStream(log))
			if clusterVersion == version.Cluster5 {
				member.maintain(1000)
			}
			member.sync()
			member.losePower(log.random)
			log.elect(2, 0)
			log.elect(recoveryTerm, 200)
			log.elect(recoveryTerm+1, 0)
			log.commitPuts(0, 30, 30)
			member.requireImportWithoutDiscard(log)
		}
	}
}

// Bug 1600: only a recovery that the source has not recorded, or that abandons the applied entry, needs a discard.
func TestImportAfterOldClusterVersionDiscardsKeysOnlyAcrossUnrecordedRecovery(t *testing.T) {
	for previousTerm, expectedDiscardCount := range map[uint64]int{2: 0, recoveryTerm: 1} {
		log, member := newTestLog(t, 1), newTestMember(t)
		log.commitPuts(0, 40, 10)
		member.follow(log, 10)
		log.raiseClusterVersion(version.Cluster4)
		log.elect(previousTerm, 0)
		log.elect(2*recoveryTerm, 200)
		log.commitPuts(40, 50, 10)
		if discardCount := member.importFully(log); discardCount != expectedDiscardCount {
			t.Errorf("the import started again %d times with previousTerm=%d, expected %d", discardCount, previousTerm, expectedDiscardCount)
		}
	}
}
