package backup_test

import (
	"errors"
	"os/exec"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/peer/transport"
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

// outageDuration exceeds the longest gap in serving that is no outage.
const outageDuration = 3 * time.Second

// startClusterWithLaterURL returns a running cluster, and a stopped one from its backup whose first member has the peer URL of a learner that the backup lacks.
func startClusterWithLaterURL(t *testing.T, restoredCount int) (earlier, restored *harness.Cluster) {
	t.Parallel()
	earlier, restored = harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{MemberCount: restoredCount})
	restoreMembers(t, saveSnapshot(t, earlier), restored.Members)
	addAbsentLearner(t, earlier, earlier.Members[0], restored.Members[0].PeerURL)
	putOnAll(t, earlier, "lost")
	return earlier, restored
}

// waitForExits waits until too few members of cluster run for a quorum, and requires that those that have exited name expectedText.
func waitForExits(t *testing.T, cluster *harness.Cluster, expectedText string) {
	t.Helper()
	var exited []*harness.Member
	harness.WaitUntil(t, "most members have exited", func() bool {
		exited = slices.DeleteFunc(slices.Clone(cluster.Members), (*harness.Member).IsRunning)
		return 2*len(exited) > len(cluster.Members)
	})
	waitForExit(t, cluster, expectedText, exited...)
}

// interruptCluster calls during in an outage of cluster, which is a "pause" or a "restart" of all members.
func interruptCluster(t *testing.T, cluster *harness.Cluster, outage string, during func()) {
	t.Helper()
	resume := func() { cluster.StartMembers(cluster.Members...) }
	if outage == "pause" {
		resume = pauseMembers(t, cluster.Members...)
	} else {
		cluster.Kill()
	}
	during()
	time.Sleep(outageDuration)
	resume()
	cluster.WaitForMembers(cluster.Members...)
	putOnAll(t, cluster, "resumed")
}

// blockLearner cuts the members of cluster off from the peer URL of its learner.
func blockLearner(t *testing.T, cluster *harness.Cluster) (unblock func()) {
	t.Helper()
	members, err := cluster.NewClient().MemberList(harness.NewContext(t))
	harness.RequireNoError(t, err)
	learnerIDs := []uint64{members.Members[slices.IndexFunc(members.Members, (*pb.Member).GetIsLearner)].ID}
	for _, member := range cluster.Members {
		cluster.SetFault(member, harness.Fault{Link: transport.LinkFault{BlockedIn: learnerIDs, BlockedOut: learnerIDs}})
	}
	return func() {
		for _, member := range cluster.Members {
			cluster.SetFault(member, harness.Fault{})
		}
	}
}

func TestRestoreAtURLThatItsBackupLacksStopsPausedCluster(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 1)
	resume := pauseMembers(t, earlier.Members...)
	restored.StartMembers(restored.Members...)
	time.Sleep(outageDuration)
	resume()
	waitForExits(t, earlier, replacedText)
	requireServing(t, restored, restored.Members...)
}

// Bug 1204. The restored member stops, unless the pause and the next election exceed 2 s on a busy machine.
func TestOnlyOneClusterServesAfterRestoreInBriefPause(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 1)
	resume := pauseMembers(t, earlier.Members...)
	restored.StartMembers(restored.Members...)
	resume()
	requireOneServingCluster(t, earlier, restored)
}

// requireOneServingCluster waits until most members of one cluster have exited, and requires that all of the other serve.
func requireOneServingCluster(t *testing.T, clusters ...*harness.Cluster) {
	t.Helper()
	stoppedIndex := -1
	harness.WaitUntil(t, "one of the two clusters has stopped", func() bool {
		stoppedIndex = slices.IndexFunc(clusters, func(cluster *harness.Cluster) bool {
			return 2*len(slices.DeleteFunc(slices.Clone(cluster.Members), (*harness.Member).IsRunning)) > len(cluster.Members)
		})
		return stoppedIndex >= 0
	})
	requireServing(t, clusters[1-stoppedIndex], clusters[1-stoppedIndex].Members...)
}

// startLastMember starts the first member of restored, whose other members have exited, and requires that only earlier serves.
func startLastMember(t *testing.T, earlier, restored *harness.Cluster) {
	t.Helper()
	startMembers(t, restored.Members[0])
	requireServing(t, earlier, earlier.Members...)
	if restored.CountInLog(restored.Members[0], "ready to serve client requests") > 0 {
		t.Fatal("the last restored member has served")
	}
}

// startUnformedMajority starts all members of restored but the first, which form no cluster until the call of formCluster.
func startUnformedMajority(t *testing.T, restored *harness.Cluster) (formCluster func()) {
	t.Helper()
	startMembers(t, restored.Members[1])
	time.Sleep(time.Second)
	resume := pauseMembers(t, restored.Members[1])
	startMembers(t, restored.Members[2])
	time.Sleep(time.Second)
	return resume
}

// Bug 1950: the restored processes start while the earlier cluster serves, and form their cluster in its pause.
func TestRestoreStopsBesideClusterThatPausedBetweenItsStartAndItsFormation(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 3)
	formCluster := startUnformedMajority(t, restored)
	interruptCluster(t, earlier, "pause", func() {
		formCluster()
		restored.WaitForMembers(restored.Members[1:]...)
	})
	waitForExit(t, restored, mistakeText, restored.Members[1:]...)
	startLastMember(t, earlier, restored)
}

// Bug 1950.
func TestDrillDoesNotStopProductionThatResumedBetweenItsStartAndItsFormation(t *testing.T) {
	production, drill := startClusterWithLaterURL(t, 3)
	var formCluster func()
	interruptCluster(t, production, "pause", func() { formCluster = startUnformedMajority(t, drill) })
	time.Sleep(time.Second)
	formCluster()
	waitForExit(t, drill, mistakeText, drill.Members[1:]...)
	startLastMember(t, production, drill)
}

// Bug 1204. The earlier members have the files and messages of a production that is cut off from a drill.
// Deleting the file is the operator's confirmation, which counts only while the earlier cluster does not serve.
func TestRestoreAtURLThatItsBackupLacksStopsBesideClusterThatWasCutOff(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 1)
	member, unblock := restored.Members[0], blockLearner(t, earlier)
	restored.StartMembers(member)
	putKey(t, restored.NewClient(), "restored")
	unblock()
	waitForExit(t, restored, mistakeText, member)
	deleteConflictFile(t, member)
	requireRejectedStart(t, restored, mistakeText, member)
	requireServing(t, earlier, earlier.Members...)

	earlier.Kill()
	deleteConflictFile(t, member)
	restored.StartMembers(member)
	requireRejectedStart(t, earlier, replacedText, earlier.Members...)
	waitForKeyCount(t, restored.NewClient(), 1)
}

// Bug 1890: the earlier cluster serves again, and no restored member runs at its peer URL.
func TestRestoredMajorityStopsBesideClusterThatResumesBeforeTheLastMemberStarts(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"pause", "restart"} {
		t.Run(outage, func(t *testing.T) {
			earlier, restored := startClusterWithLaterURL(t, 3)
			interruptCluster(t, earlier, outage, func() { restored.StartMembers(restored.Members[1:]...) })
			waitForExit(t, restored, mistakeText, restored.Members[1:]...)
			startLastMember(t, earlier, restored)

			restored.Kill()
			earlier.Kill()
			for _, member := range restored.Members[1:] {
				deleteConflictFile(t, member)
			}
			restored.StartMembers(restored.Members...)
			requireRejectedStart(t, earlier, replacedText, earlier.Members...)
			requireServing(t, restored, restored.Members...)
		})
	}
}

// Bug 1893: the drill's member at production's peer URL is down during production's outage.
func TestDrillDoesNotStopProductionThatHadAnOutageAfterItFormed(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"pause", "restart"} {
		t.Run(outage, func(t *testing.T) {
			production, drill := startClusterWithLaterURL(t, 1)
			member, unblock := drill.Members[0], blockLearner(t, production)
			drill.StartMembers(member)
			member.Kill()
			unblock()
			interruptCluster(t, production, outage, func() {})
			requireServing(t, production, production.Members...)
			requireRejectedStart(t, drill, mistakeText, member)
			requireServing(t, production, production.Members...)
		})
	}
}

// Only the first member gets production's dials, and the others were added after the restore, so they have no backup's members to query.
func TestAllMembersOfGrownDrillStopAfterOneIsDialed(t *testing.T) {
	t.Parallel()
	production, drill := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{MemberCount: 1})
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	drill.StartMembers(drill.Members...)
	for range 2 {
		added, err := drill.NewMember()
		harness.RequireNoError(t, err)
		harness.WaitUntil(t, "the member is added", func() bool {
			_, err := drill.NewClient(drill.Members[0]).MemberAdd(harness.NewContext(t), []string{added.PeerURL})
			return err == nil
		})
		drill.StartMembers(added)
	}
	harness.WaitUntil(t, "the added members are voters", func() bool {
		response, err := drill.NewClient(drill.Members[0]).MemberList(harness.NewContext(t))
		return err == nil && !slices.ContainsFunc(response.Members, (*pb.Member).GetIsLearner)
	})
	moved := production.ListOthers(production.WaitForLeader())[0]
	movedID, remaining := production.GetMemberID(moved), production.ListOthers(moved)
	moved.Kill()
	_, err := production.NewClient(remaining...).MemberUpdate(harness.NewContext(t), movedID, []string{drill.Members[0].PeerURL})
	harness.RequireNoError(t, err)
	waitForExit(t, drill, mistakeText, drill.Members...)
	requireServing(t, production, remaining...)
}

// Release 0.5.0 forms the restored cluster, which one member joins late. It is upgraded before the earlier cluster returns.
func TestUpgradedRestoreWithLateMemberStopsReturningCluster(t *testing.T) {
	t.Parallel()
	earlier := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=4"}})
	restored := harness.NewCluster(t, harness.Options{MemberCount: 3})
	path, late := saveSnapshot(t, earlier), restored.Members[0]
	addAbsentLearner(t, earlier, earlier.Members[0], late.PeerURL)
	putOnAll(t, earlier, "lost")
	earlier.Kill()
	restoreWithLatestRelease(t, path, restored)
	restored.StartMembers(restored.Members[1:]...)
	restored.StartMembers(late)
	for range 2 {
		restored.Kill()
		for _, member := range restored.Members {
			member.Binary = harness.BuildSteadykv(t)
		}
		startMembers(t, late)
		restored.WaitForStatus(late, "has loaded its directory", func(status harness.Status) bool { return len(status.Members) == 3 })
		restored.StartMembers(restored.Members[1:]...)
	}
	requireRejectedStart(t, earlier, replacedText, earlier.Members...)
	requireServing(t, restored, restored.Members...)
}

func restoreWithLatestRelease(t *testing.T, path string, restored *harness.Cluster) {
	t.Helper()
	for _, member := range restored.Members {
		member.Binary = harness.LatestRelease.Build(t)
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--name", member.Name, "--initial-cluster", member.InitialCluster))
	}
}

// Bug 2031: the earlier cluster has resumed between the formation and the late member's start. After the upgrade and a crash, it reaches that member first.
func TestOnlyOneClusterServesAfterUpgradeOfRestoreWithLateMember(t *testing.T) {
	t.Parallel()
	earlier := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=4"}})
	restored := harness.NewCluster(t, harness.Options{MemberCount: 3})
	restoreWithLatestRelease(t, saveSnapshot(t, earlier), restored)
	late := restored.Members[0]
	addAbsentLearner(t, earlier, earlier.Members[0], late.PeerURL)
	unblock := blockLearner(t, earlier)
	interruptCluster(t, earlier, "pause", func() { restored.StartMembers(restored.Members[1:]...) })
	time.Sleep(outageDuration)
	restored.StartMembers(late)
	for _, isCrash := range []bool{false, true} {
		restored.Kill()
		for _, member := range restored.Members {
			member.Binary = harness.BuildSteadykv(t)
		}
		startMembers(t, late)
		if isCrash {
			unblock()
		}
		time.Sleep(2 * time.Second)
		startMembers(t, restored.Members[1:]...)
		time.Sleep(2 * time.Second)
	}
	requireOneServingCluster(t, earlier, restored)
}
