package member

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
)

func TestReplicationIsSuspendedOnlyWhileANewDrainIsStarved(t *testing.T) {
	const pause = 100 * time.Millisecond
	var state starvation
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
		openUntil := state.suspendWhileStarved(now, false, step.isDrainedFollower, func() time.Duration {
			if sleepCount++; sleepCount <= step.lateCount {
				now += pause
			} else {
				now += replica.TickInterval
			}
			return now
		})
		if sleepCount != step.expectedSleepCount || now > openUntil {
			t.Errorf("step %d: sleepCount=%d, expected %d; isClosed=%t", i, sleepCount, step.expectedSleepCount, now > openUntil)
		}
	}
}

func TestGateStaysClosedFromAPauseUntilSlownessIsConfirmed(t *testing.T) {
	var state starvation
	var now time.Duration
	for i, step := range []struct {
		gap                            time.Duration
		isConfirming, expectedIsClosed bool
	}{
		{replica.TickInterval, true, false},
		{time.Second, false, false},
		{time.Second, true, true},
		{replica.TickInterval, true, true},
		{replica.TickInterval, false, false},
	} {
		now += step.gap
		if isClosed := now > state.suspendWhileStarved(now, step.isConfirming, false, nil); isClosed != step.expectedIsClosed {
			t.Errorf("step %d: isClosed=%t, expected %t", i, isClosed, step.expectedIsClosed)
		}
	}
}
