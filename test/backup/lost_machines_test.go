package backup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// restoreSurvivors restores two survivors of five, which keep their flags, and a new machine, which is last in restored.
func restoreSurvivors(t *testing.T) (cluster *harness.Cluster, restored, lost []*harness.Member) {
	cluster = harness.StartCluster(t, harness.Options{MemberCount: 5})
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
	survivors, lost := cluster.Members[:2], cluster.Members[2:5]
	restored = []*harness.Member{survivors[0], survivors[1], added}
	for _, member := range restored {
		member.InitialCluster = localcluster.FormatInitialCluster(restored)
	}
	restoreMembers(t, path, restored)
	for _, member := range survivors {
		member.InitialCluster = formerList
	}
	cluster.StartMembers(restored...)
	return cluster, restored, lost
}

func TestReturnOfLostMachinesDoesNotStopRestoredCluster(t *testing.T) {
	t.Parallel()
	cluster, restored, lost := restoreSurvivors(t)
	survivors := restored[:2]
	for _, member := range lost[:2] {
		harness.RequireNoError(t, member.Start())
		cluster.WaitForStatus(member, "has loaded its directory", func(status harness.Status) bool { return len(status.Members) == 5 })
	}
	select {
	case <-survivors[0].Exited():
		t.Fatal("two members of the former cluster stopped a restored member")
	case <-time.After(4 * time.Second):
	}
	survivors[0].Kill()
	cluster.StartMembers(survivors[0])
	cluster.WaitForMembers(restored...)
	_, err := cluster.NewClient(restored...).Put(harness.NewContext(t), "key", "value")
	harness.RequireNoError(t, err)
	// An empty member that joined the former cluster, which has no quorum, would never be ready.
	harness.RequireNoError(t, survivors[0].Wipe())
	cluster.StartMembers(survivors[0])
}

func TestReturnOfFormerQuorumDoesNotStopRestoredCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 681, "if a restore has replaced that cluster")
	cluster, restored, lost := restoreSurvivors(t)
	cluster.StartMembers(lost...)
	select {
	case <-restored[0].Exited():
		t.Fatal("a quorum of the former cluster stopped a restored member")
	case <-time.After(harness.Timeout):
	}
	_, err := cluster.NewClient(restored...).Put(harness.NewContext(t), "key", "value")
	harness.RequireNoError(t, err)
}

func TestRestoredMembersExitIfFormerClusterNeverStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5})
	path, formerList, restored := saveSnapshot(t, cluster), cluster.Members[0].InitialCluster, cluster.ListOthers(cluster.WaitForLeader())[:2]
	for _, member := range restored {
		member.Kill()
		member.InitialCluster = localcluster.FormatInitialCluster(restored)
	}
	restoreMembers(t, path, restored)
	for _, member := range restored {
		member.InitialCluster = formerList
		harness.RequireNoError(t, member.Start())
	}
	harness.WaitUntil(t, "the restored cluster has lost its quorum", func() bool {
		return slices.ContainsFunc(restored, func(member *harness.Member) bool {
			return !member.IsRunning() && cluster.CountInLog(member, "if a restore has replaced that cluster") > 0
		})
	})
}

func TestEmptySurvivorDoesNotJoinFormerCluster(t *testing.T) {
	t.Parallel()
	startEmptySurvivorBesideLostMachines(t, false)
}

// Its files, flags and answers equal those of a wiped member of a cluster that was never restored.
func TestRebootedEmptySurvivorDoesNotJoinFormerCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 681, "has joined the former cluster")
	startEmptySurvivorBesideLostMachines(t, true)
}

func startEmptySurvivorBesideLostMachines(t *testing.T, isRebooted bool) {
	cluster, restored, lost := restoreSurvivors(t)
	survivor := restored[0]
	cluster.Kill()
	if harness.RequireNoError(t, survivor.Wipe()); isRebooted {
		cluster.DeleteMarkers(survivor)
	}
	joinCount := cluster.CountInLog(survivor, "became a member")
	harness.RequireNoError(t, errors.Join(lost[0].Start(), survivor.Start()))
	harness.WaitUntil(t, "the survivor waits for the restored cluster", func() bool {
		if cluster.CountInLog(survivor, "became a member") > joinCount {
			t.Fatal("the empty survivor has joined the former cluster")
		}
		return cluster.CountInLog(survivor, "was last in the restored cluster") > 0
	})
	cluster.StartMembers(restored[1:]...)
	cluster.WaitForMembers(restored...)
}
