package watchrelay

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

func TestFleetRequestsProgressRarely(t *testing.T) {
	probeIdleConnection := func(time.Duration) {}
	for name, test := range map[string]struct {
		streamCount, expectedCount int
		setIdleTimeout             func(time.Duration)
	}{
		"fleet": {2000, 2, probeIdleConnection}, "few streams": {10, 20, probeIdleConnection}, "fleet without probes": {2000, 20, nil},
	} {
		relay := New(Config{SetIdleTimeout: test.setIdleTimeout, Handover: resume.Handover{Watches: []resume.Watch{{Request: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 2}}}}})
		created, _ := proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 1}, WatchId: 1, Created: true})
		if err := relay.HandleResponse(AppendStreamCount(created, test.streamCount)); err != nil {
			t.Fatal(err)
		}
		relay.TakeRequests()
		for range 20 {
			relay.requestPeriodicProgress()
		}
		if count := len(relay.TakeRequests()); count != test.expectedCount {
			t.Errorf("%s: %d progress requests in 20 s, expected %d", name, count, test.expectedCount)
		}
	}
}
