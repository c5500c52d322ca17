package faults

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"steadykv.example/steadykv/test/harness"
)

func TestUnreadRangeStreamsBlockNoOtherClient(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{Arguments: []string{"--max-inflight-response-bytes=268435456"}}), harness.NewContext(t)
	putRandomValues(t, cluster.NewClient(), 500, 500, 40<<10)
	conn, err := grpc.NewClient(strings.TrimPrefix(cluster.Members[0].ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	harness.RequireNoError(t, err)
	defer conn.Close()
	for range 30 {
		_, err := pb.NewKVClient(conn).RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
		harness.RequireNoError(t, err)
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("key0")})
		}
	}()
	time.Sleep(time.Second)
	requireResponseWithin(t, cluster.NewClient(), clientv3.OpGet("k", clientv3.WithPrefix()), 15*time.Second)
}
