package faults

import (
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

// Each stream opens its window within admission.UnreadTimeout, so none counts as unread.
func TestSlowlyReadRangeStreamsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	requireResponseBesideSlowRangeStreams(t, 3*time.Second, 1)
}

func TestRangeStreamsWithShorterPausesBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	requireResponseBesideSlowRangeStreams(t, 2*time.Second, 1)
}

func TestSlowRangeStreamsOnManyConnectionsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	requireResponseBesideSlowRangeStreams(t, 3*time.Second, 10)
}

func TestSlowRangeStreamsBlockNoOtherClientOfTheirProxy(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithLargeRange(t)
	proxy := cluster.StartProxy()
	startSlowRangeStreams(t, proxy, 3*time.Second, 30)
	time.Sleep(time.Second)
	requireResponseWithin(t, cluster.NewClient(proxy), clientv3.OpGet("k", clientv3.WithPrefix()), 10*time.Second)
}

func TestSlowRangeStreamsThatYieldTheirMemoryAreComplete(t *testing.T) {
	t.Parallel()
	cluster, ctx := startClusterWithLargeRange(t), harness.NewContext(t)
	request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: 250}
	kv := pb.NewKVClient(dialWithSmallWindow(t, cluster.Members[0]))
	expected, err := kv.Range(ctx, request, grpc.MaxCallRecvMsgSize(32<<20))
	harness.RequireNoError(t, err)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 30 {
		stream, err := kv.RangeStream(ctx, request)
		harness.RequireNoError(t, err)
		readers.Go(func() {
			merged := new(pb.RangeResponse)
			chunk, err := stream.Recv()
			for ; err == nil; chunk, err = stream.Recv() {
				proto.Merge(merged, chunk.RangeResponse)
				time.Sleep(700 * time.Millisecond)
			}
			if !errors.Is(err, io.EOF) || !proto.Equal(merged, expected) {
				t.Errorf("a stream ended with %v after %d keys, and differs from the Range", err, len(merged.Kvs))
			}
		})
	}
}

// startClusterWithLargeRange stores 20 MB on a member that has the memory for 26 RangeStreams.
func startClusterWithLargeRange(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-inflight-response-bytes=268435456"}})
	putRandomValues(t, cluster.NewClient(), 500, 500, 40<<10)
	return cluster
}

func requireResponseBesideSlowRangeStreams(t *testing.T, readInterval time.Duration, connectionCount int) {
	cluster := startClusterWithLargeRange(t)
	for range connectionCount {
		startSlowRangeStreams(t, cluster.Members[0], readInterval, 30/connectionCount)
	}
	time.Sleep(time.Second)
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpGet("k", clientv3.WithPrefix()), 10*time.Second)
}

func dialWithSmallWindow(t *testing.T, server *harness.Member) *grpc.ClientConn {
	conn, err := grpc.NewClient(strings.TrimPrefix(server.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func startSlowRangeStreams(t *testing.T, server *harness.Member, readInterval time.Duration, streamCount int) {
	ctx, conn := harness.NewContext(t), dialWithSmallWindow(t, server)
	for range streamCount {
		stream, err := pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
		harness.RequireNoError(t, err)
		go func() {
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
				time.Sleep(readInterval)
			}
		}()
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("key0")})
		}
	}()
}
