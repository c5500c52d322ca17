package auth_test

import (
	"context"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// acquireLock uses a new lease with leaseID.
func acquireLock(ctx context.Context, conn *grpc.ClientConn, leaseID int64) error {
	_, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: leaseID, TTL: 900})
	if err == nil {
		_, err = v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: leaseID})
	}
	return err
}

func waitForLockKeys(t *testing.T, root *clientv3.Client, keyCount int64) {
	harness.WaitUntil(t, "the waiters have their keys", func() bool {
		response, err := root.Get(harness.NewContext(t), "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && response.Count == keyCount
	})
}

const firstWaiterLease = 1 << 20

func TestLockWaitersWithShortLivedJWTsTakeLinearMemory(t *testing.T) {
	t.Parallel()
	const waiterCount, batchSize, maxBytesPerWaiter = 3000, 100, 100 << 10
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)+",ttl=10s"))
	proxy, root := cluster.NewProxy(), newUserClient(t, cluster, "root")
	// With GOGC, the heap has no ballast.
	proxy.Environment = append(proxy.Environment, "GOGC=100")
	cluster.StartMembers(proxy)
	_, err := root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	for startedCount := int64(0); startedCount < waiterCount; startedCount += batchSize {
		conn := cluster.NewClient(proxy).ActiveConnection()
		ctx := context.WithoutCancel(logIn(t, conn, "root"))
		for index := range int64(batchSize) {
			go func() { _ = acquireLock(ctx, conn, firstWaiterLease+startedCount+index) }()
		}
		waitForLockKeys(t, root, 1+startedCount+batchSize)
	}
	peakBytes := localcluster.ReadProcessUsage(proxy.PID()).PeakResidentBytes
	t.Logf("the proxy had at most %d MiB", peakBytes>>20)
	if peakBytes > waiterCount*maxBytesPerWaiter && os.Getenv("STEADYKV_TEST_RACE") != "1" {
		t.Errorf("the proxy took %d bytes for each waiter, expected at most %d", peakBytes/waiterCount, maxBytesPerWaiter)
	}
}

func TestPausedProxyGrantsNoLockAfterItsLeaseHasEnded(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	proxy, root := cluster.StartProxy(), newUserClient(t, cluster, "root")
	_, err := root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	conn, result := cluster.NewClient(proxy).ActiveConnection(), make(chan error, 1)
	ctx := logIn(t, conn, "root")
	go func() { result <- acquireLock(ctx, conn, firstWaiterLease) }()
	waitForLockKeys(t, root, 2)
	time.Sleep(expiryDelay)
	harness.RequireNoError(t, proxy.Pause())
	time.Sleep(time.Second) // The signal is asynchronous.
	_, err = root.Delete(harness.NewContext(t), "lock/holder")
	harness.RequireNoError(t, err)
	time.Sleep(time.Second) // The two deletions reach the proxy in separate responses.
	_, err = root.Revoke(harness.NewContext(t), firstWaiterLease)
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, proxy.Resume())
	if <-result == nil {
		t.Error("Lock succeeded after its lease had ended")
	}
}
