package faults

import (
	"os"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// The directory's log predates the addition, and no peer runs.
func TestAddedMemberWithTheNameOfAnotherDirectoryDoesNotTakeItsID(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	old, peers := cluster.Members[0], cluster.ListOthers(cluster.Members[0])
	oldID := cluster.GetMemberID(old)
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, old.Terminate(harness.Timeout))
	client := cluster.NewClient(peers...)
	harness.WaitUntil(t, "the old member is removed", func() bool {
		_, err := client.MemberRemove(harness.NewContext(t), oldID)
		return err == nil
	})
	harness.WaitUntil(t, "the member is added", func() bool {
		_, err := client.MemberAdd(harness.NewContext(t), []string{added.PeerURL})
		return err == nil
	})
	cluster.Kill()
	harness.RequireNoError(t, os.CopyFS(added.DataDirectory, os.DirFS(old.DataDirectory)))
	added.Name, added.InitialClusterState = old.Name, "existing"
	added.InitialCluster = localcluster.FormatInitialCluster(cluster.ListOthers(old))
	startWithoutWaiting(t, added)
	for deadline := time.Now().Add(harness.Timeout); added.IsRunning() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if status := cluster.ReadStatus(added); status.Phase == "running" && status.ID == oldID {
			t.Fatal("the added member runs with the old member's ID")
		}
	}
	startWithoutWaiting(t, peers...)
	harness.WaitUntil(t, "the added member exits", func() bool { return !added.IsRunning() })
}
