package fairness

import (
	"math"
	"math/rand/v2"
	"sort"
	"testing"
	"testing/synctest"
	"time"
)

const minTestPause, maxTestPause = 5 * time.Millisecond, 100 * time.Millisecond

// pauseSchedule has disjoint pauses in ascending order.
type pauseSchedule []struct{ start, end time.Time }

// newPauseSchedule covers share of the next duration.
func newPauseSchedule(random *rand.Rand, share float64, duration time.Duration) (schedule pauseSchedule) {
	logRange := math.Log(float64(maxTestPause / minTestPause))
	meanGap := float64(maxTestPause-minTestPause) / logRange * (1 - share) / share
	for end := time.Now(); time.Until(end) < duration; {
		start := end.Add(time.Duration(random.ExpFloat64() * meanGap))
		end = start.Add(time.Duration(float64(minTestPause) * math.Exp(random.Float64()*logRange)))
		schedule = append(schedule, struct{ start, end time.Time }{start, end})
	}
	return schedule
}

// skipPause returns the first time from now on that is in no pause.
func (s pauseSchedule) skipPause(now time.Time) time.Time {
	index := sort.Search(len(s), func(index int) bool { return s[index].end.After(now) })
	if index < len(s) && !s[index].start.After(now) {
		return s[index].end
	}
	return now
}

// startSteal pauses three stages before the gates and six after the bottleneck, each for 15% of duration.
func (c *testCluster) startSteal(duration time.Duration) {
	const stageCount, share = 3, 0.15
	random := rand.New(rand.NewPCG(1, 2))
	c.update(func() {
		c.stealDelay = 160 * time.Millisecond // A member measures that at this share.
		for range stageCount {
			c.arrivalPauses = append(c.arrivalPauses, newPauseSchedule(random, share, duration))
			c.resultPauses = append(c.resultPauses, newPauseSchedule(random, share, duration), newPauseSchedule(random, share, duration))
		}
	})
}

func skipPauses(stages []pauseSchedule, now time.Time) time.Time {
	for _, stage := range stages {
		now = stage.skipPause(now)
	}
	return now
}

func TestStealDoesNotLowerTheThroughput(t *testing.T) {
	const duration = 15 * time.Second
	for name, loadFactor := range map[string]float64{"below the capacity": 0.7, "overload": 2.5} {
		runCluster(t, name, func(c *testCluster) {
			c.capacity = 16 * testCapacity
			c.startSteal(duration)
			result := c.offer(testLoad{prefix: "/a/", connectionCount: 8, cost: 8 * CallCost, costRate: loadFactor * c.capacity}, duration)
			c.calls.Wait()
			if share := result.servedCost / duration.Seconds() / c.capacity / min(loadFactor, 1); share < 0.9 {
				c.t.Errorf("share=%.2f of the possible cost was served, expected at least 0.9", share)
			}
			if loadFactor < 1 && (result.rejectedCount > 0 || result.getP99() > 3*maxTestPause) {
				c.t.Errorf("rejectedCount=%d and p99=%v, expected 0 and at most %v", result.rejectedCount, result.getP99(), 3*maxTestPause)
			}
		})
	}
}

func TestRejectionsEndWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, source := NewGate(&testCluster{}), new(Source)
		time.Sleep(time.Second)
		gate.overflowCount.Store(minOverflowCalls)
		gate.recordRejection(source, time.Now())
		for index := range 10_000 {
			time.Sleep(time.Millisecond)
			if gate.ShouldReject(source, time.Now(), PressureNone) {
				t.Fatalf("call %d was rejected by an idle gate", index)
			}
			call := &Call{Class: Class{Kind: KindWrite, Cost: CallCost}, Source: source}
			if err := gate.Enter(t.Context(), call, func() string { return "" }, func() {}); err != nil {
				t.Fatal(err)
			}
			gate.Leave(call, true)
		}
	})
}
