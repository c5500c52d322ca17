package server

import (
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
