package auth_test

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

// startLaggingCluster returns the contexts of two users, and a follower that lags behind the leader.
func startLaggingCluster(t *testing.T) (agent, root context.Context, leader, follower *grpc.ClientConn) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}})
	leaderMember := cluster.WaitForLeader()
	enableAuth(t, cluster)
	followerMember := cluster.ListOthers(leaderMember)[0]
	leader, follower = connect(t, cluster, leaderMember.Index), connect(t, cluster, followerMember.Index)
	agent, root = logIn(t, follower, "agent"), logIn(t, follower, "root")
	cluster.DelayTrafficTo(followerMember, 50*time.Millisecond)
	return agent, root, leader, follower
}

// checkStreamAccess reports whether a watch of history is created, and a renewal is answered, each right after prepare.
func checkStreamAccess(ctx context.Context, t *testing.T, conn *grpc.ClientConn, prepare func()) (canWatch, canRenew bool) {
	prepare()
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	harness.RequireNoError(t, err)
	request := newWatchRequest("agent/key", "")
	request.GetCreateRequest().StartRevision = 1
	harness.RequireNoError(t, stream.Send(request))
	response, err := stream.Recv()
	harness.RequireNoError(t, err)
	prepare()
	return !response.Canceled, invoke(ctx, conn, "Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: agentLease}) == nil
}

func TestLaggingMemberRejectsTheStreamsOfARevokedUser(t *testing.T) {
	t.Parallel()
	agent, root, leader, follower := startLaggingCluster(t)
	canWatch, canRenew := checkStreamAccess(agent, t, follower, func() {
		expectError(t, nil, invoke(root, leader, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "agent", Role: "agent"}))
		expectError(t, nil, invoke(agent, follower, "Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: agentLease}))
		expectError(t, nil, invoke(root, leader, "Auth/UserRevokeRole", &pb.AuthUserRevokeRoleRequest{Name: "agent", Role: "agent"}))
	})
	if canWatch || canRenew {
		t.Errorf("canWatch=%t and canRenew=%t after the revocation", canWatch, canRenew)
	}
}

func TestLaggingMemberRejectsAnonymousStreamsAfterAuthEnable(t *testing.T) {
	t.Parallel()
	_, _, leader, follower := startLaggingCluster(t)
	anonymous := harness.NewContext(t)
	canWatch, canRenew := checkStreamAccess(anonymous, t, follower, func() {
		expectError(t, nil, invoke(logIn(t, leader, "root"), leader, "Auth/AuthDisable", &pb.AuthDisableRequest{}))
		expectError(t, nil, invoke(anonymous, follower, "KV/Range", readSecret))
		expectError(t, nil, invoke(anonymous, leader, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
	})
	if canWatch || canRenew {
		t.Errorf("canWatch=%t and canRenew=%t after auth enable", canWatch, canRenew)
	}
}

func TestMemberThatLacksTheRootUserRejectsAnonymousStreams(t *testing.T) {
	t.Parallel()
	_, _, leader, follower := startLaggingCluster(t)
	anonymous := harness.NewContext(t)
	canWatch, canRenew := checkStreamAccess(anonymous, t, follower, func() {
		expectError(t, nil, invoke(logIn(t, leader, "root"), leader, "Auth/AuthDisable", &pb.AuthDisableRequest{}))
		expectError(t, nil, invoke(anonymous, leader, "Auth/UserDelete", &pb.AuthUserDeleteRequest{Name: "root"}))
		expectError(t, nil, invoke(anonymous, follower, "KV/Range", readSecret))
		expectError(t, nil, invoke(anonymous, leader, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: "root", Password: password}))
		expectError(t, nil, invoke(anonymous, leader, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}))
		expectError(t, nil, invoke(anonymous, leader, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
	})
	if canWatch || canRenew {
		t.Errorf("canWatch=%t and canRenew=%t after auth enable", canWatch, canRenew)
	}
}

// The follower lags for longer than auth enable takes, so only the expiry of its confirmation protects it.
func TestMemberThatLagsBeyondAuthEnableRejectsAnonymousWatches(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}})
	leaderMember, ctx := cluster.WaitForLeader(), harness.NewContext(t)
	followerMember := cluster.ListOthers(leaderMember)[0]
	leader, follower := connect(t, cluster, leaderMember.Index), connect(t, cluster, followerMember.Index)
	replay := newWatchRequest("secret", "")
	replay.GetCreateRequest().StartRevision = 1
	expectError(t, nil, invoke(ctx, follower, "Watch/Watch", replay))
	// A single increase of the delay would count as silence.
	for delay := 300 * time.Millisecond; delay <= 1200*time.Millisecond; delay += 300 * time.Millisecond {
		cluster.DelayTrafficTo(followerMember, delay)
		time.Sleep(100 * time.Millisecond)
	}
	expectError(t, nil, invoke(ctx, leader, "Auth/UserAdd", &pb.AuthUserAddRequest{Name: "root", Password: password}))
	expectError(t, nil, invoke(ctx, leader, "Auth/UserGrantRole", &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"}))
	expectError(t, nil, invoke(ctx, leader, "Auth/AuthEnable", &pb.AuthEnableRequest{}))
	if invoke(ctx, follower, "Watch/Watch", replay) == nil {
		t.Error("a watch without a token was created after auth enable")
	}
}

func TestMemberWithoutAuthStateDoesNotDecideAlone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	for _, member := range cluster.Members {
		member.Kill()
	}
	harness.RequireNoError(t, cluster.Members[0].Erase())
	harness.RequireNoError(t, cluster.Members[0].Start())
	harness.WaitUntil(t, "the member listens", func() bool {
		_, err := cluster.Members[0].Request(t.Context(), "GET", "/livez", nil)
		return err == nil
	})
	conn := connect(t, cluster, 0)
	requireNoDecision(t, conn)
	// With one peer the member learns its cluster and gets an empty state, but no leader is elected.
	harness.RequireNoError(t, cluster.Members[1].Start())
	cluster.WaitForStatus(cluster.Members[0], "has an empty state", func(harness.Status) bool { return true })
	requireNoDecision(t, conn)
}

// requireNoDecision sends the calls that a member answers in every mode, without a user.
func requireNoDecision(t *testing.T, conn *grpc.ClientConn) {
	t.Helper()
	for _, sent := range []request{
		{"Maintenance/Status", &pb.StatusRequest{}}, {"Cluster/MemberList", &pb.MemberListRequest{}}, {"Maintenance/Hash", &pb.HashRequest{}},
		{"Maintenance/HashKV", &pb.HashKVRequest{}}, {"Maintenance/Defragment", &pb.DefragmentRequest{}},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		err := invoke(ctx, conn, sent.method, sent.message)
		cancel()
		if status.Code(err) != codes.Unavailable && status.Code(err) != codes.DeadlineExceeded {
			t.Errorf("%s without a user returned %v, expected no decision", sent.method, err)
		}
	}
}
