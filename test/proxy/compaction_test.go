package proxy_test

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestIdleWatchSurvivesAGracefulStopJustAfterACompaction(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3)
	ctx := harness.NewContext(t)
	stream, created := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("idle")})
	serving := findMember(t, cluster, created.Header)
	client := cluster.NewClient(serving)
	var revision int64
	for range 3 {
		revision = require.Value(client.Put(ctx, "other", "")).Header.Revision
	}
	require.Value(client.Compact(ctx, revision))
	harness.RequireNoError(t, serving.Terminate(harness.Timeout))
	require.Value(cluster.NewClient(proxy).Put(ctx, "idle", ""))
	if response := require.Value(stream.Recv()); response.CompactRevision != 0 {
		t.Errorf("the idle watch ended as compacted at revision %d", response.CompactRevision)
	} else if len(response.Events) != 1 {
		t.Errorf("got %v, expected the event", response)
	}
}

// The proxy never writes, and is paused until a member would have discarded the compacted history.
func TestIdleWatchSurvivesAKillJustBeforeACompaction(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3)
	ctx := harness.NewContext(t)
	stream, created := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("idle")})
	serving := findMember(t, cluster, created.Header)
	time.Sleep(2 * time.Second) // The members learn of the proxy.
	harness.RequireNoError(t, proxy.Pause())
	serving.Kill()
	client := cluster.NewClient(cluster.WaitForLeader(cluster.ListOthers(serving)...))
	require.Value(client.Put(ctx, "other", ""))
	require.Value(client.Compact(ctx, require.Value(client.Put(ctx, "other", "")).Header.Revision))
	time.Sleep(3 * time.Second)
	harness.RequireNoError(t, proxy.Resume())
	require.Value(client.Put(ctx, "idle", ""))
	if response := require.Value(stream.Recv()); len(response.Events) != 1 {
		t.Errorf("got %v, expected the event", response)
	}
}
