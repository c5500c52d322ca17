package backup_test

import (
	"testing"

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
