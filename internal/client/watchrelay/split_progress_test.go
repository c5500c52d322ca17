package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestProgressOfClientV3IsSplitAfterACancellation(t *testing.T) {
	revokeWatch := func(r *steppedRelay) {
		r.respond(5, &pb.WatchResponse{WatchId: 1, Canceled: true, CancelReason: "denied"})
	}
	for name, test := range map[string]struct {
		isClientV3  bool
		endWatch    func(*steppedRelay)
		expectedIDs []int64
	}{
		"revoked":      {true, revokeWatch, []int64{0, 1, 2}},
		"requested":    {true, func(r *steppedRelay) { r.submit(cancelRequest, true) }, []int64{0, 1, 2}},
		"other client": {false, revokeWatch, []int64{0, noWatchID}},
	} {
		r := newSteppedRelay(t, 3)
		r.config.IsClientV3 = test.isClientV3
		test.endWatch(r)
		r.submit(progressRequest, true)
		r.respond(9, &pb.WatchResponse{WatchId: noWatchID})
		var ids []int64
		for _, response := range r.responses {
			ids = append(ids, response.WatchId)
		}
		if !slices.Equal(ids, test.expectedIDs) || !r.responses[0].Canceled || r.responses[1].Header.Revision != 9 {
			t.Errorf("%s: got %v, expected a cancellation and progress at revision 9 with the watch IDs %v", name, r.responses, test.expectedIDs)
		}
	}
}

// The client makes two requests in the time of one response. An event follows the responses to all earlier upstream requests.
func TestBacklogOfSplitProgressIsBounded(t *testing.T) {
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

func TestEverySplitProgressRequestIsAnsweredAfterADroppedOne(t *testing.T) {
	const requestCount = 3
	r := newSteppedRelay(t, 2)
	r.config.IsClientV3 = true
	r.respond(5, &pb.WatchResponse{WatchId: 1, Canceled: true, CancelReason: "denied"})
	for range requestCount {
		r.submit(progressRequest, true)
	}
	r.TakeRequests()
	r.responses = nil
	for range requestCount {
		r.RequestProgress()
		for range r.TakeRequests() {
			r.respond(5, &pb.WatchResponse{WatchId: noWatchID})
		}
	}
	if len(r.responses) != requestCount {
		t.Errorf("got %d answers, expected %d", len(r.responses), requestCount)
	}
}
