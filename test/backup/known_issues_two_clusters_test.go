package backup_test

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// acceptsWrite reports whether member becomes ready and acknowledges a put, before it exits or harness.Timeout ends.
func acceptsWrite(t *testing.T, cluster *harness.Cluster, member *harness.Member) bool {
	if member.WaitReady(harness.NewContext(t)) != nil {
		return false
	}
	_, err := cluster.NewClient(member).Put(harness.NewContext(t), "key", member.Name)
	return err == nil
}

// The old majority has the files and messages of one whose other members are down.
func TestReplacedClusterDoesNotServeWhileItReachesNoRestoredMember(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 681, "the replaced cluster has acknowledged a write")
	cluster, restored, lost := restoreRemainingMembers(t)
	putKey(t, cluster.NewClient(restored...), "new")
	defer pauseMembers(t, restored...)()
	startMembers(t, lost...)
	if acceptsWrite(t, cluster, lost[0]) {
		t.Error("the replaced cluster has acknowledged a write")
	}
}

// Each member is down while the other is forced, and the first returns while the peer traffic of the second is dropped.
func TestTwoForcedMembersThatCannotReachEachOtherFormOneCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 1501, "both forced members acknowledge writes")
	harness.RunInPrivateNetwork(t, func() {
		cluster, first, second := forceTwoMembersInTurn(t, true)
		cluster.SetFault(second, harness.NewIsolation())
		startMembers(t, first)
		if acceptsWrite(t, cluster, first) && acceptsWrite(t, cluster, second) {
			t.Error("both forced members acknowledge writes")
		}
	})
}

// The restored members have the peer URLs of the voters that the forced member has removed.
func TestForcedMemberDoesNotServeBesideALaterRestore(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2392, "the forced and the restored cluster acknowledge writes")
	cluster, path := startAndSave(t, 3)
	forced, restored := cluster.Members[0], cluster.Members[1:]
	addForceFlag(forced)
	cluster.StartMembers(forced)
	forced.Kill()
	restoreAsCluster(t, path, restored...)
	cluster.StartMembers(restored...)
	startMembers(t, forced)
	if acceptsWrite(t, cluster, forced) && acceptsWrite(t, cluster, restored[0]) {
		t.Error("the forced and the restored cluster acknowledge writes")
	}
}

// The later cluster has grown to three voters, one at a peer URL of the source, and its forced member is down.
func TestForcedMemberDoesNotServeBesideAddedMembersOfARival(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2392, "the forced and the grown cluster acknowledge writes")
	cluster, first, second := forceTwoMembersInTurn(t, false)
	fourth, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	grown := []*harness.Member{second}
	for _, added := range []*harness.Member{cluster.Members[2], fourth} {
		_, err := cluster.NewClient(second).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
		harness.RequireNoError(t, errors.Join(err, added.Erase()))
		grown = append(grown, added)
		added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster(grown), "existing"
		cluster.StartMembers(added)
		cluster.WaitForStatus(added, "votes", func(status harness.Status) bool { return !status.IsLearner })
	}
	cluster.MoveLeader(fourth)
	second.Kill()
	startMembers(t, first)
	if acceptsWrite(t, cluster, first) && acceptsWrite(t, cluster, fourth) {
		t.Error("the forced and the grown cluster acknowledge writes")
	}
}

// Only a member that a restore has created knows the voters of the backup.
func TestMemberAddedAfterARestoreDoesNotServeBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2440, "the old and the restored cluster acknowledge writes")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, returning := saveSnapshot(t, cluster), cluster.Members[2], cluster.Members[:2]
	cluster.Kill()
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	_, err = cluster.NewClient(restored).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
	harness.RequireNoError(t, err)
	added.InitialCluster, added.InitialClusterState = localcluster.FormatInitialCluster([]*harness.Member{restored, added}), "existing"
	cluster.StartMembers(added)
	cluster.WaitForStatus(added, "votes", func(status harness.Status) bool { return !status.IsLearner })
	restoredID, client := cluster.GetMemberID(restored), cluster.NewClient(added)
	harness.WaitUntil(t, "the restored member is removed", func() bool {
		_, _ = client.MemberRemove(harness.NewContext(t), restoredID) // The list shows the result.
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && len(response.Members) == 1
	})
	restored.Kill()
	cluster.StartMembers(returning...)
	time.Sleep(5 * time.Second)
	if acceptsWrite(t, cluster, returning[0]) && acceptsWrite(t, cluster, added) {
		t.Error("the old and the restored cluster acknowledge writes")
	}
}
