package proxy_test

import (
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestWatchThatMovesAtCompactRevisionKeepsPreviousValue(t *testing.T) {
	cluster, proxy := startProxiedCluster(t, 3)
	ctx, conn := harness.NewContext(t), dialWithoutRetries(t, proxy)
	require.Value(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("key"), Value: []byte("first")}))
	stream, created := openWatch(ctx, conn, &pb.WatchCreateRequest{Key: []byte("key"), PrevKv: true})
	faulty := findMember(t, cluster, created.Header)
	// The paused proxy cannot move the watch before the compaction.
	harness.RequireNoError(t, proxy.Signal(syscall.SIGSTOP))
	harness.RequireNoError(t, faulty.Signal(syscall.SIGKILL))
	var revision int64
	for _, member := range cluster.Members {
		if member == faulty {
			continue
		}
		client := cluster.NewClient(member)
		// The read waits for a leader, and for the compaction on the second member.
		require.Value(client.Get(ctx, "key"))
		if revision == 0 {
			revision = require.Value(client.Put(ctx, "key", "second")).Header.Revision
			require.Value(client.Compact(ctx, revision))
		}
	}
	harness.RequireNoError(t, proxy.Signal(syscall.SIGCONT))
	response := require.Value(stream.Recv())
	if events := response.Events; len(events) != 1 || events[0].Kv.ModRevision != revision {
		t.Errorf("got %v, expected one event at revision %d", response, revision)
	} else if previous := events[0].PrevKv; string(previous.GetValue()) != "first" {
		t.Errorf("prev_kv is %v, expected the value \"first\"", previous)
	}
}
