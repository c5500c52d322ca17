package proxy_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// clientv3 discards the fragments before a cancellation, and other watches' responses between fragments.
func TestFragmentsStayTogetherAcrossAMoveAndACancellation(t *testing.T) {
	const keyCount = 48
	cluster, proxy := startProxiedCluster(t, 3)
	ctx, client, value := harness.NewContext(t), cluster.NewClient(proxy), string(make([]byte, 1<<20))
	for i := range keyCount {
		require.Value(client.Put(ctx, fmt.Sprint("key/", i), value))
	}
	stream, _ := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("other")})
	sendCreation(stream, &pb.WatchCreateRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), PrevKv: true, Fragment: true})
	require.Value(stream.Recv())
	require.Value(client.Delete(ctx, "key/", clientv3.WithPrefix()))
	response := require.Value(stream.Recv())
	require.Value(client.Put(ctx, "other", ""))
	harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}))
	findMember(t, cluster, response.Header).Kill()
	eventCount := len(response.Events)
	for response.Fragment {
		response = require.Value(stream.Recv())
		eventCount += len(response.Events)
	}
	if response.WatchId != 1 || eventCount != keyCount {
		t.Fatalf("a response of watch %d ended the fragments after %d events, expected watch 1 and %d", response.WatchId, eventCount, keyCount)
	}
	for !response.Canceled {
		response = require.Value(stream.Recv())
	}
}

func TestProgressCoversAcknowledgedWrites(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3)
	ctx, client := harness.NewContext(t), cluster.NewClient(proxy)
	stream, created := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("idle")})
	serving := findMember(t, cluster, created.Header)
	if cluster.WaitForLeader() == serving {
		require.Value(cluster.NewClient(serving).MoveLeader(ctx, cluster.GetMemberID(cluster.ListOthers(serving)[0])))
	}
	require.Value(client.Put(ctx, "key", ""))
	// The calls leave this member before the stream does.
	cluster.DelayTrafficTo(serving, 60*time.Millisecond)
	for range 10 {
		revision := require.Value(client.Put(ctx, "key", "")).Header.Revision
		sendProgressRequest(stream)
		if progress := require.Value(stream.Recv()); progress.Header.Revision != revision {
			t.Fatalf("got %v, expected progress at revision %d", progress, revision)
		}
	}
}

func TestWatchThatRequiresALeaderEndsWithoutOne(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 2)
	stream, _ := openWatch(clientv3.WithRequireLeader(harness.NewContext(t)), dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("key")})
	cluster.Members[0].Kill()
	if response, err := stream.Recv(); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("got %v and %v, expected %v", response, err, rpctypes.ErrGRPCNoLeader)
	}
}
