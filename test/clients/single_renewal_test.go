package clients

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// delayFirstRequest pauses between the headers of a stream and its request, as a busy process does.
func delayFirstRequest(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	defer time.Sleep(50 * time.Millisecond)
	return openStream(ctx, description, conn, method, options...)
}

func TestKeepAliveOnceOfABusyClientOutlastsACut(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(delayFirstRequest)}})
	harness.RequireNoError(t, err)
	defer client.Close()
	lease, err := client.Grant(ctx, 600)
	harness.RequireNoError(t, err)
	cluster.SetFault(faultTarget, harness.NewIsolation())
	time.Sleep(1500 * time.Millisecond)
	for range 12 {
		if _, err := client.KeepAliveOnce(ctx, lease.ID); err != nil {
			t.Errorf("KeepAliveOnce failed: %v", err)
		}
	}
}

func TestStoppingServerAwaitsTheRequestOfKeepAliveOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(1)), harness.NewContext(t)
	for _, server := range []*harness.Member{cluster.StartProxy(), cluster.Members[0]} {
		var stop sync.WaitGroup
		stopBeforeRequest := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := openStream(ctx, description, conn, method, options...)
			time.Sleep(50 * time.Millisecond) // The server gets the headers.
			stop.Go(func() { _ = server.Terminate(harness.Timeout) })
			time.Sleep(300 * time.Millisecond)
			return stream, err
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{server.ClientURL}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(stopBeforeRequest)}})
		harness.RequireNoError(t, err)
		lease, err := client.Grant(ctx, 600)
		harness.RequireNoError(t, err)
		if _, err := client.KeepAliveOnce(ctx, lease.ID); err != nil {
			t.Errorf("KeepAliveOnce on %s failed: %v", server.ClientURL, err)
		}
		client.Close()
		stop.Wait()
	}
}

// No server can prevent this: it has exited before the request.
func TestKeepAliveOnceOutlastsAStopBeforeItsRequest(t *testing.T) {
	knownbug.AllowFailure(t, 757, "KeepAliveOnce failed: EOF")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(1))
	restartMember := sync.OnceFunc(func() {
		harness.RequireNoError(t, cluster.Members[0].Terminate(harness.Timeout))
		cluster.StartMembers(cluster.Members[0])
	})
	restartBeforeRequest := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		defer restartMember()
		return openStream(ctx, description, conn, method, options...)
	}
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(restartBeforeRequest)}})
	harness.RequireNoError(t, err)
	defer client.Close()
	lease, err := client.Grant(harness.NewContext(t), 600)
	harness.RequireNoError(t, err)
	if _, err := client.KeepAliveOnce(harness.NewContext(t), lease.ID); err != nil {
		t.Errorf("KeepAliveOnce failed: %v", err)
	}
}

func TestKeepAliveOnceOfABusyClientReportsAMissingLeader(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(2)), clientv3.WithRequireLeader(harness.NewContext(t))
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints()[:1], Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(delayFirstRequest)}})
	harness.RequireNoError(t, err)
	defer client.Close()
	lease, err := client.Grant(ctx, 600)
	harness.RequireNoError(t, err)
	watch := cluster.NewClient(cluster.Members[0]).Watch(ctx, "key")
	cluster.Members[1].Kill()
	for range watch { // The member ends the open streams that require a leader.
	}
	for range 3 {
		if _, err := client.KeepAliveOnce(ctx, lease.ID); !errors.Is(err, rpctypes.ErrNoLeader) {
			t.Fatalf("KeepAliveOnce returned %v, expected %v", err, rpctypes.ErrNoLeader)
		}
	}
}
