package wait

import (
	"testing"
	"time"
)

func TestAlarmExpiresAfterEachReset(t *testing.T) {
	calls := make(chan time.Time, 1024)
	alarm, err := NewAlarm(func() { calls <- time.Now() })
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for _, delay := range []time.Duration{time.Millisecond, 0, -time.Second, 300 * time.Microsecond, 5 * time.Millisecond} {
		alarm.Stop()
		alarm.Reset(time.Hour)
		deadline := time.Now().Add(delay)
		alarm.Reset(delay)
		for hasExpired := false; !hasExpired; {
			select {
			case calledAt := <-calls:
				hasExpired = !calledAt.Before(deadline)
			case <-time.After(time.Minute):
				t.Fatalf("no call at or after delay=%v", delay)
			}
		}
	}
}
