package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The follower keeps its leader, so its link keeps the canceled put until the cut ends.
func TestCanceledWriteOfADirectClientDoesNotOvertakeALaterOne(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 747, `value:"canceled"`)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	others := cluster.ListOthers(cluster.WaitForLeader())
	follower, ctx := others[0], harness.NewContext(t)
	followerClient, otherClient := cluster.NewClient(follower), cluster.NewClient(others[1])
	harness.RequireNoError(t, newPutCall(followerClient, "other", "")(ctx))
	cluster.SetFault(follower, outboundCut)
	if callWithCancellation(ctx, 300*time.Millisecond, newPutCall(followerClient, "key", "canceled")) == nil {
		t.Fatal("a put succeeded although it could reach no peer")
	}
	harness.RequireNoError(t, newPutCall(otherClient, "key", "acknowledged")(ctx))
	healAndFlush(t, cluster, follower)
	requireKeyValue(t, otherClient, "key", "acknowledged")
}

func TestMoveLeaderReportsItsSuccessWhileSyncsTakeASecond(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 603, "although the successor leads")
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
