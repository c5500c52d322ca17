package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

func newFragment(upstreamID, revision int64, isLast bool) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: upstreamID, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision}}}, Fragment: !isLast}
}

// clientv3 discards the fragments that precede a cancellation or a rejection.
func TestNoResponseSeparatesFragments(t *testing.T) {
	for _, request := range [][]byte{cancelRequest, createRequest} {
		r := newSteppedRelay(t, 2)
		r.freeBytes = 0
		r.respond(6, newFragment(2, 6, false))
		r.submit(request, false)
		r.respond(6, newFragment(2, 6, true))
		r.submit(request, true)
		if len(r.responses) != 3 || !r.responses[2].Canceled {
			t.Errorf("got %v, expected two fragments and then the answer", r.responses)
		}
	}
}

func TestOtherWatchesResumeAfterAFragmentedWatchEnds(t *testing.T) {
	for name, responses := range map[string][]*pb.WatchResponse{
		"compacted": {{WatchId: 1, Created: true}, {WatchId: 1, Canceled: true, CompactRevision: 9}},
		"denied":    {{WatchId: noWatchID, Created: true, Canceled: true}},
	} {
		r := newSteppedRelay(t, 3)
		r.respond(6, newFragment(2, 6, false))
		r.Restart()
		requestCounts := []int{len(r.TakeRequests())}
		for _, response := range responses {
			r.respond(9, response)
		}
		requestCounts = append(requestCounts, len(r.TakeRequests()))
		if !slices.Equal(requestCounts, []int{1, 2}) {
			t.Errorf("%s: requestCounts=%v, expected the fragmented watch and then the other two", name, requestCounts)
		}
	}
}

// etcd queues "created" responses apart from progress, so they can overtake it.
func TestOvertakenProgressSkipsNoEvent(t *testing.T) {
	r := newSteppedRelay(t, 1)
	r.RequestProgress()
	r.submit(encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: 3}}}), true)
	r.respond(9, &pb.WatchResponse{WatchId: 2, Created: true})
	r.submit(progressRequest, true)
	r.respond(9, &pb.WatchResponse{WatchId: noWatchID})
	r.respond(9, newFragment(2, 3, true))
	r.respond(9, &pb.WatchResponse{WatchId: noWatchID})
	if len(r.responses) != 3 || len(r.responses[1].Events) != 1 || r.responses[2].WatchId != noWatchID {
		t.Errorf("got %v, expected the creation, the event and progress", r.responses)
	}
}
