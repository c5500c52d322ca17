package fairness

import (
	"testing"
	"time"
)

func TestLatencyRecoversSoonAfterALastingOverload(t *testing.T) {
	runCluster(t, "overload", func(c *testCluster) {
		usual := testLoad{prefix: "/a/", connectionCount: 8, cost: CallCost, costRate: 0.6 * testCapacity}
		excess := usual
		excess.costRate = 3 * testCapacity
		c.offer(usual, 7*time.Second+3*time.Second/2)
		time.Sleep(2 * time.Second)
		c.offer(excess, 5*time.Second)
		time.Sleep(5*time.Second + 3*time.Second/2)
		result := c.offer(usual, time.Second)
		c.calls.Wait()
		if result.rejectedCount > 0 || result.getP99() > 100*time.Millisecond {
			c.t.Errorf("rejectedCount=%d and p99=%v from 1.5s after the overload, expected 0 and at most 100ms", result.rejectedCount, result.getP99())
		}
	})
}

func TestOneDelayedRoundHardlyShrinksTheWindowOfABacklog(t *testing.T) {
	const latency, pause = time.Millisecond, 200 * time.Millisecond
	now := time.Now()
	w := newWindow(now)
	w.minTarget = backlogDelayTarget
	runRound := func(latency time.Duration) (gain float64) {
		previous := w.limit
		now = now.Add(max(latency, minRoundDuration))
		w.addSample(now, 0, latency, 0)
		w.endRound(now, Delays{})
		return float64(w.limit) / float64(previous)
	}
	runRound(latency)
	if first, second := runRound(pause), runRound(pause); first < 0.85 || second > 0.5 {
		t.Errorf("the gains of two delayed rounds are %.2f and %.2f, expected at least 0.85 and at most 0.5", first, second)
	}
}

func TestTargetRisesOnlyWhileTheUsualLoadWaits(t *testing.T) {
	usual := testLoad{prefix: "/a/", cost: CallCost, costRate: 0.4 * testCapacity}
	for prefix, expected := range map[string]time.Duration{usual.prefix: backlogDelayTarget, "/flood/": minDelayTarget} {
		runCluster(t, prefix, func(c *testCluster) {
			expectTarget := func(expected time.Duration) {
				gate := c.gates[0]
				gate.mutex.Lock()
				defer gate.mutex.Unlock()
				if gate.window.minTarget != expected {
					c.t.Errorf("minTarget=%v, expected %v", gate.window.minTarget, expected)
				}
			}
			c.offer(usual, 7*time.Second)
			time.Sleep(5 * time.Second)
			c.offer(testLoad{prefix: prefix, cost: CallCost, costRate: 2 * testCapacity}, 2*time.Second)
			time.Sleep(2 * time.Second)
			expectTarget(expected)
			c.calls.Wait()
			time.Sleep(2 * sweepInterval)
			expectTarget(minDelayTarget)
		})
	}
}

func TestBurstBesideALastingFloodWaitsLongerThanTheFlood(t *testing.T) {
	runCluster(t, "burst", func(c *testCluster) {
		c.offer(testLoad{prefix: "/flood/", cost: CallCost, costRate: 10 * testCapacity}, 6*time.Second)
		time.Sleep(4 * time.Second)
		// Half of the capacity serves it in 0.9 s.
		result := c.offer(testLoad{prefix: "/a/", cost: CallCost, costRate: 9 * testCapacity}, 50*time.Millisecond)
		c.calls.Wait()
		if result.rejectedCount > 0 || result.getP99() < 700*time.Millisecond {
			c.t.Errorf("rejectedCount=%d and p99=%v, expected 0 and over 700ms", result.rejectedCount, result.getP99())
		}
	})
}
