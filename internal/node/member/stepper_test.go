package member

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

func TestStepperRunsOnlyShortStepsInline(t *testing.T) {
	var now, stepDuration time.Duration
	stepCount, wakeCount, mayRunInline, repeats := 0, 0, true, false
	s := &stepper{getTime: func() time.Duration { return now }, mayRunInline: func() bool { return mayRunInline }, wakeLoop: func() { wakeCount++ }}
	s.step = func(time.Duration) {
		stepCount, now = stepCount+1, now+stepDuration
		if repeats {
			s.markNeeded()
		}
	}
	checkCounts := func(situation string, expectedStepCount, expectedWakeCount int) {
		t.Helper()
		stepCount, wakeCount = 0, 0
		s.markNeeded()
		s.runIfNeeded()
		if stepCount != expectedStepCount || wakeCount != expectedWakeCount {
			t.Errorf("%s: stepCount=%d and wakeCount=%d, expected %d and %d", situation, stepCount, wakeCount, expectedStepCount, expectedWakeCount)
		}
	}
	checkCounts("one input", 1, 0)
	repeats = true
	checkCounts("continuous input", maxInlineStepCount, 1)
	repeats, stepDuration = false, maxInlineStepDuration
	checkCounts("a long step", 1, 0)
	stepDuration = 0
	checkCounts("after a long step", 0, 1)
	now += inlinePauseDuration
	checkCounts("after the pause", 1, 0)
	mayRunInline = false
	checkCounts("not permitted", 0, 1)
}

// The loop of this test has no tick, so a lost step leaves its input pending for ever.
func TestStepperLosesNoStep(t *testing.T) {
	const callerCount, inputCount = 4, 5000
	var pending [callerCount]atomic.Bool
	var handled [callerCount]chan struct{}
	wake := make(chan struct{}, 1)
	s := &stepper{getTime: func() time.Duration { return 0 }, mayRunInline: func() bool { return true }, wakeLoop: func() { wait.Notify(wake) }}
	s.step = func(time.Duration) {
		for index := range pending {
			if pending[index].Swap(false) {
				handled[index] <- struct{}{}
			}
		}
	}
	go func() {
		for {
			select {
			case <-wake:
				s.runFromLoop(func() {})
			case <-t.Context().Done():
				return
			}
		}
	}()
	for index := range handled {
		handled[index] = make(chan struct{}, 1)
	}
	for range inputCount {
		var callers sync.WaitGroup
		for index := range callerCount {
			callers.Go(func() {
				pending[index].Store(true)
				s.markNeeded()
				s.runIfNeeded()
				select {
				case <-handled[index]:
				case <-time.After(20 * time.Second):
					t.Errorf("no step followed the input of caller %d", index)
				}
			})
		}
		callers.Wait()
		if t.Failed() {
			return
		}
	}
}
