package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestMemberWhoseSyncsKeepFailingForwardsWrites(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 749, "was not forwarded")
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
