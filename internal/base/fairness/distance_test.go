package fairness

import (
	"testing"
	"time"
)

// The queue that forms while the window follows the new latency is as long as the timeout.
func TestQueueAdmitsNoCallWithoutTimeToFinish(t *testing.T) {
	runCluster(t, "timeout", func(c *testCluster) {
		load := testLoad{prefix: "/a/", cost: 2 * CallCost, costRate: 400 * CallCost, timeout: 2 * time.Second}
		c.offer(load, time.Second/2)
		c.calls.Wait()
		c.update(func() { c.unexplainedLatency, c.failsLateCalls = 350*time.Millisecond, true })
		c.offer(load, 10*time.Second)
		time.Sleep(10 * time.Second)
		result := c.offer(load, 2*time.Second)
		c.calls.Wait()
		if result.rejectedCount > 0 {
			c.t.Errorf("rejectedCount=%d, expected 0", result.rejectedCount)
		}
	})
}

func TestRoundAfterAStallEndsWithItsFirstWrite(t *testing.T) {
	const stallDuration = 3 * time.Second
	now := time.Now()
	w := newWindow(now)
	now = now.Add(stallDuration)
	w.addSample(now, 0, stallDuration, 0)
	w.endRound(now, Delays{})
	now = now.Add(minShortenedRoundDuration)
	if w.addSample(now, 0, stallDuration, 0) || w.addSample(now, readClass, time.Millisecond, 0) {
		t.Error("a write from before the round, or a read, ended the round")
	}
	if !w.addSample(now, 0, time.Millisecond, 0) {
		t.Error("a write that began in the round did not end it")
	}
}
