package fairness

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestBurstOnDisksThatHaveJustSlowedDownTakesFewCommits(t *testing.T) {
	const syncDuration = 300 * time.Millisecond
	knownbug.ExpectFailure(t, 860, "expected at most four syncs")
	runCluster(t, "burst", func(c *testCluster) {
		if result := c.offerBurstOnSlowDisks(testLoad{cost: CallCost, costRate: 15 * testCapacity}, syncDuration); result.getP99() > 4*syncDuration {
			c.t.Errorf("p99=%v, expected at most four syncs", result.getP99())
		}
	})
}
