package member

import (
	"testing"
	"time"

	"steadykv/internal/replica"
)

func TestReplicationIsSuspendedOnlyWhileANewDrainIsStarved(t *testing.T) {
	const pause = 100 * time.Millisecond
	var gate starvationGate
	var now time.Duration
	for i, step := range []struct {
		gap               time.Duration
		isDrainedFollower bool
		// The first lateCount sleeps last for pause.
		lateCount, expectedSleepCount int
	}{
		{pause, false, 5, 0},
		{replica.TickInterval, true, 5, 0},
		{pause, true, 5, 6},
		{pause, false, 5, 0},
		{pause, true, 1000, int(drainPriorityDuration/pause) - 1},
		{pause, true, 1000, 0},
	} {
		now += step.gap
		sleepCount := 0
		gate.suspendWhileStarved(now, step.isDrainedFollower, func() time.Duration {
			if !gate.isClosed.Load() {
				t.Errorf("step %d: the gate is open during a sleep", i)
			}
			if sleepCount++; sleepCount <= step.lateCount {
				now += pause
			} else {
				now += replica.TickInterval
			}
			return now
		})
		if sleepCount != step.expectedSleepCount || gate.isClosed.Load() {
			t.Errorf("step %d: sleepCount=%d, expected %d; isClosed=%t", i, sleepCount, step.expectedSleepCount, gate.isClosed.Load())
		}
	}
}
