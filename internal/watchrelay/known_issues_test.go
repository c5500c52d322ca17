package watchrelay

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/knownbug"
)

// The client makes two requests in the time of one answer. An event follows the answers to all earlier upstream requests.
func TestBacklogOfSplitProgressIsBounded(t *testing.T) {
	knownbug.ExpectFailure(t, 703, "an event waits for")
	r := newSteppedRelay(t, 2)
	r.config.IsClientV3 = true
	r.respond(5, &pb.WatchResponse{WatchId: 1, Canceled: true, CancelReason: "denied"})
	queuedCount := 0
	runStep := func() {
		r.submit(progressRequest, true)
		r.submit(progressRequest, true)
		queuedCount += len(r.TakeRequests()) - 1
		r.respond(5, &pb.WatchResponse{WatchId: noWatchID})
	}
	for range 100 {
		runStep()
	}
	r.responses = nil
	for range queuedCount {
		runStep()
	}
	if len(r.responses) > maxProgressRequests {
		t.Errorf("an event waits for %d answers, expected at most %d", len(r.responses), maxProgressRequests)
	}
}
