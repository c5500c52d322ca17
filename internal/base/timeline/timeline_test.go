package timeline

import "testing"

func TestRecorderKeepsEventsOnlyWhileActive(t *testing.T) {
	var absent *Recorder
	absent.Record(Event{Index: 1})
	var recorder Recorder
	recorder.Record(Event{Index: 1})
	if absent.ReadClock() != 0 || recorder.ReadClock() != 0 {
		t.Fatal("an inactive recorder read the clock")
	}
	recorder.Start()
	start := recorder.ReadClock()
	recorder.Record(Event{Index: 2})
	recorder.Record(Event{Index: 3, End: 7})
	events := recorder.Stop()
	recorder.Record(Event{Index: 4})
	if len(events) != 2 || events[0].Index != 2 || start == 0 || events[0].End == 0 || events[1].End != 7 {
		t.Fatalf("events=%+v, expected index 2 at the current time and index 3 at End=7", events)
	}
	if later := recorder.Stop(); len(later) != 0 {
		t.Fatalf("events after Stop: %+v", later)
	}
}

func TestRecordingEndsAtItsBound(t *testing.T) {
	var recorder Recorder
	recorder.Start()
	for range maxEventCount + 1 {
		recorder.Record(Event{End: 1})
	}
	if recorder.IsActive() {
		t.Error("the recorder is active beyond maxEventCount")
	}
	if count := len(recorder.Stop()); count != maxEventCount {
		t.Errorf("%d events, expected %d", count, maxEventCount)
	}
}
