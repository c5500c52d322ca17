package proxy_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// startRange sends a Range, whose response waits at the proxy until RecvMsg.
func startRange(ctx context.Context, conn *grpc.ClientConn, request *pb.RangeRequest) grpc.ClientStream {
	stream := require.Value(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))
	_ = stream.SendMsg(request) // RecvMsg reports a failure.
	return stream
}

// Each case leaves at least 400 MiB unread.
func TestClientsThatDoNotReadHoldBoundedMemory(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, readerCount, maxHeapBytes = 100, 200 << 10, 20, 200 << 20
	prefix := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0")}
	for name, startReader := range map[string]func(context.Context, *grpc.ClientConn){
		"lists": func(ctx context.Context, conn *grpc.ClientConn) { startRange(ctx, conn, prefix) },
		"single keys": func(ctx context.Context, conn *grpc.ClientConn) {
			for range keyCount {
				startRange(ctx, conn, &pb.RangeRequest{Key: []byte("key/0")})
			}
		},
		"streamed lists": func(ctx context.Context, conn *grpc.ClientConn) {
			require.Value(pb.NewKVClient(conn).RangeStream(ctx, prefix))
		},
		"backups": func(ctx context.Context, conn *grpc.ClientConn) {
			require.Value(pb.NewMaintenanceClient(conn).Snapshot(ctx, &pb.SnapshotRequest{}))
		},
		"watches of many revisions": func(ctx context.Context, conn *grpc.ClientConn) {
			sendCreation(require.Value(pb.NewWatchClient(conn).Watch(ctx)), &pb.WatchCreateRequest{Key: prefix.Key, RangeEnd: prefix.RangeEnd, StartRevision: 1})
		},
		"watches of one revision": func(ctx context.Context, conn *grpc.ClientConn) {
			openWatch(ctx, conn, &pb.WatchCreateRequest{Key: prefix.Key, RangeEnd: prefix.RangeEnd, PrevKv: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{})
			proxy := cluster.NewProxy("--max-inflight-response-bytes=33554432")
			// With GOGC, the heap has no ballast.
			proxy.Environment = append(proxy.Environment, "GOGC=33")
			cluster.StartMembers(proxy)
			ctx, client, conn := harness.NewContext(t), cluster.NewClient(proxy), dialWithoutRetries(t, proxy)
			for i := range keyCount {
				require.Value(client.Put(ctx, fmt.Sprint("key/", i), harness.NewRandomValue(valueBytes)))
			}
			if code, response := sendHTTP(t, http.DefaultClient, proxy.ClientURL+"/v3/kv/range", `{"key":"a2V5Lw==","range_end":"a2V5MA==","limit":5}`); len(response) < 5*valueBytes {
				t.Errorf("a JSON list got %d %s", code, response)
			}
			for range readerCount {
				startReader(ctx, conn)
			}
			for step := range 20 {
				time.Sleep(100 * time.Millisecond)
				if step == 10 {
					require.Value(client.Delete(ctx, "key/", clientv3.WithPrefix()))
				}
				if heapBytes := cluster.ReadMetric(proxy, "go_memstats_heap_inuse_bytes"); heapBytes > maxHeapBytes {
					t.Fatalf("the proxy's heap has %.0f bytes, expected at most %d", heapBytes, maxHeapBytes)
				}
			}
			conn.Close()
			harness.WaitUntil(t, "the proxy has released all responses and watches", func() bool {
				return cluster.ReadMetric(proxy, "steadykv_proxy_response_bytes")+cluster.ReadMetric(proxy, "steadykv_proxy_watch_bytes") == 0
			})
		})
	}
}

// The proxy answers a cancellation itself, while it may be reserving memory for an event.
func TestCancellationsAreAnsweredBetweenLargeEvents(t *testing.T) {
	const roundCount = 20
	cluster, proxy := startProxiedCluster(t, 1)
	ctx, client, value := harness.NewContext(t), cluster.NewClient(), harness.NewRandomValue(512<<10)
	stream, _ := openWatch(ctx, dialWithoutRetries(t, proxy), &pb.WatchCreateRequest{Key: []byte("key")})
	const cancelCount = 200
	for round := range int64(roundCount) {
		for range cancelCount {
			sendCreation(stream, &pb.WatchCreateRequest{Key: []byte("idle")})
		}
		for range cancelCount {
			require.Value(stream.Recv())
		}
		require.Value(client.Put(ctx, "key", value))
		for index := range int64(cancelCount) {
			harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: round*cancelCount + index + 1}}}))
		}
		eventCount := 0
		for range cancelCount + 1 {
			if response := require.Value(stream.Recv()); !response.Canceled && string(response.Events[0].Kv.Value) == value {
				eventCount++
			}
		}
		if eventCount != 1 {
			t.Fatalf("round %d had %d events, expected 1", round, eventCount)
		}
	}
}
