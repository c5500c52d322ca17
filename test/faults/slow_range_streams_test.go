package faults

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

// Each stream opens its window within admission.UnreadTimeout, so none counts as unread.
func TestSlowlyReadRangeStreamsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	requireAnswerBesideSlowRangeStreams(t, 3*time.Second, 1)
}

func TestRangeStreamsWithShorterPausesBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 609, "the call has no answer")
	requireAnswerBesideSlowRangeStreams(t, 2*time.Second, 1)
}

func TestSlowRangeStreamsOnManyConnectionsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 609, "the call has no answer")
	requireAnswerBesideSlowRangeStreams(t, 3*time.Second, 10)
}

func requireAnswerBesideSlowRangeStreams(t *testing.T, readInterval time.Duration, connectionCount int) {
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-inflight-response-bytes=268435456"}})
	putRandomValues(t, cluster.NewClient(), 500, 500, 40<<10)
	for range connectionCount {
		startSlowRangeStreams(t, cluster, readInterval, 30/connectionCount)
	}
	time.Sleep(time.Second)
	requireAnswerWithin(t, cluster.NewClient(), clientv3.OpGet("k", clientv3.WithPrefix()), 10*time.Second)
}

func startSlowRangeStreams(t *testing.T, cluster *harness.Cluster, readInterval time.Duration, streamCount int) {
	ctx := harness.NewContext(t)
	conn, err := grpc.NewClient(strings.TrimPrefix(cluster.Members[0].ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	harness.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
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
