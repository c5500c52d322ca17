package auth_test

import (
	"crypto/rand"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

func TestMemberThatCannotForwardRejectsTheRenewalOfARevokedUser(t *testing.T) {
	t.Parallel()
	err := renewAfterMissedChange(t, func(root *clientv3.Client) error {
		_, err := root.UserRevokeRole(harness.NewContext(t), "agent", "agent")
		return err
	})
	t.Logf("the renewal returned %v", err)
	if err == nil {
		t.Error("the lease was renewed after the revocation")
	}
}

func TestMemberThatCannotForwardRenewsAfterANewUser(t *testing.T) {
	t.Parallel()
	harness.RequireNoError(t, renewAfterMissedChange(t, func(root *clientv3.Client) error {
		_, err := root.UserAdd(harness.NewContext(t), "other", password)
		return err
	}))
}

// renewAfterMissedChange returns the result of a renewal on a member that does not receive the effect of changeAuth.
// The delay stands for the queue of a saturated link, over which no forwarding connection opens in time.
func renewAfterMissedChange(t *testing.T, changeAuth func(root *clientv3.Client) error) error {
	cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag}})
	leader := findLeaderAsRoot(t, cluster)
	follower, root := cluster.ListOthers(leader)[0], newRootClient(t, []string{leader.ClientURL})
	conn := connect(t, cluster, follower.Index)
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(logIn(t, conn, "agent"))
	harness.RequireNoError(t, err)
	renewLease := func() error {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: agentLease}) // Recv reports a failure.
		_, err := renewals.Recv()
		return err
	}
	harness.RequireNoError(t, renewLease())
	cluster.HangDiskWithWriter(follower, root)
	// These puts fill the rest of the follower's buffer, so that it does not receive the change.
	value := make([]byte, 1<<20)
	rand.Read(value)
	for range 8 {
		_, err := root.Put(harness.NewContext(t), "large", string(value))
		harness.RequireNoError(t, err)
	}
	harness.RequireNoError(t, changeAuth(root))
	// A single increase of the delay would count as silence.
	for fault := (harness.Fault{Disk: vfs.DiskFault{Hang: true}}); fault.Link.Delay < 2500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		fault.Link.Delay += 500 * time.Millisecond
		cluster.SetFault(follower, fault)
	}
	return renewLease()
}
