package auth_test

import (
	"crypto/rand"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The delay stands for the queue of a saturated link, over which no forwarding connection opens in time.
func TestMemberThatCannotForwardRefusesTheRenewalOfARevokedUser(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 213, "was renewed after the revocation")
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
	// These puts fill the rest of the follower's buffer, so that it does not receive the revocation.
	value := make([]byte, 1<<20)
	rand.Read(value)
	for range 8 {
		_, err := root.Put(harness.NewContext(t), "large", string(value))
		harness.RequireNoError(t, err)
	}
	_, err = root.UserRevokeRole(harness.NewContext(t), "agent", "agent")
	harness.RequireNoError(t, err)
	// A single increase of the delay would count as silence.
	for fault := (harness.Fault{Disk: vfs.DiskFault{Hang: true}}); fault.Link.Delay < 2500*time.Millisecond; time.Sleep(100 * time.Millisecond) {
		fault.Link.Delay += 500 * time.Millisecond
		cluster.SetFault(follower, fault)
	}
	err = renewLease()
	if t.Logf("the renewal returned %v", err); err == nil {
		t.Error("the lease was renewed after the revocation")
	}
}
