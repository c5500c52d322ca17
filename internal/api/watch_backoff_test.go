package api

import (
	"testing"
	"time"
)

// Another call advances the client's round robin, so the stream can return although an endpoint serves.
func TestWatchBackoffRestartsAfterAnotherCall(t *testing.T) {
	var rejected rejectedWatches
	startTime := time.Now()
	rejected.recordRejection(1, startTime, startTime)
	if age := rejected.recordRejection(2, startTime, startTime.Add(time.Second)); age != 0 {
		t.Errorf("age=%v for another request, expected 0", age)
	}
	if age := rejected.recordRejection(1, startTime, startTime.Add(time.Second)); age != time.Second {
		t.Errorf("age=%v for an idle client, expected 1s", age)
	}
	if age := rejected.recordRejection(1, startTime.Add(time.Second), startTime.Add(2*time.Second)); age != 0 {
		t.Errorf("age=%v after a call, expected 0", age)
	}
}
