package sim

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// A change of the simulator's schedules can make this seed miss the bug.
func TestClusterRecoversBesideStaleMemberWithCommittedPromotion(t *testing.T) {
	knownbug.AllowFailure(t, 792, "full liveness violated")
	runSeeds(1799506636145, 1, newTestOptions(), func(seed uint64, result Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		return true
	})
}
