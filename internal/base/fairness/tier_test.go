package fairness

import (
	"testing"
	"time"
)

// This is the test of bug 1850.
func TestReplicaQueuesNoCallForTheDelaysOfItsSources(t *testing.T) {
	runCluster(t, "replica", func(c *testCluster) {
		const duration, callRate, maxSourceDelay = 15 * time.Second, 1400, 200 * time.Millisecond
		c.capacity, c.jitter, c.tierSize = 100*callRate*CallCost, maxSourceDelay, 59
		result := c.offer(testLoad{prefix: "/a/", connectionCount: 3000, cost: CallCost, costRate: callRate * CallCost}, duration)
		c.calls.Wait()
		if limit := maxSourceDelay * 3 / 2; result.rejectedCount > 0 || result.getP99() > limit {
			c.t.Errorf("rejectedCount=%d and p99=%v, expected 0 and at most %v", result.rejectedCount, result.getP99(), limit)
		}
	})
}
