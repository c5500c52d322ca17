package clients

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// On etcd, such a client opens at most one stream a second.
func TestIdleWatcherOpensFewStreamsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	var streamCount atomic.Int64
	countStream := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		streamCount.Add(1)
		return open(ctx, description, conn, method, options...)
	}
	client := require.Value(clientv3.New(clientv3.Config{
		Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(countStream)},
	}))
	defer client.Close()
	<-client.Watch(t.Context(), "idle", clientv3.WithCreatedNotify())
	streamCount.Store(0)
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.NewIsolation())
	}
	time.Sleep(10 * time.Second)
	if count := streamCount.Load(); count > 10 {
		t.Errorf("one idle watcher opened %d streams without a quorum in 10 s, expected at most 10", count)
	}
}
