package member

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestJumpExceedsTheRevisionsThatTheRecordCanLack(t *testing.T) {
	const clockRevision = 32_000_000_000_000
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		// The leads are near the powers of two, at which the offset changes.
		recordedRevision := clockRevision + 1<<random.IntN(45) - random.Int64N(4*revisionReserve)
		clockMicros := computeRevisionClock(1, recordedRevision, raft.RevisionClockEpoch+clockRevision)
		if target := state.ComputeJumpTarget(1, clockMicros); target < recordedRevision+revisionReserve {
			t.Fatalf("recordedRevision=%d gave the target %d, expected at least %d more", recordedRevision, target, revisionReserve)
		}
	}
}

// Bug 2510: a follower with a slow clock takes the jump of a new cluster for a lead.
func TestRecordOfAnotherClusterDoesNotOverwriteAHigherOne(t *testing.T) {
	const higherRevision = 2000
	m := &Member{}
	m.hostRecords = &hostRecords{directories: []string{t.TempDir()}, membershipName: getMembershipRecordName(nil)}
	m.lineage.current.Store(&formation.Lineage{})
	machine := state.NewMachine(state.Config{})
	t.Cleanup(machine.Close)
	identity := formation.Identity{ClusterID: 1}
	clock := newRevisionClock(m, identity, machine)
	require.NoError(t, clock.writeRecord(formation.RevisionRecord{Revision: higherRevision, ClusterID: 1}))
	require.NoError(t, clock.writeRecord(formation.RevisionRecord{Revision: higherRevision / 2, ClusterID: 2}))
	if actual := newRevisionClock(m, identity, machine).GetRecordedRevision(); actual != higherRevision {
		t.Errorf("GetRecordedRevision() = %d, expected %d", actual, higherRevision)
	}
}
