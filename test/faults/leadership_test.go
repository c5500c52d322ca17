package faults

import (
	"testing"
	"time"

	"steadykv/internal/transport"
	"steadykv/internal/vfs"
	"steadykv/test/harness"
)

// waitForSingleTerm repeats operation until it succeeds without a change of the term.
// A lack of CPU time can change the leader in any one attempt.
func waitForSingleTerm(t *testing.T, cluster *harness.Cluster, operation func() error) {
	t.Helper()
	harness.WaitUntil(t, "the operation succeeds within one term", func() bool {
		term := readTerm(t, cluster)
		err := operation()
		current := readTerm(t, cluster)
		t.Logf("terms %d to %d, err=%v", term, current, err)
		return err == nil && current == term
	})
}

func TestHeartbeatIntervalAloneKeepsTheLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--heartbeat-interval=500"}})
	waitForSingleTerm(t, cluster, func() error {
		time.Sleep(5 * time.Second)
		return nil
	})
}

func TestLeaderMovesWhileAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3}), t.Context()
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: 150 * time.Millisecond}})
	}
	client := cluster.NewClient()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			go func() { _, _ = client.Put(ctx, "key", "") }()
		}
	}()
	// A lack of CPU time can change the leader, or degrade the successor, in any one attempt.
	harness.WaitUntil(t, "move-leader succeeds", func() bool {
		time.Sleep(2 * time.Second)
		leader := cluster.WaitForLeader()
		_, err := cluster.NewClient(leader).MoveLeader(harness.NewContext(t), cluster.GetMemberID(cluster.ListOthers(leader)[0]))
		t.Logf("move-leader: err=%v", err)
		return err == nil
	})
}

func TestMemberUsesARelayToAnUnknownLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 4})
	absent, voters := cluster.Members[0], cluster.Members[1:]
	absentIDs := []uint64{cluster.GetMemberID(absent)}
	harness.RequireNoError(t, absent.Terminate(harness.Timeout))
	added := joinAsKubeadm(t, cluster, voters)
	_, err := cluster.NewClient(cluster.WaitForLeader(voters...)).MoveLeader(harness.NewContext(t), cluster.GetMemberID(added))
	harness.RequireNoError(t, err)
	cluster.SetFault(added, harness.Fault{Link: transport.LinkFault{BlockedIn: absentIDs, BlockedOut: absentIDs}})
	startWithoutWaiting(t, absent)
	cluster.WaitForStatus(absent, "has the new membership", func(status harness.Status) bool { return len(status.Members) == 5 && status.Mode == "serve" })
}
