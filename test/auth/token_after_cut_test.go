package auth_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestReturningMemberAcceptsTokenThatWasUsedElsewhere(t *testing.T) {
	t.Parallel()
	expectValidTokenAfterCut(t, "--auth-token-ttl=10", 0, 14*time.Second)
}

func TestReturningMemberAcceptsTokenWithAShortTTL(t *testing.T) {
	t.Parallel()
	expectValidTokenAfterCut(t, "--auth-token-ttl=4", 3*time.Second, 7*time.Second)
}

// expectValidTokenAfterCut gives the members cutDelay to connect for their fetches of token uses.
func expectValidTokenAfterCut(t *testing.T, ttlFlag string, cutDelay, cutDuration time.Duration) {
	cluster := startCluster(t, harness.NewFaultOptions(3, ttlFlag))
	leader := findLeaderAsRoot(t, cluster)
	follower := cluster.ListOthers(leader)[0]
	leaderConn, followerConn := connect(t, cluster, leader.Index), connect(t, cluster, follower.Index)
	ctx := logIn(t, leaderConn, "root")
	// The open stream keeps the token in use.
	_, err := pb.NewWatchClient(leaderConn).Watch(ctx)
	harness.RequireNoError(t, err)
	time.Sleep(cutDelay)
	cluster.SetFault(follower, harness.NewIsolation())
	time.Sleep(cutDuration)
	cluster.SetFault(follower, harness.Fault{})
	// The first calls may be forwarded.
	for successCount := 0; successCount < 500; time.Sleep(2 * time.Millisecond) {
		if err := invoke(ctx, followerConn, "KV/Range", readSecret); err == nil {
			successCount++
		} else if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || ctx.Err() != nil {
			t.Fatalf("a token in use was refused: %v", err)
		}
	}
}

func TestExpiredTokenIsRejectedDuringAOneWayCut(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, simpleTokenFlag))
	leader := findLeaderAsRoot(t, cluster)
	conn := connect(t, cluster, leader.Index)
	ctx := logIn(t, conn, "agent")
	cluster.SetFault(cluster.ListOthers(leader)[0], harness.Fault{Link: transport.LinkFault{BlockedIn: []uint64{0}}})
	time.Sleep(expiryDelay + 2*time.Second)
	harness.WaitUntil(t, "a call with a short timeout learns that its token has expired", func() bool {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return errors.Is(invoke(ctx, conn, "KV/Range", readSecret), rpctypes.ErrGRPCInvalidAuthToken)
	})
}
