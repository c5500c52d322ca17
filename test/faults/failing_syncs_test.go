package faults

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

// Bug 749.
func TestMemberWhoseSyncsKeepFailingForwardsWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(5))
	failing := cluster.WaitForLeader()
	client, others := cluster.NewClient(failing), cluster.ListOthers(failing)
	lease, err := client.Grant(harness.NewContext(t), 60)
	harness.RequireNoError(t, err)
	cluster.SetFault(failing, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
	putKey(t, cluster, "key", others[0])
	harness.WaitUntil(t, "the sync has failed", func() bool { return cluster.CountInLog(failing, "the disk failed") > 0 })
	// The second leader has a term that the member cannot store.
	for range 2 {
		cluster.MoveLeader(cluster.ListOthers(failing, cluster.WaitForLeader(others...))[0])
		for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			_, err := client.Put(harness.NewContext(t), "key", "")
			harness.RequireNoError(t, err)
			_, err = client.KeepAliveOnce(harness.NewContext(t), lease.ID)
			harness.RequireNoError(t, err)
		}
	}
	cluster.GetHTTP(failing, "/livez")
	if count := cluster.CountInLog(failing, "restarting the member"); count != 0 {
		t.Errorf("the member has restarted %d times while its syncs fail, expected 0", count)
	}
	recoverFromFailedSync(t, cluster, failing)
}

func TestFollowerOfThreeWhoseSyncsKeepFailingForwardsWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	leader := cluster.WaitForLeader()
	failing := cluster.ListOthers(leader)[0]
	cluster.SetFault(failing, harness.Fault{Disk: vfs.DiskFault{SyncError: true}})
	putKey(t, cluster, "key", leader)
	harness.WaitUntil(t, "the sync has failed", func() bool { return cluster.CountInLog(failing, "the disk failed") > 0 })
	if _, err := cluster.NewClient(failing).Put(harness.NewContext(t), "key", ""); err != nil {
		t.Fatalf("the put was not forwarded: %v", err)
	}
}
