package proxy_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// prepareRangeStreams writes 4 MB under /list/, and streams them once through proxy. openStream starts another such stream.
func prepareRangeStreams(t *testing.T, cluster *harness.Cluster, proxy *harness.Member, windowBytes int32) (openStream func(context.Context) pb.KV_RangeStreamClient) {
	writer := cluster.NewClient()
	for index := range 100 {
		require.Value(writer.Put(harness.NewContext(t), fmt.Sprint("/list/", index), harness.NewRandomValue(40<<10)))
	}
	conn := require.Value(grpc.NewClient(strings.TrimPrefix(proxy.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20))))
	t.Cleanup(func() { conn.Close() })
	openStream = func(ctx context.Context) pb.KV_RangeStreamClient {
		return require.Value(pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/list/"), RangeEnd: []byte("/list0")}))
	}
	for stream, err := openStream(harness.NewContext(t)), error(nil); err == nil; {
		_, err = stream.Recv()
	}
	return openStream
}

// Bug 2340. If each unread stream held a quarter of the scan budget for a second, this would take 20 s.
func TestUnreadRangeStreamsFailNoList(t *testing.T) {
	t.Parallel()
	const streamCount, timeout = 80, 15 * time.Second
	cluster := harness.StartCluster(t, harness.Options{})
	proxy := cluster.StartProxy()
	openStream, client := prepareRangeStreams(t, cluster, proxy, 64<<10), cluster.NewClient(proxy)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for range streamCount {
		require.Value(openStream(ctx).Header())
	}
	if _, err := client.Get(ctx, "/list/99", clientv3.WithPrefix()); err != nil {
		t.Errorf("a list of one key has failed beside %d unread streams: %v", streamCount, err)
	}
}

// The put's response waits behind the streams in the proxy's socket. The link's own queue holds 50 ms.
func TestFloodOfRangeStreamsDelaysNoPut(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1515, "the put took")
	const streamCount, maxLatency = 32, 500 * time.Millisecond
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{UseNamespaces: true})
		proxy := cluster.StartProxy()
		openStream, client := prepareRangeStreams(t, cluster, proxy, 8<<20), cluster.NewClient(proxy)
		require.Value(client.Put(harness.NewContext(t), "key", ""))
		cluster.LimitClientDownlink(20, 50*time.Millisecond)
		for range streamCount {
			openStream(t.Context())
		}
		time.Sleep(time.Second) // The socket fills.
		ctx, cancel := context.WithTimeout(t.Context(), maxLatency)
		defer cancel()
		if _, err := client.Put(ctx, "key", ""); err != nil {
			t.Errorf("the put took over %v: %v", maxLatency, err)
		}
	})
}
