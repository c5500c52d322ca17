package processors

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRunningClockOmitsPausesWhileItSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := RunningClock{FirstPauseDuration: 2 * maxSampleGap}
		expectAfterGap := func(gap, expected time.Duration) {
			t.Helper()
			time.Sleep(gap)
			if actual := clock.TakeRunningTime(); actual != expected {
				t.Errorf("a gap of %v counted as %v, expected %v", gap, actual, expected)
			}
		}
		expectAfterGap(0, 0)
		expectAfterGap(time.Second, time.Second)
		clock.setSampling(true)
		expectAfterGap(maxSampleGap, 0)
		expectAfterGap(maxSampleGap, 0)
		expectAfterGap(maxSampleGap, maxSampleGap)
		expectAfterGap(time.Millisecond, 0)
		clock.setSampling(false)
		expectAfterGap(time.Second, time.Second)
	})
}
