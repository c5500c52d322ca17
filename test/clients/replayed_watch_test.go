package clients

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	"steadykv.example/steadykv/test/harness"
)

// requestDelayer pauses between the headers of a repeated watch stream and its request, as a busy process does.
type requestDelayer struct{ isRetry *atomic.Bool }

func (requestDelayer) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (requestDelayer) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (requestDelayer) HandleConn(context.Context, stats.ConnStats)                       {}

func (d requestDelayer) HandleRPC(_ context.Context, event stats.RPCStats) {
	if begin, isBegin := event.(*stats.Begin); isBegin {
		d.isRetry.Store(begin.IsTransparentRetryAttempt)
	}
	if header, isHeader := event.(*stats.OutHeader); isHeader && d.isRetry.Load() && header.FullMethod == pb.Watch_Watch_FullMethodName {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestRejectedWatchOfABusyClientOutlastsACut(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{faultTarget.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithStatsHandler(requestDelayer{new(atomic.Bool)})}})
	harness.RequireNoError(t, err)
	defer client.Close()
	_, err = client.Put(ctx, "key", "")
	harness.RequireNoError(t, err)
	cluster.SetFault(faultTarget, harness.NewIsolation())
	time.Sleep(1500 * time.Millisecond)
	responses := make(chan clientv3.WatchResponse, 1)
	go func() { responses <- <-client.Watch(ctx, "key", clientv3.WithRev(1)) }()
	time.Sleep(2 * time.Second)
	cluster.SetFault(faultTarget, harness.Fault{})
	if response := <-responses; len(response.Events) != 1 {
		t.Errorf("the watch has no event, and the error %v", response.Err())
	}
}
