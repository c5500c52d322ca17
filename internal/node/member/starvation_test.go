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
		gap                              time.Duration
		isDrainedFollower, hasSentWrites bool
		// The first lateCount sleeps last for pause, and the GOAWAYs last for heldCount sleeps.
		lateCount, heldCount, expectedSleepCount int
	}{
		{pause, false, false, 5, 0, 0},
		{replica.TickInterval, true, false, 5, 0, 0},
		{pause, true, true, 5, 5, 2},
		{pause, true, false, 5, 0, 6},
		{replica.TickInterval, true, false, 0, 3, 3},
		{maxUnsettledDuration, true, true, 5, 0, 6},
		{pause, false, false, 5, 5, 0},
		{pause, true, false, 1000, 0, int(drainPriorityDuration/pause) - 1},
		{pause, true, false, 1000, 0, 0},
	} {
		now += step.gap
		sleepCount := 0
		input := starvationInput{
			isDrainedFollower: step.isDrainedFollower, hasSentWrites: step.hasSentWrites, isSendingGoAways: func() bool { return sleepCount < step.heldCount },
		}
		openUntil := state.suspendReplication(now, input, func() time.Duration {
			sleepCount++
			if sleepCount <= step.lateCount {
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
		if isClosed := now > state.suspendReplication(now, starvationInput{isConfirming: step.isConfirming}, nil); isClosed != step.expectedIsClosed {
			t.Errorf("step %d: isClosed=%t, expected %t", i, isClosed, step.expectedIsClosed)
		}
	}
}

func TestLeavingMemberReadsRequestsOnlyAfterItHasSettled(t *testing.T) {
	const pause = 100 * time.Millisecond
	var state starvation
	var now time.Duration
	for i, step := range []struct {
		gap                       time.Duration
		isLeaving, expectedIsOpen bool
	}{
		{replica.TickInterval, true, true},
		{pause, false, true},
		{pause, true, false},
		{replica.TickInterval, true, false},
		{settlingDuration - replica.TickInterval, true, true},
		{pause, true, true},
		{pause, true, false},
		{settlingDuration, true, true},
		{settlingDuration, true, true},
		{maxUnstarvedGap, true, true},
		{pause, true, false},
		{maxUnsettledDuration, true, true},
	} {
		now += step.gap
		if isOpen := state.computeRequestDeadline(now, step.isLeaving) > now; isOpen != step.expectedIsOpen {
			t.Errorf("step %d: isOpen=%t, expected %t", i, isOpen, step.expectedIsOpen)
		}
	}
}
