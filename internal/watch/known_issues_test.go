package watch

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv/internal/knownbug"
)

func TestResumedWatchIsNotRejectedForMemory(t *testing.T) {
	knownbug.ExpectFailure(t, 640, "is rejected for good")
	stream := NewHub(Config{Source: newFakeSource(), MaxWatcherBytes: 4 << 10}).NewStream(nil)
	defer stream.Close()
	for range 100 {
		stream.Create(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 2})
	}
	for _, response := range receiveAll(t, stream) {
		if response.Canceled {
			t.Fatalf("a watch with a start revision is rejected for good: %s", response.CancelReason)
		}
	}
}
