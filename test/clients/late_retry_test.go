package clients

import (
	"context"
	"net"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/test/harness"
)

func TestLateRetryAfterOnePauseExpiresNoLeaseOfClientsWithOneEndpoint(t *testing.T) {
	t.Parallel()
	const ttlSeconds = 15
	cluster, ctx := harness.StartCluster(t, harness.NewFaultOptions(3)), harness.NewContext(t)
	leader := cluster.WaitForLeader()
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return batchingConn{conn}, err
	})
	for _, member := range cluster.Members {
		// BackoffWaitBetween delays the retry of a redirected call, as a busy process does.
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{member.ClientURL}, BackoffWaitBetween: 400 * time.Millisecond, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{dialer},
		})
		harness.RequireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		lease, err := client.Grant(ctx, ttlSeconds)
		harness.RequireNoError(t, err)
		_, err = client.KeepAlive(ctx, lease.ID)
		harness.RequireNoError(t, err)
		// This call follows the drain's release of its clients.
		timer := time.AfterFunc(connectionCountsDelay+6*time.Second, func() { _, _ = client.Put(ctx, "key", "") })
		defer timer.Stop()
	}
	time.Sleep(connectionCountsDelay)
	faultTarget := cluster.ListOthers(leader)[0]
	harness.RequireNoError(t, faultTarget.Pause())
	time.Sleep(1500 * time.Millisecond)
	harness.RequireNoError(t, faultTarget.Resume())
	time.Sleep((ttlSeconds + 7) * time.Second)
	listed, err := cluster.NewClient(leader).Leases(ctx)
	harness.RequireNoError(t, err)
	if len(listed.Leases) != len(cluster.Members) {
		t.Errorf("%d renewed leases remain, expected %d", len(listed.Leases), len(cluster.Members))
	}
}
