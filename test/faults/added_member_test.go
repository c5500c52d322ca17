package faults

import (
	"os"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

func TestAddedMemberDoesNotTakeIDFromAnotherDirectory(t *testing.T) {
	const expectedText = "start an added member on an empty directory"
	t.Parallel()
	for _, name := range []string{"log has the addition", "log lacks the addition", "peers start later"} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			old, peers := cluster.Members[0], cluster.ListOthers(cluster.Members[0])
			oldID := cluster.GetMemberID(old)
			added, err := cluster.NewMember()
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, old.Terminate(harness.Timeout))
			cluster.CopyData(old)
			cluster.StartMembers(old)
			client := cluster.NewClient(peers...)
			harness.WaitUntil(t, "the member is added", func() bool {
				_, err := client.MemberAdd(harness.NewContext(t), []string{added.PeerURL})
				return err == nil
			})
			putKey(t, cluster, "old", peers...)
			requireKey(t, cluster, "old", old)
			harness.RequireNoError(t, old.Terminate(harness.Timeout))
			source := old.DataDirectory + ".copy"
			if name == "log has the addition" {
				source = old.DataDirectory
			}
			harness.RequireNoError(t, os.CopyFS(added.DataDirectory, os.DirFS(source)))
			added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members), "existing"
			if name == "peers start later" {
				cluster.Kill()
				requireDelayedRejection(t, cluster, added, peers[0], expectedText)
				startWithoutWaiting(t, peers[1])
			} else {
				requireRejectedStart(t, cluster, added, expectedText)
			}

			harness.RequireNoError(t, added.Erase())
			cluster.StartMembers(added, old)
			if cluster.GetMemberID(added) == oldID {
				t.Error("the added member serves with the old member's ID")
			}
			requireKey(t, cluster, "old", added, old)
		})
	}
}
