package fairness

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Without a gate, the burst of 100 MiB takes under three syncs. Small writes meet this limit.
func TestLargeBurstOnDisksThatHaveJustSlowedDownTakesFewCommits(t *testing.T) {
	knownbug.ExpectFailure(t, 860, "expected at most four syncs")
	const syncDuration = 300 * time.Millisecond
	runCluster(t, "burst", func(c *testCluster) {
		c.capacity = 5 << 20
		if result := c.offerBurstOnSlowDisks(testLoad{cost: 1 << 20, costRate: 1000 << 20}, syncDuration); result.getP99() > 4*syncDuration {
			c.t.Errorf("p99=%v, expected at most four syncs", result.getP99())
		}
	})
}
