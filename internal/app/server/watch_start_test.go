package server

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestWatchWithoutStartRevisionSkipsAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	leader, followers := findLeader(startCluster(t, 3))
	ctx, lagging, client := newContext(t), followers[0], newClient(leader)
	watch := require.Value(pb.NewWatchClient(lagging.dial()).Watch(ctx))
	createWatch(t, watch, &pb.WatchCreateRequest{Key: []byte("other")})
	lagging.setFaults(blockPeer(0))
	revision := require.Value(client.Put(ctx, "key", "before")).Header.Revision
	assertError(t, "Send", watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key")}}}), nil)
	time.Sleep(100 * time.Millisecond)
	lagging.setFaults(api.Faults{})
	if created := require.Value(watch.Recv()); !created.Created || created.Header.Revision < revision {
		t.Errorf("response = %v, expected a creation at revision %d", created, revision)
	}
}

// A confirmation that auth is disabled lasts for 600 ms, and must be renewed (bug 1840). A busy machine can delay one, so the test tries again.
func TestResumedWatchWithoutAuthNeedsNoReadIndex(t *testing.T) {
	t.Parallel()
	_, followers := findLeader(startCluster(t, 3))
	follower := followers[0]
	isCreatedWithoutPeers := func() bool {
		ctx, cancel := context.WithCancel(newContext(t))
		defer cancel()
		watch := require.Value(pb.NewWatchClient(follower.dial()).Watch(ctx))
		createWatch(t, watch, &pb.WatchCreateRequest{Key: []byte("other")})
		time.Sleep(time.Second)
		follower.setFaults(blockPeer(0))
		defer follower.setFaults(api.Faults{})
		defer time.AfterFunc(200*time.Millisecond, cancel).Stop()
		// Recv reports a failure of Send.
		_ = watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("key"), StartRevision: 1}}})
		response, err := watch.Recv()
		return err == nil && response.Created
	}
	for attemptCount := 1; !isCreatedWithoutPeers(); attemptCount++ {
		if attemptCount == 8 {
			t.Fatalf("no watch with a start revision was created without the leader in %d attempts", attemptCount)
		}
	}
}
