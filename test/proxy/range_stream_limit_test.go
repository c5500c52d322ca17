package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Bug 1515. Four large scans run at once, and an unread stream keeps its turn for a second.
func TestLargeRangeStreamsTakeTurns(t *testing.T) {
	t.Parallel()
	const streamCount, minDuration = 9, 2 * time.Second
	cluster, ctx := harness.StartCluster(t, harness.Options{}), harness.NewContext(t)
	proxy, writer := cluster.StartProxy(), cluster.NewClient()
	for index := range 16 {
		require.Value(writer.Put(ctx, fmt.Sprint("/list/", index), harness.NewRandomValue(1<<20)))
	}
	conn := require.Value(grpc.NewClient(strings.TrimPrefix(proxy.ClientURL, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20))))
	defer conn.Close()
	openStream := func() pb.KV_RangeStreamClient {
		stream := require.Value(pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("/list/"), RangeEnd: []byte("/list0")}))
		require.Value(stream.Header())
		return stream
	}
	// The proxy learns the size from a complete stream.
	for stream, err := openStream(), error(nil); err == nil; {
		_, err = stream.Recv()
	}
	startTime := time.Now()
	for range streamCount {
		openStream()
	}
	if elapsed := time.Since(startTime); elapsed < minDuration {
		t.Errorf("%d unread streams have started within %v, expected at least %v", streamCount, elapsed, minDuration)
	}
}
