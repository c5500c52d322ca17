package auth_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/test/harness"
)

func TestWaitingLockInThePackageOutlastsItsJWT(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	client, err := failover.New(clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	defer client.Close()
	expectLockAfterExpiry(t, cluster, client.ActiveConnection())
}

// The restart moves the waiter's watch, whose token has expired by then.
func TestWaitingLockInThePackageResumesAfterItsJWTHasExpired(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	client, err := failover.New(clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS, Username: "agent", Password: password, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	defer client.Close()
	ctx, locks, request := harness.NewContext(t), v3lockpb.NewLockClient(client.ActiveConnection()), &v3lockpb.LockRequest{Name: []byte("agent/lock")}
	holder, err := locks.Lock(ctx, request)
	harness.RequireNoError(t, err)
	result := make(chan error, 1)
	go func() {
		_, err := locks.Lock(ctx, request)
		result <- err
	}()
	time.Sleep(expiryDelay)
	restartMembers(t, cluster, cluster.Members, true)
	_, err = newUserClient(t, cluster, "root").Delete(ctx, string(holder.Key))
	harness.RequireNoError(t, err)
	if err := <-result; err != nil {
		t.Errorf("the waiting Lock failed: %v", err)
	}
}
