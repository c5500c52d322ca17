package sim

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Any change of the schedule can hide the bug in these seeds, so a pass is no error.
func TestFailedLeaderInClusterVersion3IsReplacedWithoutASecondWait(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 2547, "no write or no read has succeeded")
	for _, seed := range []uint64{1799720004935, 1799720011590, 1799720015261} {
		if violation := Run(seed, newTestOptions()).Violation; violation != nil {
			t.Fatalf("seed %d: %v", seed, violation)
		}
	}
}
