package sim

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Any change of the schedule can hide the bug in these seeds, so a pass is no error.
func TestMembersServeAgainWithSmallUnsyncedBuffer(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1016, "does not serve or lacks history")
	for _, seed := range []uint64{3242487, 13015902, 13504422, 965835, 1799566190352} {
		if violation := Run(seed, newTestOptions()).Violation; violation != nil {
			t.Fatalf("seed %d: %v", seed, violation)
		}
	}
}

// Any change of the schedule can hide the bug in these seeds, so a pass is no error.
func TestWritesSucceedAgainWithSmallReplicationWindow(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1180, "no write or no read has succeeded")
	for _, seed := range []uint64{33599167, 1799566990439} {
		if violation := Run(seed, newTestOptions()).Violation; violation != nil {
			t.Fatalf("seed %d: %v", seed, violation)
		}
	}
}
