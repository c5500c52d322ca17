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
			if pauseID := server.pauses.findPause(time.Now(), time.Second); (pauseID != 0) != isExpected {
				t.Errorf("isSuspended=%t: findPause returned %d", isExpected, pauseID)
			}
		}
	})
}
