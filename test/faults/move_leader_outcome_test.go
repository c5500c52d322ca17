package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

func TestMoveLeaderReportsItsSuccessWhileSyncsTakeASecond(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3}), t.Context()
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Disk: vfs.DiskFault{SyncDelay: time.Second}})
	}
	client := cluster.NewClient()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			go func() { _, _ = client.Put(ctx, "key", "") }()
		}
	}()
	time.Sleep(4 * time.Second) // The members measure their syncs.
	leader := cluster.WaitForLeader()
	successor := cluster.ListOthers(leader)[0]
	successorID := cluster.GetMemberID(successor)
	_, err := cluster.NewClient(leader).MoveLeader(harness.NewContext(t), successorID)
	for deadline := time.Now().Add(5 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if cluster.ReadStatus(successor).Leader == successorID {
			t.Fatalf("MoveLeader returned %v, although the successor leads", err)
		}
	}
}
