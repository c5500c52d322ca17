package replica

import (
	"testing"
	"time"
)

func TestWaitBeforeFirstStepIsNoPause(t *testing.T) {
	const gap = 2 * time.Second
	r := newFollower(t, discardNetwork{})
	for step, expected := range []time.Duration{0, gap - TickInterval} {
		r.Step(time.Duration(step+1) * gap)
		if r.serving.signals.Pause != expected {
			t.Errorf("step %d: the routing policy got the pause %v, expected %v", step, r.serving.signals.Pause, expected)
		}
	}
}
