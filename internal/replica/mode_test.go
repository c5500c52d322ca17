package replica

import (
	"testing"
	"time"
)

func TestCallsAreDeflectedAfterALongPause(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	for i, step := range []struct {
		gap      time.Duration
		count    int
		expected Mode
	}{
		{deflectAllLag / 2, 1, ModeServe},
		{deflectAllLag, 1, ModeDeflectCalls},
		{TickInterval, int(pauseRecoveryDelay/TickInterval) - 1, ModeDeflectCalls},
		{TickInterval, 1, ModeServe},
	} {
		for range step.count {
			r.advanceClock(r.now + step.gap)
		}
		r.serving.leaderContactAt = r.runningTime
		if mode, reason := r.chooseMode(); mode != step.expected {
			t.Errorf("step %d: mode=%v (%s), expected %v", i, mode, reason, step.expected)
		}
	}
}
