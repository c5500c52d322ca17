package proxy_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
		revision = requireValue(client.Put(ctx, "other", "")).Header.Revision
	}
	requireValue(client.Compact(ctx, revision))
	harness.RequireNoError(t, serving.Terminate(harness.Timeout))
	requireValue(cluster.NewClient(proxy).Put(ctx, "idle", ""))
	if response := requireValue(stream.Recv()); response.CompactRevision != 0 {
		t.Errorf("the idle watch ended as compacted at revision %d", response.CompactRevision)
	} else if len(response.Events) != 1 {
		t.Errorf("got %v, expected the event", response)
	}
}
