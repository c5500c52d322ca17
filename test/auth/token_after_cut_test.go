package auth_test

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/test/harness"
)

func TestReturningMemberAcceptsTokenThatWasUsedElsewhere(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(3, "--auth-token-ttl=10"))
	leader := findLeaderAsRoot(t, cluster)
	follower := cluster.ListOthers(leader)[0]
	leaderConn, followerConn := connect(t, cluster, leader.Index), connect(t, cluster, follower.Index)
	ctx := logIn(t, leaderConn, "root")
	// The open stream keeps the token in use.
	_, err := pb.NewWatchClient(leaderConn).Watch(ctx)
	harness.RequireNoError(t, err)
	cluster.SetFault(follower, harness.NewIsolation())
	time.Sleep(14 * time.Second)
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
