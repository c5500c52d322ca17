package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// newRelayWithStartRevisions has one watch for each of startRevisions, created at revision 5.
func newRelayWithStartRevisions(t *testing.T, startRevisions ...int64) *steppedRelay {
	r := newSteppedRelay(t, 0)
	r.freeBytes = int64(len(startRevisions)) * watchOverheadBytes
	for index, revision := range startRevisions {
		r.submit(encodeMessage(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: revision}}}), true)
		r.respond(5, &pb.WatchResponse{WatchId: int64(index + 1), Created: true})
	}
	return r
}

// assertProgressCount checks how many responses the client gets for the upstream's progress at revision.
func (r *steppedRelay) assertProgressCount(revision int64, expectedCount int) {
	r.t.Helper()
	r.responses = nil
	r.respond(revision, &pb.WatchResponse{WatchId: noWatchID})
	if len(r.responses) != expectedCount {
		r.t.Errorf("progress at revision %d gave %v, expected %d responses", revision, r.responses, expectedCount)
	}
}

func TestEarlyProgressAdvancesOnlyStartedWatches(t *testing.T) {
	r := newRelayWithStartRevisions(t, 20, 0)
	r.assertProgressCount(9, 0)
	r.Restart()
	var startRevisions []int64
	for _, data := range r.TakeRequests() {
		var request pb.WatchRequest
		if err := decodeMessage(data, &request); err != nil || !AllowsEarlyProgress(data) {
			t.Fatalf("request %x gave err=%v, expected nil and earlyProgressField", data, err)
		}
		startRevisions = append(startRevisions, request.GetCreateRequest().StartRevision)
	}
	if expected := []int64{19, 9}; !slices.Equal(startRevisions, expected) {
		t.Errorf("the watches resume at %v, expected %v", startRevisions, expected)
	}
}

func TestClientGetsNoProgressBelowAStartRevision(t *testing.T) {
	for isSplit, expectedCount := range map[bool]int{false: 1, true: 2} {
		r := newRelayWithStartRevisions(t, 20, 10, 0)
		r.config.IsClientV3, r.isProgressSplit = isSplit, isSplit
		r.submit(progressRequest, true)
		r.assertProgressCount(8, 0)
		r.submit(cancelRequest, true)
		r.assertProgressCount(9, 0)
		r.assertProgressCount(10, expectedCount)
	}
}

func TestDownstreamRelayGetsEarlyProgress(t *testing.T) {
	r := newRelayWithStartRevisions(t, 20, 0)
	r.submit(appendVarintField(slices.Clone(progressRequest), earlyProgressField, 1), true)
	r.assertProgressCount(9, 1)
}
