package processors

import (
	"fmt"
	"os"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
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

// Bug 2622: the counter is a sum over CPUs, so only the minimum running time counted if several were throttled.
func TestRunningClockCountsTheQuotaOfSeveralThrottledCPUs(t *testing.T) {
	const duration, tick = 4 * time.Second, 40 * time.Millisecond
	for name, test := range map[string]struct {
		quotaFiles       map[string]string
		throttledPercent time.Duration
		expected         time.Duration
	}{
		"4 CPUs, version 1": {map[string]string{"cpu.cfs_quota_us": "5000\n", "cpu.cfs_period_us": "10000\n"}, 350, duration / 8},
		"4 CPUs, version 2": {map[string]string{"cpu.max": "5000 10000\n"}, 350, duration / 8},
		"4 CPUs, quota 2":   {map[string]string{"cpu.max": "20000 10000\n"}, 200, duration / 2},
		"1 CPU":             {map[string]string{"cpu.max": "9000 10000\n"}, 50, duration / 2},
		"none, version 1":   {map[string]string{"cpu.cfs_quota_us": "-1\n", "cpu.cfs_period_us": "10000\n"}, 350, duration / tick * minCPUQuota},
		"none, version 2":   {map[string]string{"cpu.max": "max 10000\n"}, 350, duration / tick * minCPUQuota},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory, clock := t.TempDir(), RunningClock{}
			defer clock.setThrottleCounter(nil)
			writeThrottledTime(t, directory, time.Nanosecond)
			clock.setThrottleCounter(openThrottleCounter([]string{directory}))
			runningTime := clock.TakeRunningTime()
			// The quota changes after the clock has opened the counter.
			for fileName, content := range test.quotaFiles {
				require.NoError(t, os.WriteFile(path.Join(directory, fileName), []byte(content), 0o600))
			}
			clock.setThrottleCounter(openThrottleCounter([]string{directory}))
			for elapsed := tick; elapsed <= duration; elapsed += tick {
				time.Sleep(tick)
				writeThrottledTime(t, directory, elapsed*test.throttledPercent/100)
				runningTime += clock.TakeRunningTime()
			}
			if (runningTime - test.expected).Abs() > time.Microsecond {
				t.Errorf("%s: %v counted as %v, expected %v", name, duration, runningTime, test.expected)
			}
		})
	}
}

// The cgroup has no sibling, so four CPUs share the whole quota of its parent.
func TestRunningClockCountsTheQuotaOfAParentCgroup(t *testing.T) {
	knownbug.ExpectFailure(t, 2622, "counted as")
	synctest.Test(t, func(t *testing.T) {
		const interval = 40 * time.Millisecond
		directory, clock := path.Join(t.TempDir(), "child"), RunningClock{}
		defer clock.setThrottleCounter(nil)
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(path.Join(directory, "../cpu.max"), []byte("5000 10000\n"), 0o600))
		writeThrottledTime(t, directory, time.Nanosecond)
		clock.setThrottleCounter(openThrottleCounter([]string{directory}))
		clock.TakeRunningTime()
		time.Sleep(interval)
		writeThrottledTime(t, directory, interval*350/100)
		if runningTime := clock.TakeRunningTime(); (runningTime - interval/8).Abs() > time.Microsecond {
			t.Errorf("%v counted as %v, expected %v", interval, runningTime, interval/8)
		}
	})
}
