package frontend

import (
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func TestPollerIsPacedOnlyWhileBusyAndBatching(t *testing.T) {
	const step = pollPeriod / 4
	isBatching, now := true, time.Duration(0)
	pacer := pollPacer{isBatching: func() bool { return isBatching }}
	checkPauses := func(situation string, gap time.Duration, count int, hadEvents bool, expected time.Duration) {
		t.Helper()
		for range count {
			now += gap
			if pause := pacer.getPause(now, hadEvents); pause != expected {
				t.Fatalf("%s: pause=%v at %v, expected %v", situation, pause, now, expected)
			}
		}
	}
	checkPauses("sparse events", 2*pollPeriod, 100, true, 0)
	now += wakeWindow
	checkPauses("the start of frequent events", 0, minPacedWakeCount-1, true, 0)
	checkPauses("frequent events", step, 1, true, pollPeriod-step)
	checkPauses("an event in each period", pollPeriod, 100, true, pollPeriod-step)
	checkPauses("an empty period", pollPeriod, 1, false, 0)
	checkPauses("the next events", step, 2, true, 0)
	isBatching = false
	checkPauses("frequent events without batching", step, 100, true, 0)
}

func TestQueueReportsEventsAfterPacingHasEnded(t *testing.T) {
	queue, err := newPolledQueue()
	if err != nil {
		t.Fatal(err)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	if err := queue.changeInterest(int(reader.Fd()), 0, readable); err != nil {
		t.Fatal(err)
	}
	var readCount, pauseCount atomic.Int64
	pacer := &pollPacer{isBatching: func() bool { return pauseCount.Add(1) > 0 }}
	hasReturned := make(chan struct{})
	go func() {
		defer close(hasReturned)
		queue.dispatchEvents(pacer, func(int, readiness) {
			// One byte is read for each event, and each wake-up is paced.
			_, _ = reader.Read(make([]byte, 1))
			pacer.isPaced = true
			readCount.Add(1)
		})
	}()
	const byteCount = 100
	for round := range int64(5) {
		_, _ = writer.Write(make([]byte, byteCount))
		waitUntil(t, "all bytes are read", func() bool { return readCount.Load() == (round+1)*byteCount })
		time.Sleep(5 * pollPeriod) // An empty period ends the pacing.
	}
	queue.close()
	<-hasReturned
	if count := pauseCount.Load(); count == 0 || count > 5 {
		t.Errorf("pauseCount=%d, expected one for each of 5 writes at most", count)
	}
}
