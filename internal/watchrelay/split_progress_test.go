package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestProgressOfClientV3IsSplitAfterAnUnrequestedCancellation(t *testing.T) {
	revokeWatch := func(r *steppedRelay) {
		r.respond(5, &pb.WatchResponse{WatchId: 1, Canceled: true, CancelReason: "denied"})
	}
	rejectResumedWatch := func(r *steppedRelay) {
		r.Restart()
		r.respond(5, &pb.WatchResponse{WatchId: noWatchID, Created: true, Canceled: true, CancelReason: "denied"})
		r.respond(5, &pb.WatchResponse{WatchId: 2, Created: true})
		r.respond(5, &pb.WatchResponse{WatchId: 3, Created: true})
	}
	for name, test := range map[string]struct {
		isClientV3  bool
		endWatch    func(*steppedRelay)
		expectedIDs []int64
	}{
		"revoked":      {true, revokeWatch, []int64{0, 1, 2}},
		"rejected":     {true, rejectResumedWatch, []int64{0, 1, 2}},
		"requested":    {true, func(r *steppedRelay) { r.submit(cancelRequest, true) }, []int64{0, noWatchID}},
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
