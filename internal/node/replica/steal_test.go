package replica

import (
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
