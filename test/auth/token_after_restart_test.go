package auth_test

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestRestartedMemberAcceptsTokenWithAShortTimeout(t *testing.T) {
	t.Parallel()
	expectValidTokenWithShortTimeouts(t)
}

// A clientv3 with Config.Token cannot log in after a rejection.
func TestRestartedMemberAcceptsTokenOfClientV3WithAShortTimeout(t *testing.T) {
	t.Parallel()
	expectValidTokenWithShortTimeouts(t, rpctypes.MetadataClientAPIVersionKey, "3.6")
}

// expectValidTokenWithShortTimeouts calls a member that was down for longer than the token's TTL, with metadataPairs in each call.
func expectValidTokenWithShortTimeouts(t *testing.T, metadataPairs ...string) {
	cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--auth-token-ttl=10"}})
	leader := findLeaderAsRoot(t, cluster)
	follower, leaderConn := cluster.ListOthers(leader)[0], connect(t, cluster, leader.Index)
	ctx := metadata.AppendToOutgoingContext(logIn(t, leaderConn, "root"), metadataPairs...)
	// The open stream keeps the token in use.
	_, err := pb.NewWatchClient(leaderConn).Watch(ctx)
	harness.RequireNoError(t, err)
	follower.Kill()
	time.Sleep(14 * time.Second)
	cluster.StartMembers(follower)
	followerConn := connect(t, cluster, follower.Index)
	// The timeout grows, so that a call succeeds on a slow machine too.
	for timeout := 20 * time.Millisecond; ; timeout += 5 * time.Millisecond {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		err := invoke(callContext, followerConn, "KV/Range", readSecret)
		cancel()
		if err == nil {
			return
		}
		if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Fatalf("a token in use was refused (timeout=%s): %v", timeout, err)
		}
		harness.RequireNoError(t, ctx.Err())
	}
}
