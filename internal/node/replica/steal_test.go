package replica

import (
	"math"
	"testing"
	"time"
)

func TestStealDelayFollowsThePausesAndDecays(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ lateness, period, minDelay, maxDelay time.Duration }{
		"timer imprecision": {timerTolerance, TickInterval, 0, 0},
		"rare pause":        {20 * millisecond, time.Second, 0, 20 * millisecond},
		"15% steal":         {45 * millisecond, 300 * millisecond, 100 * millisecond, maxStealDelay},
		"long pauses":       {time.Second, 1100 * millisecond, 100 * millisecond, maxStealDelay},
	} {
		var meter stealMeter
		now := time.Duration(0)
		for ; now < 5*stealPeriod; now += test.period {
			meter.update(now, test.lateness)
		}
		if delay := meter.getDelay(); delay < test.minDelay || delay > test.maxDelay {
			t.Errorf("%s: delay=%v, expected %v to %v", name, delay, test.minDelay, test.maxDelay)
		}
		meter.update(now+3*stealPeriod, 0)
		if delay := meter.getDelay(); delay > 10*millisecond {
			t.Errorf("%s: delay=%v after the pauses, expected at most 10ms", name, delay)
		}
	}
}

func TestStealDelayCoversTheLatencyAtThirtyPercent(t *testing.T) {
	const pause, period, minDelay = 60 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond
	var meter stealMeter
	for now := time.Duration(0); now < 5*stealPeriod; now += period {
		meter.update(now, pause)
	}
	if delay := meter.getDelay(); delay < minDelay {
		t.Errorf("delay=%v, expected at least %v", delay, minDelay)
	}
}

func TestQueueThatStealExplainsStartsNoForwarding(t *testing.T) {
	const stealTickCount = 10
	m := egressMonitor{stealDelay: stealTickCount * TickInterval}
	for tickCount := 1; tickCount <= stealTickCount+congestedTickCount; tickCount++ {
		now := time.Duration(tickCount) * TickInterval
		m.update(now, true)
		if expected := tickCount == stealTickCount+congestedTickCount; m.isActive(now) != expected {
			t.Errorf("isActive=%t after %d ticks with a queue, expected %t", !expected, tickCount, expected)
		}
	}
}

func TestExcludedFollowerCatchesUpUnderStealAndBesideStalledDisks(t *testing.T) {
	followers := &newTestPlanner(t, discardNetwork{}).followers
	followers.exclude(followers.find(2), exclusionPeriod)
	followers.steal.update(0, maxStealPause)
	followers.find(3).queueAge = maxStealPause / 2
	for range 100 {
		followers.adjustWindows(1 << 20)
	}
	if limit := followers.getWindowLimit(2); limit != minWindowLimitBytes {
		t.Errorf("limit=%d during a pause of a forwarder, expected %d", limit, minWindowLimitBytes)
	}
	followers.find(4).hasDiskFault, followers.find(5).hasDiskFault = true, true
	if limit := followers.getWindowLimit(2); limit != math.MaxInt {
		t.Errorf("limit=%d although commits need the follower, expected none", limit)
	}
}
