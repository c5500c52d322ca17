package processors

import (
	"testing"
	"testing/synctest"
	"time"
)

const (
	partialStallLine = "some avg10=31.48 avg60=44.22 avg300=46.17 total=9000\n"
	fullStallLine    = "full avg10=1.00 avg60=2.00 avg300=3.00 total=7000\n"
)

func TestStallTimeIsTheTotalOfFullStalls(t *testing.T) {
	for content, expected := range map[string]time.Duration{partialStallLine + fullStallLine: 7 * time.Millisecond, partialStallLine: 0, "": 0} {
		if actual := parseStallTime([]byte(content)); actual != expected {
			t.Errorf("the stall time of %q is %v, expected %v", content, actual, expected)
		}
	}
}

func FuzzParseStallTime(f *testing.F) {
	f.Add([]byte(partialStallLine + fullStallLine))
	f.Fuzz(func(t *testing.T, content []byte) {
		if stallTime := parseStallTime(content); stallTime < 0 {
			t.Errorf("stallTime=%v is negative", stallTime)
		}
	})
}

func TestRunningClockOmitsStallsButNeverStops(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		for stallPercent, expected := range map[time.Duration]time.Duration{0: time.Second, 80: 200 * time.Millisecond, 100: 100 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				clock, startTime, runningTime := RunningClock{}, time.Now(), time.Duration(0)
				clock.setStallSource(func() time.Duration { return time.Hour + time.Since(startTime)*stallPercent/100 })
				for ; time.Since(startTime) <= time.Second; time.Sleep(gap) {
					runningTime += clock.TakeRunningTime()
				}
				if runningTime < expected || runningTime > expected+minStallReadInterval {
					t.Errorf("gap=%v, stallPercent=%d: 1s counted as %v, expected %v", gap, stallPercent, runningTime, expected)
				}
			})
		}
	}
}

func BenchmarkReadStallTime(b *testing.B) {
	cpuPressure := openCPUPressure()
	if cpuPressure == nil {
		b.Skip("the process has no cpu.pressure")
	}
	defer cpuPressure.Close()
	for b.Loop() {
		readStallTime(cpuPressure)
	}
}
