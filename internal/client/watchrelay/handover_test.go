package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

func TestRelayAnswersAProgressRequestOfTheHandover(t *testing.T) {
	r, revisions := &steppedRelay{t: t}, []int64(nil)
	r.Relay = New(Config{
		Handover: resume.Handover{Watches: []resume.Watch{{Request: &pb.WatchCreateRequest{StartRevision: 2}}}, Revision: 3, ProgressCount: 1, MinProgressRevision: 5},
		Send: decodeBefore(func(response *pb.WatchResponse) error {
			revisions = append(revisions, response.Header.Revision)
			return nil
		}),
	})
	r.TakeRequests()
	r.respond(4, &pb.WatchResponse{WatchId: 1, Created: true})
	if requests := r.TakeRequests(); len(requests) != 1 {
		t.Fatalf("%d requests follow the creation, expected one progress request", len(requests))
	}
	for _, revision := range []int64{4, 5, 6} {
		r.respond(revision, &pb.WatchResponse{WatchId: noWatchID})
	}
	if !slices.Equal(revisions, []int64{5}) {
		t.Errorf("progress revisions = %v, expected [5]", revisions)
	}
}
