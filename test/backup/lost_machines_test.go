package backup_test

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// restoreRemainingMembers restores two remaining members of five, which keep their flags, and a new machine, which is last in restored.
func restoreRemainingMembers(t *testing.T) (cluster *harness.Cluster, restored, lost []*harness.Member) {
	cluster = harness.StartCluster(t, harness.Options{MemberCount: 5, Arguments: []string{"--max-cluster-version=3"}})
	// The former cluster gets the longer log.
	client := cluster.NewClient()
	for range 100 {
		_, err := client.Put(harness.NewContext(t), "key", "")
		harness.RequireNoError(t, err)
	}
	path, formerList := saveSnapshot(t, cluster), cluster.Members[0].InitialCluster
	cluster.Kill()
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	remainingMembers, lost := cluster.Members[:2], cluster.Members[2:5]
	restored = []*harness.Member{remainingMembers[0], remainingMembers[1], added}
	for _, member := range restored {
		member.InitialCluster = localcluster.FormatInitialCluster(restored)
	}
	restoreMembers(t, path, restored)
	for _, member := range remainingMembers {
		member.InitialCluster = formerList
	}
	cluster.StartMembers(restored...)
	return cluster, restored, lost
}

func TestReturnOfLostMachinesDoesNotStopRestoredCluster(t *testing.T) {
	t.Parallel()
	cluster, restored, lost := restoreRemainingMembers(t)
	// The previous release does not stop by itself.
	for _, member := range lost[:2] {
		member.Binary = harness.PreviousRelease.Build(t)
		harness.RequireNoError(t, member.Start())
		cluster.WaitForStatus(member, "has loaded its directory", func(status harness.Status) bool { return len(status.Members) == 5 })
	}
	requireServing(t, cluster, restored...)
	restored[0].Kill()
	cluster.StartMembers(restored[0])
	requireServing(t, cluster, restored...)
	// An empty member that joined the former cluster, which has no quorum, would never be ready.
	harness.RequireNoError(t, restored[0].Erase())
	cluster.StartMembers(restored[0])
}

// Both clusters would serve, because the previous release does not stop by itself.
func TestQuorumOfPreviousReleaseStopsRestoredMembersThatListIt(t *testing.T) {
	t.Parallel()
	cluster, restored, lost := restoreRemainingMembers(t)
	for _, member := range lost {
		member.Binary = harness.PreviousRelease.Build(t)
	}
	cluster.StartMembers(lost...)
	waitForExit(t, cluster, "if a restore has replaced that cluster", restored[:2]...)
}

func TestEmptyRemainingMemberDoesNotJoinFormerCluster(t *testing.T) {
	t.Parallel()
	startEmptyRemainingMemberBesideLostMachines(t, false)
}

func TestRebootedEmptyRemainingMemberDoesNotJoinFormerCluster(t *testing.T) {
	t.Parallel()
	startEmptyRemainingMemberBesideLostMachines(t, true)
}

func startEmptyRemainingMemberBesideLostMachines(t *testing.T, isRebooted bool) {
	cluster, restored, lost := restoreRemainingMembers(t)
	remainingMember := restored[0]
	cluster.Kill()
	harness.RequireNoError(t, remainingMember.Erase())
	if isRebooted {
		cluster.DeleteMarkers(remainingMember)
	}
	joinCount := cluster.CountInLog(remainingMember, "became a member")
	harness.RequireNoError(t, errors.Join(lost[0].Start(), remainingMember.Start()))
	harness.WaitUntil(t, "the survivor waits for the restored cluster", func() bool {
		if cluster.CountInLog(remainingMember, "became a member") > joinCount {
			t.Fatal("the empty survivor has joined the former cluster")
		}
		return cluster.CountInLog(remainingMember, "was last in the restored cluster") > 0
	})
	cluster.StartMembers(restored[1:]...)
	cluster.WaitForMembers(restored...)
}
