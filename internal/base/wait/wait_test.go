package wait

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause, startTime := errors.New("stopped"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, cause)
		defer cancel()
		first, second := Sleep(ctx, 2*time.Second), Sleep(ctx, 2*time.Second)
		if elapsed := time.Since(startTime); first != nil || !errors.Is(second, cause) || elapsed != 3*time.Second {
			t.Errorf("Sleep returned %v and %v after %v, expected nil and the cause after 3s", first, second, elapsed)
		}
	})
}

func TestUntilPollsUpToItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readyTime := time.Now().Add(90 * time.Second)
		isReady := func() bool { return time.Now().After(readyTime) }
		if err := Until(t.Context(), time.Minute, "it is ready", isReady); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "it is ready") {
			t.Errorf("the first Until returned %v, expected a timeout with the description", err)
		}
		if err := Until(t.Context(), time.Minute, "it is ready", isReady); err != nil {
			t.Errorf("the second Until returned %v, expected nil", err)
		}
	})
}

func TestNotificationsCoalesce(t *testing.T) {
	signal := make(chan struct{}, 1)
	Notify(signal)
	Notify(signal)
	if len(signal) != 1 {
		t.Errorf("%d notifications are pending, expected 1", len(signal))
	}
}
