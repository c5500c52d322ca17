package failover_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// cancelWaitingLock cancels a Lock of caller that waits behind another holder, after injectFault, and then frees
// the lock. It returns a Mutex of client with the name and the lease of that call.
func cancelWaitingLock(t *testing.T, caller, client *clientv3.Client, injectFault func()) *concurrency.Mutex {
	ctx := harness.NewContext(t)
	holder, session := concurrency.NewMutex(require.Value(concurrency.NewSession(client)), "lock"), require.Value(concurrency.NewSession(client))
	harness.RequireNoError(t, holder.Lock(ctx))
	canceledCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error)
	go func() {
		_, err := v3lockpb.NewLockClient(caller.ActiveConnection()).Lock(canceledCtx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(session.Lease())})
		results <- err
	}()
	harness.WaitUntil(t, "the waiter has its key", func() bool {
		return require.Value(client.Get(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count == 2
	})
	// A call that is canceled before it knows its key cannot delete it.
	time.Sleep(time.Second)
	injectFault()
	cancel()
	if <-results == nil {
		t.Fatal("the canceled Lock has succeeded")
	}
	harness.RequireNoError(t, holder.Unlock(ctx))
	return concurrency.NewMutex(session, "lock")
}

// assertSingleHolder requires that a Mutex of client holds the lock.
func assertSingleHolder(t *testing.T, client *clientv3.Client) {
	if concurrency.NewMutex(require.Value(concurrency.NewSession(client)), "lock").TryLock(harness.NewContext(t)) == nil {
		t.Error("the lock has two holders")
	}
}

// Bug 2580. The interceptor delays the deletion as its backoff does after an outage.
func TestLateDeletionInThePackageKeepsTheKeyOfAMutex(t *testing.T) {
	release, deleted := make(chan struct{}), make(chan struct{})
	delayDeletion := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if txn, isTxn := request.(*pb.TxnRequest); isTxn && txn.Success[0].GetRequestDeleteRange() != nil {
			<-release
			if err := invoke(ctx, method, request, response, conn, options...); err != nil {
				return err
			}
			close(deleted)
			return nil
		}
		return invoke(ctx, method, request, response, conn, options...)
	}
	cluster := startCluster(t, harness.Options{MemberCount: 1})
	client := newClient(t, cluster, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(delayDeletion)}})
	mutex := cancelWaitingLock(t, client, client, func() {})
	time.AfterFunc(time.Second, func() { close(release) })
	harness.RequireNoError(t, mutex.Lock(harness.NewContext(t)))
	select {
	case <-deleted:
	case <-time.After(harness.Timeout):
		t.Fatal("the deletion has not finished")
	}
	assertSingleHolder(t, client)
}

// The resumed server may see the free lock before the cancellation, and then deletes nothing.
func TestLateDeletionOfAServerKeepsTheKeyOfAMutex(t *testing.T) {
	for _, kind := range []string{"member", "proxy"} {
		t.Run(kind, func(t *testing.T) {
			knownbug.AllowFailure(t, 2580, "the lock has two holders")
			cluster := startCluster(t, harness.Options{MemberCount: 3})
			leader := cluster.WaitForLeader()
			server, client := cluster.ListOthers(leader)[0], cluster.NewClient(leader)
			if kind == "proxy" {
				server = cluster.StartProxy()
			}
			mutex := cancelWaitingLock(t, cluster.NewClient(server), client, func() { harness.RequireNoError(t, server.Pause()) })
			harness.RequireNoError(t, mutex.Lock(harness.NewContext(t)))
			harness.RequireNoError(t, server.Resume())
			time.Sleep(3 * time.Second)
			assertSingleHolder(t, client)
		})
	}
}

// Bug 2660. The failed Lock does not require a leader, so its deletion never receives that error.
func TestMutexBehindAPendingDeletionFailsWithoutARequiredLeader(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	blockDeletion := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if txn, isTxn := request.(*pb.TxnRequest); isTxn && txn.Success[0].GetRequestDeleteRange() != nil {
			<-release
		}
		return invoke(ctx, method, request, response, conn, options...)
	}
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	client := newClient(t, cluster, clientv3.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(blockDeletion)}})
	mutex := cancelWaitingLock(t, client, client, func() {})
	for _, member := range cluster.Members[1:] {
		member.Kill()
	}
	if err := mutex.TryLock(clientv3.WithRequireLeader(harness.NewContext(t))); !errors.Is(err, rpctypes.ErrNoLeader) {
		t.Errorf("TryLock has returned %v, expected %v", err, rpctypes.ErrNoLeader)
	}
}
