package backup_test

import (
	"errors"
	"testing"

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
