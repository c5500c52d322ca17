package member

import (
	"math/rand/v2"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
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
