package fleet

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestLateWindowStartsAtTheNextAgreedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := coordinator{Benchmark: Benchmark{StartTime: time.Now().Add(-55 * time.Second)}, progress: io.Discard}
		if _, err := c.scheduleWindow(t.Context(), 10*time.Second); err == nil {
			t.Error("expected an error without a WindowInterval")
		}
		c.WindowInterval = time.Minute
		if startTime, err := c.scheduleWindow(t.Context(), 10*time.Second); err != nil || startTime.Sub(c.StartTime) != 2*time.Minute {
			t.Errorf("offset=%v, error=%v, expected 2m", startTime.Sub(c.StartTime), err)
		}
	})
}
