package backup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestRestoreStopsClusterWhoseMembershipChangedAfterBackup(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"added again", "moved"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
			changed, others := cluster.Members[0], cluster.Members[1:3]
			cluster.MoveLeader(others[0])
			path, id, client := saveSnapshot(t, cluster), cluster.GetMemberID(changed), cluster.NewClient(others...)
			changed.Kill()
			if change == "moved" {
				spare, err := cluster.NewMember()
				harness.RequireNoError(t, err)
				changed.PeerURL = spare.PeerURL
				_, err = client.MemberUpdate(harness.NewContext(t), id, []string{changed.PeerURL})
				harness.RequireNoError(t, err)
			} else {
				harness.WaitUntil(t, "the member is removed", func() bool {
					_, err := client.MemberRemove(harness.NewContext(t), id)
					return err == nil
				})
				_, err := client.MemberAdd(harness.NewContext(t), []string{changed.PeerURL})
				harness.RequireNoError(t, errors.Join(err, changed.Erase()))
			}
			changed.InitialCluster, changed.InitialClusterState = localcluster.FormatInitialCluster(cluster.Members[:3]), "existing"
			cluster.StartMembers(changed)
			putOnAll(t, cluster, "lost")
			for _, member := range others {
				harness.RequireNoError(t, member.Terminate(harness.Timeout))
			}
			harness.RequireNoError(t, changed.Erase())
			cluster.ReinstallMachine(changed)

			restoreAsCluster(t, path, changed)
			cluster.StartMembers(changed)
			requireRejectedStart(t, cluster, replacedText, others...)
			requireServing(t, cluster, changed)
		})
	}
}

// startClusterWithLaterURL returns a running cluster, and a stopped one from its backup at the peer URL of a learner that the backup lacks.
func startClusterWithLaterURL(t *testing.T) (earlier, restored *harness.Cluster) {
	t.Parallel()
	earlier, restored = harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{})
	restoreMembers(t, saveSnapshot(t, earlier), restored.Members)
	addAbsentLearner(t, earlier, earlier.Members[0], restored.Members[0].PeerURL)
	putOnAll(t, earlier, "lost")
	return earlier, restored
}

func TestRestoreAtURLThatItsBackupLacksStopsPausedCluster(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t)
	resume := pauseMembers(t, earlier.Members...)
	restored.StartMembers(restored.Members...)
	// A shorter pause is no outage.
	time.Sleep(3 * time.Second)
	resume()
	harness.WaitUntil(t, "most earlier members exit", func() bool {
		return len(slices.DeleteFunc(slices.Clone(earlier.Members), (*harness.Member).IsRunning)) >= 2
	})
	requireServing(t, restored, restored.Members...)
}

// The earlier members have the files and messages of a production that is cut off from a drill whose backup lacks the common peer URL.
func TestRestoreAtURLThatItsBackupLacksStopsClusterThatWasCutOff(t *testing.T) {
	knownbug.ExpectFailure(t, 1204, "the replaced cluster has acknowledged a write")
	earlier, restored := startClusterWithLaterURL(t)
	members, err := earlier.NewClient().MemberList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	learnerIDs := []uint64{members.Members[slices.IndexFunc(members.Members, (*pb.Member).GetIsLearner)].ID}
	for _, member := range earlier.Members {
		earlier.SetFault(member, harness.Fault{Link: transport.LinkFault{BlockedIn: learnerIDs, BlockedOut: learnerIDs}})
	}
	restored.StartMembers(restored.Members...)
	for _, member := range earlier.Members {
		earlier.SetFault(member, harness.Fault{})
	}
	time.Sleep(5 * time.Second)
	if acceptsWrite(t, earlier, earlier.Members[0]) {
		t.Error("the replaced cluster has acknowledged a write")
	}
}
