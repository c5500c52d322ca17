package auth_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

func TestProxyKeepsLockQueueAfterJWTsExpire(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)+",ttl=10s"))
	proxy, root := cluster.StartProxy(), newUserClient(t, cluster, "root")
	_, err := root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	const waiterCount = 5
	var results [waiterCount]chan error
	var cancels [waiterCount]context.CancelFunc
	conn := cluster.NewClient(proxy).ActiveConnection()
	for index := range int64(waiterCount) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(logIn(t, conn, "root")), 4*harness.Timeout)
		t.Cleanup(cancel)
		results[index], cancels[index] = make(chan error, 1), cancel
		go func() { results[index] <- acquireLock(ctx, conn, firstWaiterLease+index) }()
		waitForLockKeys(t, root, 2+index)
	}
	time.Sleep(2 * expiryDelay)

	// Waiter 0 is canceled in the proxy's own wait. That moves waiter 1 to a member, where it is canceled.
	for index := range int64(2) {
		cancels[index]()
		waitForLockKeys(t, root, waiterCount-index)
	}
	for _, member := range cluster.Members {
		restartMembers(t, cluster, []*harness.Member{member}, false)
	}
	holderKey := "lock/holder"
	for index := 2; index < 4; index++ {
		if len(results[index]) > 0 {
			t.Fatalf("waiter %d returned %v while %s held the lock", index, <-results[index], holderKey)
		}
		_, err = root.Delete(harness.NewContext(t), holderKey)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, <-results[index])
		holderKey = fmt.Sprintf("lock/%x", firstWaiterLease+index)
	}
	harness.RequireNoError(t, proxy.Terminate(harness.Timeout))
	if err := <-results[4]; status.Code(err) != codes.Unavailable {
		t.Errorf("err=%v after the proxy's stop, expected Unavailable", err)
	}
	waitForLockKeys(t, root, 1)
}

func TestLockTokenAuthorizesOnlyItsKeyAndToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)+",ttl=10s"))
	conn, root := connect(t, cluster, 0), newUserClient(t, cluster, "root")
	created, err := root.Put(harness.NewContext(t), "lock/1", "")
	harness.RequireNoError(t, err)
	ctx, agentCtx, revision := logIn(t, conn, "root"), logIn(t, conn, "agent"), created.Header.Revision
	// A KeyValue has the encoding of a lock token: name, lease, create revision, claim revision and signature.
	newRequest := func(lease, createRevision, claimRevision int64, signature []byte) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: []byte("lock"), CreateRevision: lease, ModRevision: createRevision, Version: claimRevision, Value: signature}
	}
	callMethod := func(ctx context.Context, methodName string, request proto.Message) ([]byte, error) {
		var response mvccpb.KeyValue
		err := conn.Invoke(ctx, "/steadykv.LockTicket/"+methodName, request, &response)
		return response.Value, err
	}
	expectRejection := func(ctx context.Context, request proto.Message) {
		t.Helper()
		for _, methodName := range []string{"Issue", "Wait", "Delete"} {
			_, err := callMethod(ctx, methodName, request)
			expectError(t, rpctypes.ErrGRPCInvalidAuthToken, err)
		}
	}
	signature, err := callMethod(ctx, "Issue", newRequest(1, revision, revision, nil))
	harness.RequireNoError(t, err)
	lockToken := newRequest(1, revision, revision, signature)
	_, err = callMethod(agentCtx, "Issue", lockToken)
	expectError(t, rpctypes.ErrGRPCPermissionDenied, err)
	invalidRequests := []proto.Message{
		newRequest(2, 0, 0, signature), newRequest(2, revision, revision, signature),
		newRequest(1, revision+1, revision, signature), newRequest(1, revision, revision+1, signature),
	}
	for _, request := range invalidRequests {
		if _, err := callMethod(ctx, "Issue", request); err == nil {
			t.Errorf("request=%v got a ticket", request)
		}
	}
	time.Sleep(2 * expiryDelay)

	for _, request := range append(invalidRequests, newRequest(1, revision, revision, nil)) {
		expectRejection(ctx, request)
	}
	expectRejection(agentCtx, lockToken)
	_, err = callMethod(ctx, "Delete", lockToken)
	harness.RequireNoError(t, err)
	waitForLockKeys(t, root, 0)

	// The lock token does not apply to a later key with the same name.
	_, err = root.Put(harness.NewContext(t), "lock/1", "")
	harness.RequireNoError(t, err)
	_, err = callMethod(ctx, "Delete", lockToken)
	harness.RequireNoError(t, err)
	waitForLockKeys(t, root, 1)
	if _, err = callMethod(ctx, "Wait", lockToken); err == nil {
		t.Error("Wait succeeded for a deleted key")
	}
	_, err = root.UserChangePassword(harness.NewContext(t), "root", "changed")
	harness.RequireNoError(t, err)
	expectRejection(ctx, lockToken)
}

func TestProxyDeletesKeyOfCanceledPasswordClientAfterItsJWTExpires(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)+",ttl=10s"))
	root, proxy := newUserClient(t, cluster, "root"), cluster.StartProxy()
	_, err := root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	waiter, result := newRootClient(t, []string{proxy.ClientURL}), make(chan error, 1)
	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	// clientv3 logs in again for each stream, and that JWT has a login proof.
	<-waiter.Watch(ctx, "key", clientv3.WithCreatedNotify())
	go func() { result <- acquireLock(ctx, waiter.ActiveConnection(), firstWaiterLease) }()
	waitForLockKeys(t, root, 2)
	time.Sleep(2 * expiryDelay)
	cancel()
	if err := <-result; status.Code(err) != codes.Canceled {
		t.Errorf("err=%v, expected Canceled", err)
	}
	waitForLockKeys(t, root, 1)
}

// issueLockToken creates the key lock/1, and returns its lock token for the caller in ctx.
func issueLockToken(ctx context.Context, t *testing.T, conn *grpc.ClientConn) *mvccpb.KeyValue {
	created, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("lock/1")})
	harness.RequireNoError(t, err)
	request := &mvccpb.KeyValue{Key: []byte("lock"), CreateRevision: 1, ModRevision: created.Header.Revision, Version: created.Header.Revision}
	lockToken := &mvccpb.KeyValue{}
	harness.RequireNoError(t, conn.Invoke(ctx, "/steadykv.LockTicket/Issue", request, lockToken))
	return lockToken
}

func TestRestoredClusterRejectsLockToken(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)+",ttl=1h"))
	member, path, conn := cluster.Members[0], filepath.Join(t.TempDir(), "backup.db"), connect(t, cluster, 0)
	harness.RunCommand(t, cluster.NewEtcdctl("--user=root:"+password, "snapshot", "save", path))
	ctx := logIn(t, conn, "root")
	lockToken := issueLockToken(ctx, t, conn)
	member.Kill()
	harness.RequireNoError(t, member.Erase())
	harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--bump-revision=0"))
	cluster.StartMembers(member)
	conn = connect(t, cluster, 0)
	issueLockToken(ctx, t, conn)
	expectError(t, rpctypes.ErrGRPCInvalidAuthToken, conn.Invoke(ctx, "/steadykv.LockTicket/Delete", lockToken, &mvccpb.KeyValue{}))
}

func TestLockTokenRewritesItsKeyAtMostOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)+",ttl=1h"))
	conn, root := connect(t, cluster, 0), newUserClient(t, cluster, "root")
	ctx := logIn(t, conn, "root")
	putKey := func(key string) (revision int64) {
		response, err := root.Put(ctx, key, "")
		harness.RequireNoError(t, err)
		return response.Header.Revision
	}
	putKey("lock/holder")
	lockToken := issueLockToken(ctx, t, conn)
	// This write is the claim of another call, which the first wait must void.
	putKey("lock/1")
	_, err := root.Delete(ctx, "lock/holder")
	harness.RequireNoError(t, err)
	waitWithLockToken := func(expected error) {
		t.Helper()
		err := conn.Invoke(ctx, "/steadykv.LockTicket/Wait", lockToken, &mvccpb.KeyValue{})
		response, readErr := root.Get(ctx, "lock/1")
		harness.RequireNoError(t, readErr)
		if version := response.Kvs[0].Version; version != 3 {
			t.Fatalf("the key has version %d, expected 3", version)
		}
		expectError(t, expected, err)
	}
	for range 3 {
		waitWithLockToken(nil)
	}
	_, err = root.Compact(ctx, putKey("other"))
	harness.RequireNoError(t, err)
	waitWithLockToken(rpctypes.ErrGRPCInvalidAuthToken)
}
