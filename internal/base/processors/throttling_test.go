package processors

import (
	"fmt"
	"os"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestThrottledTimeOfBothCgroupVersions(t *testing.T) {
	for content, expected := range map[string]time.Duration{
		"nr_periods 9\nnr_throttled 8\nthrottled_time 7000\n": 7 * time.Microsecond,
		"usage_usec 9\nnr_throttled 8\nthrottled_usec 7000\n": 7 * time.Millisecond,
		"usage_usec 9\n": 0,
	} {
		if actual := parseThrottledTime([]byte(content)); actual != expected {
			t.Errorf("the throttled time of %q is %v, expected %v", content, actual, expected)
		}
	}
}

func FuzzParseThrottledTime(f *testing.F) {
	f.Add([]byte("nr_throttled 8\nthrottled_usec 7000\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if throttledTime := parseThrottledTime(content); throttledTime < 0 {
			t.Errorf("throttledTime=%v is negative", throttledTime)
		}
	})
}

func writeThrottledTime(t *testing.T, directory string, throttledTime time.Duration) {
	require.NoError(t, os.WriteFile(path.Join(directory, "cpu.stat"), fmt.Appendf(nil, "throttled_time %d\n", throttledTime), 0o600))
}

// Bug 2411: a process without a quota counts its waits for a processor.
func TestCgroupThatWasNeverThrottledHasNoCounter(t *testing.T) {
	directory := t.TempDir()
	writeThrottledTime(t, directory, 0)
	if counter := openThrottleCounter([]string{directory}); counter != nil {
		t.Errorf("got a counter for %s, expected none", counter.file.Name())
	}
}

func TestRunningClockOmitsThrottledTimeButNeverStops(t *testing.T) {
	const duration, tick = 5 * time.Second, 10 * time.Millisecond
	for throttledPercent, expectedPercent := range map[time.Duration]time.Duration{0: 100, 80: 20, 400: 10} {
		synctest.Test(t, func(t *testing.T) {
			directory, clock, runningTime := t.TempDir(), RunningClock{}, time.Duration(0)
			defer clock.setThrottleCounter(nil)
			for elapsed := time.Duration(0); elapsed <= duration; elapsed += tick {
				writeThrottledTime(t, directory, time.Hour+elapsed*throttledPercent/100)
				if elapsed%throttleCheckInterval == 0 {
					clock.setThrottleCounter(openThrottleCounter([]string{directory}))
				}
				runningTime += clock.TakeRunningTime()
				time.Sleep(tick)
			}
			if expected := duration*expectedPercent/100 - throttleCheckInterval; runningTime != expected {
				t.Errorf("throttledPercent=%d: %v counted as %v, expected %v", throttledPercent, duration, runningTime, expected)
			}
		})
	}
}
