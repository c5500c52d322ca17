package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestDiskStallsUnderSevereStealCauseOneLeaderChange(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 415, "leaders were elected, expected at most 1")
	for seed := range uint64(8) {
		checkDiskStallsUnderSteal(t, seed+1, []float64{0.03, 0.05, 0.1, 0.65, 0.2}, 8*time.Second)
	}
}
