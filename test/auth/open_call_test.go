package auth_test

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

const (
	simpleTokenFlag = "--auth-token-ttl=4"
	// expiryDelay exceeds the lifetime of an unused token of simpleTokenFlag and formatJWTFlag.
	expiryDelay = 5500 * time.Millisecond
)

func formatJWTFlag(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "key")
	harness.RequireNoError(t, os.WriteFile(path, []byte("0123456789abcdef0123456789abcdef"), 0o600))
	return "--auth-token=jwt,sign-method=HS256,ttl=4s,priv-key=" + path
}

func runWithEachToken(t *testing.T, test func(*testing.T, *harness.Cluster)) {
	for name, flag := range map[string]string{"simple": simpleTokenFlag, "jwt": formatJWTFlag(t)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, startCluster(t, harness.NewFaultOptions(3, flag, harness.SmallBufferFlag)))
		})
	}
}

func TestRelayedWatchKeepsItsUserUntilRevocation(t *testing.T) {
	runWithEachToken(t, func(t *testing.T, cluster *harness.Cluster) {
		leader := findLeaderAsRoot(t, cluster)
		follower, root := cluster.ListOthers(leader)[0], newRootClient(t, []string{leader.ClientURL})
		conn := connect(t, cluster, slices.Index(cluster.Members, follower))
		stream, err := pb.NewWatchClient(conn).Watch(logIn(t, conn, "agent"))
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, stream.Send(newWatchRequest("agent/key", "")))
		_, err = stream.Recv()
		harness.RequireNoError(t, err)
		time.Sleep(expiryDelay)
		cluster.HangDiskWithWriter(follower, root)
		// The relay starts shortly after the mode changes.
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			_, err = root.Put(harness.NewContext(t), "agent/key", "")
			harness.RequireNoError(t, err)
			if response, err := stream.Recv(); len(response.GetEvents()) != 1 {
				t.Fatalf("response=%v, err=%v, expected one event", response, err)
			}
		}
		_, err = root.UserChangePassword(harness.NewContext(t), "agent", "changed")
		harness.RequireNoError(t, err)
		_, err = root.Put(harness.NewContext(t), "agent/key", "")
		harness.RequireNoError(t, err)
		if response, err := stream.Recv(); err == nil && (!response.Canceled || len(response.Events) > 0) {
			t.Errorf("response=%v after a password change", response)
		}
	})
}

func expectLockAfterExpiry(t *testing.T, cluster *harness.Cluster, conn *grpc.ClientConn) {
	ctx, locks := logIn(t, conn, "agent"), v3lockpb.NewLockClient(conn)
	request := &v3lockpb.LockRequest{Name: []byte("agent/lock")}
	holder, err := locks.Lock(ctx, request)
	harness.RequireNoError(t, err)
	result := make(chan error, 1)
	go func() {
		_, err := locks.Lock(ctx, request)
		result <- err
	}()
	time.Sleep(expiryDelay)
	_, err = newUserClient(t, cluster, "root").Delete(harness.NewContext(t), string(holder.Key))
	harness.RequireNoError(t, err)
	if err := <-result; err != nil {
		t.Errorf("the waiting Lock failed: %v", err)
	}
}

func TestWaitingLockOutlastsItsToken(t *testing.T) {
	runWithEachToken(t, func(t *testing.T, cluster *harness.Cluster) {
		expectLockAfterExpiry(t, cluster, connect(t, cluster, 0))
	})
}

func TestWaitingLockOnProxyOutlastsItsJWT(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	expectLockAfterExpiry(t, cluster, cluster.NewClient(cluster.StartProxy()).ActiveConnection())
}

func TestExpiredJWTOpensNothingButClientV3Resumes(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	conn, client := connect(t, cluster, 0), newUserClient(t, cluster, "root")
	ctx, watches := logIn(t, conn, "root"), openWatches(t, client, 1)
	time.Sleep(expiryDelay)
	ctx = metadata.AppendToOutgoingContext(ctx, "steadykv-verified-token", "1")
	expectError(t, rpctypes.ErrGRPCInvalidAuthToken, invoke(ctx, conn, "KV/Range", readSecret))
	expectEvent(t, cluster.Members[0], append(watches, openWatches(t, client, 1)...))
}

func TestProxyWatchResumesAfterItsTokenIsLost(t *testing.T) {
	runWithEachToken(t, func(t *testing.T, cluster *harness.Cluster) {
		watches := openWatches(t, newRootClient(t, []string{cluster.StartProxy().ClientURL}), 1)
		time.Sleep(expiryDelay)
		restartMembers(t, cluster, cluster.Members, true)
		expectEvent(t, cluster.Members[0], watches)
	})
}

// The election without a verified majority raises the auth revision.
func TestWatchesOutlastPowerLoss(t *testing.T) {
	runWithEachToken(t, func(t *testing.T, cluster *harness.Cluster) {
		proxied := newRootClient(t, []string{cluster.StartProxy().ClientURL})
		watches := append(openWatches(t, newUserClient(t, cluster, "root"), 1), openWatches(t, proxied, 1)...)
		cluster.Kill()
		for _, member := range cluster.Members {
			cluster.DeleteMarkers(member)
		}
		cluster.StartMembers(cluster.Members...)
		expectEvent(t, cluster.Members[0], watches)
	})
}

func TestLoginThatTimesOutInTheProxyEndsNoWatch(t *testing.T) {
	cluster := startCluster(t, harness.NewFaultOptions(1))
	proxy := cluster.StartProxy()
	client := newRootClient(t, []string{proxy.ClientURL})
	harness.RequireNoError(t, cluster.Members[0].Terminate(harness.Timeout))
	watches := make(chan clientv3.WatchChan, 1)
	go func() { watches <- client.Watch(t.Context(), "event", clientv3.WithRev(1)) }()
	harness.WaitUntil(t, "a login times out", func() bool {
		return cluster.ReadMetric(proxy, `grpc_server_handled_total{grpc_code="Unavailable",grpc_method="Authenticate",grpc_service="etcdserverpb.Auth",grpc_type="unary"}`) > 0
	})
	cluster.StartMembers(cluster.Members...)
	cluster.WaitForMembers(cluster.Members...)
	expectEvent(t, cluster.Members[0], []clientv3.WatchChan{<-watches})
}

func restartMembers(t *testing.T, cluster *harness.Cluster, members []*harness.Member, isReboot bool) {
	for _, member := range members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		if isReboot {
			cluster.DeleteMarkers(member)
		}
	}
	cluster.StartMembers(members...)
	cluster.WaitForMembers(members...)
}

func expectTokenAfterRestart(t *testing.T, restartCount int, isReboot bool) {
	cluster := startCluster(t, harness.NewFaultOptions(3, "--auth-token-ttl=16"))
	conn := connect(t, cluster, 0)
	ctx := context.WithoutCancel(logIn(t, conn, "root"))
	for range 18 {
		time.Sleep(time.Second)
		expectError(t, nil, invoke(ctx, conn, "KV/Range", readSecret))
	}
	lastUseTime := time.Now()
	restartMembers(t, cluster, cluster.Members[:restartCount], isReboot)
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	// After a slower restart the token may have expired by right.
	if err := invoke(ctx, connect(t, cluster, 0), "KV/Range", readSecret); err != nil && time.Since(lastUseTime) < 8*time.Second {
		t.Errorf("a token in use was refused: %v", err)
	}
}

func TestTokenInUseSurvivesRestartOfItsMember(t *testing.T) { expectTokenAfterRestart(t, 1, true) }

func TestTokenInUseSurvivesRestartOfAllMembers(t *testing.T) { expectTokenAfterRestart(t, 3, false) }

func TestTokenInUseSurvivesRebootOfAllMembers(t *testing.T) { expectTokenAfterRestart(t, 3, true) }

// logInWithUnappliedPassword returns a connection to a member with a hung disk, and a context that ends before that member's request timeout.
func logInWithUnappliedPassword(t *testing.T, userName string) (context.Context, *grpc.ClientConn) {
	cluster := startCluster(t, harness.NewFaultOptions(3, formatJWTFlag(t)+",ttl=1h", harness.SmallBufferFlag))
	leader := findLeaderAsRoot(t, cluster)
	follower, root := cluster.ListOthers(leader)[0], newRootClient(t, []string{leader.ClientURL})
	cluster.HangDiskWithWriter(follower, root)
	// These entries overfill the follower's buffer.
	value := make([]byte, 1<<20)
	rand.Read(value)
	for range 16 {
		_, err := root.Put(harness.NewContext(t), "large", string(value))
		harness.RequireNoError(t, err)
	}
	_, err := root.UserChangePassword(harness.NewContext(t), userName, password)
	harness.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(logIn(t, connect(t, cluster, leader.Index), userName), 6500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx, connect(t, cluster, follower.Index)
}

func TestStatusAcceptsJWTOfAnUnappliedPassword(t *testing.T) {
	t.Parallel()
	ctx, conn := logInWithUnappliedPassword(t, "agent")
	if err := invoke(ctx, conn, "Maintenance/Status", &pb.StatusRequest{}); err != nil {
		t.Errorf("Status failed: %v", err)
	}
	expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(ctx, conn, "Maintenance/Defragment", &pb.DefragmentRequest{}))
	forged := metadata.NewOutgoingContext(ctx, metadata.Pairs(rpctypes.TokenFieldNameGRPC, "forged"))
	expectError(t, rpctypes.ErrGRPCInvalidAuthToken, invoke(forged, conn, "Maintenance/Status", &pb.StatusRequest{}))
}

func TestDefragmentAcceptsJWTOfAnUnappliedPassword(t *testing.T) {
	t.Parallel()
	ctx, conn := logInWithUnappliedPassword(t, "root")
	expectError(t, nil, invoke(ctx, conn, "Maintenance/Defragment", &pb.DefragmentRequest{}))
}

func TestRelayAcceptsJWTOfAPasswordThatItHasNotApplied(t *testing.T) {
	t.Parallel()
	ctx, conn := logInWithUnappliedPassword(t, "agent")
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	harness.RequireNoError(t, err)
	for range 2 {
		harness.RequireNoError(t, stream.Send(newWatchRequest("agent/key", "")))
		if response, err := stream.Recv(); !response.GetCreated() || response.GetCanceled() {
			t.Fatalf("response=%v, err=%v, expected a new watch", response, err)
		}
	}
}
