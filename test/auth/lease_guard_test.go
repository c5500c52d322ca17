package auth_test

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/test/harness"
)

// The follower checks the request before it knows that the lease holds the secret.
// No auth state has changed, so only the lease IDs of the guard can reject the write.
func TestLeaseWriteIsCheckedAgainstTheKeysAtItsCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4", "--election-timeout=1000"}})
	leaderMember := cluster.WaitForLeader()
	followerMember := cluster.ListOthers(leaderMember)[0]
	enableAuth(t, cluster)
	leader, follower := connect(t, cluster, leaderMember.Index), connect(t, cluster, followerMember.Index)
	root, agent := logIn(t, leader, "root"), logIn(t, follower, "agent")
	cluster.DelayTrafficTo(followerMember, 100*time.Millisecond)
	attach := &pb.PutRequest{Key: []byte("agent/other"), Lease: agentLease}
	for _, sent := range []request{{"KV/Put", attach}, {"KV/Txn", nestOperation(attach)}, {"Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: agentLease}}} {
		expectError(t, nil, invoke(root, leader, "KV/Put", &pb.PutRequest{Key: readSecret.Key}))
		expectError(t, nil, invoke(agent, follower, "KV/Put", attach))
		expectError(t, nil, invoke(root, leader, "KV/Put", &pb.PutRequest{Key: readSecret.Key, Lease: agentLease}))
		expectError(t, rpctypes.ErrGRPCPermissionDenied, invoke(agent, follower, sent.method, sent.message))
	}
}
