package watchrelay

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

func TestSecondRelayDistinguishesResumedFromNewWatch(t *testing.T) {
	first, second := newSteppedRelay(t, 1), newSteppedRelay(t, 0)
	second.freeBytes += watchOverheadBytes
	// Watch 0 is established, and the next one has no "created" response.
	first.submit(createRequest, true)
	first.Restart()
	for _, data := range first.TakeRequests() {
		second.submit(data, true)
	}
	requests := second.TakeRequests()
	if len(requests) != 2 {
		t.Fatalf("got %d requests, expected 2", len(requests))
	}
	for index, expected := range []bool{true, false} {
		var request pb.WatchRequest
		if err := proto.Unmarshal(requests[index], &request); err != nil {
			t.Fatal(err)
		}
		if actual := resume.IsMarked(request.GetCreateRequest()); actual != expected {
			t.Errorf("resume.IsMarked of request %d = %t, expected %t", index, actual, expected)
		}
	}
}
