package auth_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"steadykv/internal/knownbug"
	"steadykv/test/harness"
)

// expiredWaiter is a Lock call in a proxy. Its JWT has expired, and it waits behind the keys lock/first and lock/second.
type expiredWaiter struct {
	root   *clientv3.Client
	key    string
	result chan error
	cancel context.CancelFunc
}

func startExpiredWaiter(t *testing.T) expiredWaiter {
	// The call begins before the proxy's margin of 10 s.
	const ttl = 13 * time.Second
	cluster := startCluster(t, harness.NewFaultOptions(1, fmt.Sprint(formatJWTFlag(t), ",ttl=", ttl)))
	root, conn := newUserClient(t, cluster, "root"), cluster.NewClient(cluster.StartProxy()).ActiveConnection()
	for _, key := range []string{"lock/first", "lock/second"} {
		_, err := root.Put(harness.NewContext(t), key, "")
		harness.RequireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(logIn(t, conn, "root"))
	waiter := expiredWaiter{root: root, key: fmt.Sprintf("lock/%x", agentLease), result: make(chan error, 1), cancel: cancel}
	go func() {
		_, err := v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: agentLease})
		waiter.result <- err
	}()
	time.Sleep(ttl + time.Second)
	return waiter
}

func (w expiredWaiter) applyOperations(t *testing.T, operations ...clientv3.Op) {
	_, err := w.root.Txn(harness.NewContext(t)).Then(operations...).Commit()
	harness.RequireNoError(t, err)
}

func TestLockWithExpiredJWTWaitsForAllPredecessors(t *testing.T) {
	t.Parallel()
	waiter := startExpiredWaiter(t)
	waiter.applyOperations(t, clientv3.OpDelete("lock/second"))
	waiter.applyOperations(t, clientv3.OpPut("lock/second", "successor"), clientv3.OpPut("lock/first", "update"))
	select {
	case err := <-waiter.result:
		t.Fatalf("Lock returned %v while its holder existed", err)
	case <-time.After(500 * time.Millisecond):
	}
	waiter.applyOperations(t, clientv3.OpDelete("lock/first"))
	harness.RequireNoError(t, <-waiter.result)
}

func TestLockWithExpiredJWTFailsIfDeletedWithItsPredecessors(t *testing.T) {
	t.Parallel()
	waiter := startExpiredWaiter(t)
	waiter.applyOperations(t, clientv3.OpDelete("lock/first"), clientv3.OpDelete("lock/second"), clientv3.OpDelete(waiter.key))
	if err := <-waiter.result; err == nil || !strings.Contains(err.Error(), "session is expired") {
		t.Errorf("Lock returned %v, expected an expired session", err)
	}
}

func TestCanceledLockWithExpiredJWTDeletesItsKey(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 610, "kept its key")
	waiter := startExpiredWaiter(t)
	waiter.cancel()
	time.Sleep(3 * time.Second)
	response, err := waiter.root.Get(harness.NewContext(t), waiter.key)
	if harness.RequireNoError(t, err); response.Count > 0 {
		t.Error("the canceled Lock kept its key")
	}
}
