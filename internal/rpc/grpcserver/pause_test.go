package grpcserver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSuspendedInputCountsAsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSuspended atomic.Bool
		server := New(Config{IsRepeatable: func(string) bool { return false }, IsInputSuspended: isSuspended.Load})
		defer server.Stop()
		for _, isExpected := range []bool{false, true} {
			isSuspended.Store(isExpected)
			time.Sleep(time.Second)
			isSuspended.Store(false)
			time.Sleep(pauseTickInterval)
			if found := server.pauses.findPause(time.Now()); (found != nil) != isExpected {
				t.Errorf("isSuspended=%t: findPause returned %v", isExpected, found)
			}
		}
	})
}

func TestConsecutivePausesAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSuspended atomic.Bool
		detector := startPauseDetector(isSuspended.Load)
		defer detector.stop()
		startTime := time.Now()
		for range 3 {
			isSuspended.Store(true)
			time.Sleep(time.Second)
			isSuspended.Store(false)
			time.Sleep(2 * pauseTickInterval)
		}
		if now := time.Now(); detector.findPause(now).getMaxWait(now) < now.Sub(startTime)-pauseTickInterval {
			t.Errorf("the longest wait is %v after pauses of %v", detector.findPause(now).getMaxWait(now), now.Sub(startTime))
		}
		time.Sleep(2 * pauseBacklogDuration)
		if found := detector.findPause(time.Now()); found != nil {
			t.Errorf("findPause returned %v long after the last pause", found)
		}
	})
}
