package lease

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func newClockWithRounds() Clock {
	return Clock{MaxStepGap: 15 * time.Millisecond, MaxInactivity: 25 * time.Millisecond, MinRoundTime: 4 * time.Millisecond}
}

func TestClockAdvancesOnlyWhileLateRoundsComplete(t *testing.T) {
	bursts, throttled, isolated := newClockWithRounds(), newClockWithRounds(), newClockWithRounds()
	for round := range 1000 {
		bursts.Advance(10*time.Millisecond, 10*time.Millisecond, 10*time.Millisecond)
		bursts.Advance(10*time.Millisecond, 10*time.Millisecond, 20*time.Millisecond)
		bursts.Advance(10*time.Millisecond, 10*time.Millisecond, 0)
		throttled.Advance(30*time.Millisecond, 30*time.Millisecond, 0)
		isolated.Advance(30*time.Millisecond, 30*time.Millisecond, time.Duration(round+1)*30*time.Millisecond)
	}
	if bursts.confirmed != 4*time.Second || throttled.confirmed != 4*time.Second || isolated.confirmed != 0 {
		t.Errorf("bursts=%v, throttled=%v, isolated=%v; expected 4s, 4s and 0s", bursts.confirmed, throttled.confirmed, isolated.confirmed)
	}
}

func TestClockCountsAtMostTheRunningTime(t *testing.T) {
	for _, elapsed := range []time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
		clock := newClockWithRounds()
		for range 1000 {
			clock.Advance(elapsed, time.Millisecond, 0)
		}
		if clock.Now() != time.Second {
			t.Errorf("the clock counted %v for 1000 steps of %v, expected their running time of 1s", clock.Now(), elapsed)
		}
	}
}

// A process that runs for 1 ms of every 5, under a hypervisor, can get each tick on time, exactly like an idle one.
func TestPausesBetweenTicksDoNotCount(t *testing.T) {
	knownbug.ExpectFailure(t, 124, "of running time")
	clock := newClockWithRounds()
	for range 500 {
		clock.Advance(10*time.Millisecond, 10*time.Millisecond, 0)
	}
	if clock.GetExpiryTime() > time.Second {
		t.Errorf("the clock counted %v in 1s of running time", clock.GetExpiryTime())
	}
}

func TestLateStepsCountOnlyInAnOverload(t *testing.T) {
	const stepGap, duration = 40 * time.Millisecond, 30 * time.Second
	for _, isOverloaded := range []bool{false, true} {
		clock := Clock{MaxStepGap: 15 * time.Millisecond, MaxInactivity: 25 * time.Millisecond, IsOverloaded: isOverloaded}
		for range duration / stepGap {
			clock.Advance(stepGap, stepGap, stepGap)
		}
		if delay := duration - clock.GetExpiryTime(); (delay < time.Second) != isOverloaded || delay < 2*stepGap {
			t.Errorf("isOverloaded=%t: an expiry after %v is %v late", isOverloaded, duration, delay)
		}
	}
}

func TestSinglePauseDoesNotCountInAnOverload(t *testing.T) {
	const tick, pause, duration = 10 * time.Millisecond, 80 * time.Millisecond, time.Second
	clock := Clock{MaxStepGap: 15 * time.Millisecond, MaxInactivity: 25 * time.Millisecond, IsOverloaded: true}
	for range duration / tick {
		clock.Advance(tick, tick, 0)
	}
	clock.Advance(pause, pause, 0)
	// The margin for expiries ends with the overload, so it cannot cover the pause.
	clock.IsOverloaded = false
	clock.Advance(tick, tick, 0)
	if servingTime := duration + tick; clock.GetExpiryTime() > servingTime {
		t.Errorf("the clock counted %v in %v of serving time", clock.GetExpiryTime(), servingTime)
	}
}
