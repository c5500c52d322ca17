package auth_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// A member saves a use of a token in the background, so a crash just after it can lose it.
func TestTokenGetsItsTTLFromItsLastUseBeforeAllMembersCrash(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 403, "the token has expired early")
	crashAfterTokenUse(t, 8*time.Second, 0)
}

func TestTokenUseIsSavedBeforeThePeriodicSave(t *testing.T) {
	t.Parallel()
	crashAfterTokenUse(t, 24*time.Second, time.Second)
}

func crashAfterTokenUse(t *testing.T, ttl, crashDelay time.Duration) {
	const margin = time.Second
	cluster := startCluster(t, harness.Options{Arguments: []string{fmt.Sprint("--auth-token-ttl=", ttl.Seconds())}})
	conn := connect(t, cluster, 0)
	ctx := logIn(t, conn, "root")
	time.Sleep(3 * margin)
	lastUseTime := time.Now()
	if err := invoke(ctx, conn, "KV/Range", readSecret); err != nil {
		t.Skipf("the machine is too slow for ttl=%v: %v", ttl, err)
	}
	time.Sleep(crashDelay)
	cluster.Kill()
	cluster.StartMembers(cluster.Members...)
	conn = connect(t, cluster, 0)
	time.Sleep(time.Until(lastUseTime.Add(ttl - margin)))
	if err := invoke(ctx, conn, "KV/Range", readSecret); err != nil && time.Since(lastUseTime) < ttl {
		t.Errorf("the token has expired early, %v after its last use: %v", time.Since(lastUseTime), err)
	}
}

// The proxy is paused from the creation of the waiter's key until its JWT has expired, so it gets no lock token.
func TestLockOnProxyLeavesNoKeyIfItsJWTExpiresAsItBeginsToWait(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 610, "but its key stays")
	cluster := startCluster(t, harness.Options{Arguments: []string{formatJWTFlag(t)}})
	proxy, root := cluster.StartProxy(), newUserClient(t, cluster, "root")
	conn := cluster.NewClient(proxy).ActiveConnection()
	_, err := root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	lease, err := root.Grant(harness.NewContext(t), 900)
	harness.RequireNoError(t, err)
	ctx, result := logIn(t, conn, "root"), make(chan error, 1)
	// The proxy's first write also commits its session.
	if err := invoke(ctx, conn, "KV/Put", &pb.PutRequest{Key: []byte("other")}); err != nil {
		t.Skipf("the machine is too slow for the JWT's TTL: %v", err)
	}
	cluster.SetFault(cluster.Members[0], harness.Fault{Disk: vfs.DiskFault{SyncDelay: 400 * time.Millisecond}})
	go func() {
		_, err := v3lockpb.NewLockClient(conn).Lock(ctx, &v3lockpb.LockRequest{Name: []byte("lock"), Lease: int64(lease.ID)})
		result <- err
	}()
	time.Sleep(200 * time.Millisecond)
	harness.RequireNoError(t, proxy.Pause())
	cluster.SetFault(cluster.Members[0], harness.Fault{})
	time.Sleep(4 * time.Second)
	harness.RequireNoError(t, proxy.Resume())
	time.Sleep(200 * time.Millisecond)
	_, err = root.Delete(harness.NewContext(t), "lock/holder")
	harness.RequireNoError(t, err)
	if lockErr := <-result; lockErr != nil {
		time.Sleep(time.Second) // The proxy can delete a key in the background.
		response, err := root.Get(harness.NewContext(t), fmt.Sprintf("lock/%x", lease.ID))
		harness.RequireNoError(t, err)
		if response.Count > 0 {
			t.Errorf("Lock returned %v, but its key stays", lockErr)
		}
	}
}

func TestRevokedWatchGetsNoProgress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	conn := connect(t, cluster, 0)
	stream, err := pb.NewWatchClient(conn).Watch(logIn(t, conn, "agent"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, stream.Send(newWatchRequest("shared/key", "")))
	if response, err := stream.Recv(); err != nil || response.Canceled {
		t.Fatalf("the creation got %v and error %v", response, err)
	}
	_, err = newUserClient(t, cluster, "root").RoleRevokePermission(harness.NewContext(t), "agent", "shared/", "shared0")
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	response, err := stream.Recv()
	harness.RequireNoError(t, err)
	if !response.Canceled {
		t.Errorf("the watch got progress after the revocation: %v", response)
	}
}
