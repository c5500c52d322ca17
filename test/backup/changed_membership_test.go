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

// requireRejectedWrite gives earlier 5 s to stop for a restored cluster that it can reach.
func requireRejectedWrite(t *testing.T, earlier *harness.Cluster) {
	t.Helper()
	time.Sleep(5 * time.Second)
	for _, member := range earlier.Members {
		if acceptsWrite(t, earlier, member) {
			t.Fatal("the replaced cluster has acknowledged a write")
		}
	}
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

func restartEachMember(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
		cluster.StartMembers(member)
		requireServing(t, cluster, cluster.Members...)
	}
}

func TestRestoreAtURLThatItsBackupLacksStopsPausedCluster(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 1)
	resume := pauseMembers(t, earlier.Members...)
	restored.StartMembers(restored.Members...)
	time.Sleep(outageDuration)
	resume()
	requireRejectedWrite(t, earlier)
	requireServing(t, restored, restored.Members...)
}

// On a busy machine, the pause and the next election can exceed 2 s, and the cluster then stops.
func TestRestoreAtURLThatItsBackupLacksStopsBrieflyPausedCluster(t *testing.T) {
	knownbug.AllowFailure(t, 1204, "the replaced cluster has acknowledged a write")
	earlier, restored := startClusterWithLaterURL(t, 1)
	resume := pauseMembers(t, earlier.Members...)
	restored.StartMembers(restored.Members...)
	resume()
	requireRejectedWrite(t, earlier)
}

// Bug 1890: the earlier cluster serves again before the restored member at its peer URL starts.
func TestRestoreStopsClusterThatResumesBeforeTheLastMemberStarts(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"pause", "restart"} {
		t.Run(outage, func(t *testing.T) {
			earlier, restored := startClusterWithLaterURL(t, 3)
			interruptCluster(t, earlier, outage, func() { restored.StartMembers(restored.Members[1:]...) })
			time.Sleep(time.Second)
			restored.StartMembers(restored.Members[0])
			requireRejectedWrite(t, earlier)
			requireServing(t, restored, restored.Members...)
		})
	}
}

// startUnformedMajority starts all members of restored but the first, which form no cluster until the call of formCluster.
func startUnformedMajority(t *testing.T, restored *harness.Cluster) (formCluster func()) {
	t.Helper()
	harness.RequireNoError(t, restored.Members[1].Start())
	time.Sleep(time.Second)
	resume := pauseMembers(t, restored.Members[1])
	harness.RequireNoError(t, restored.Members[2].Start())
	time.Sleep(time.Second)
	return func() {
		resume()
		restored.WaitForMembers(restored.Members[1:]...)
	}
}

// Bug 1950: the restored processes start while the earlier cluster serves. The restart shows that the late member has recorded the formation's time.
func TestRestoreStopsClusterThatPausedBetweenItsStartAndItsFormation(t *testing.T) {
	earlier, restored := startClusterWithLaterURL(t, 3)
	interruptCluster(t, earlier, "pause", startUnformedMajority(t, restored))
	unblock := blockLearner(t, earlier)
	restored.StartMembers(restored.Members[0])
	restored.Kill()
	restored.StartMembers(restored.Members...)
	unblock()
	harness.WaitUntil(t, "most members of the replaced cluster have exited", func() bool {
		return len(slices.DeleteFunc(slices.Clone(earlier.Members), (*harness.Member).IsRunning)) >= 2
	})
	requireServing(t, restored, restored.Members...)
}

// Bug 1950.
func TestDrillDoesNotStopProductionThatResumedBetweenItsStartAndItsFormation(t *testing.T) {
	production, drill := startClusterWithLaterURL(t, 3)
	var formCluster func()
	interruptCluster(t, production, "pause", func() { formCluster = startUnformedMajority(t, drill) })
	time.Sleep(time.Second)
	formCluster()
	drill.StartMembers(drill.Members[0])
	time.Sleep(3 * time.Second)
	requireServing(t, production, production.Members...)
}

// startHiddenDrill returns a drill whose stopped first member has run at a peer URL of production, which has not reached it.
func startHiddenDrill(t *testing.T) (production, drill *harness.Cluster) {
	production, drill = startClusterWithLaterURL(t, 3)
	unblock := blockLearner(t, production)
	drill.StartMembers(drill.Members...)
	drill.Members[0].Kill()
	unblock()
	return production, drill
}

// Bug 1893: the restarts show that the members inherit the serving periods.
func TestDrillDoesNotStopProductionThatPausedAfterItFormed(t *testing.T) {
	production, drill := startHiddenDrill(t)
	interruptCluster(t, production, "pause", func() {})
	restartEachMember(t, production)
	drill.StartMembers(drill.Members[0])
	time.Sleep(2 * time.Second)
	requireServing(t, production, production.Members...)
}

func TestDrillDoesNotStopProductionThatRestartedAfterItFormed(t *testing.T) {
	knownbug.ExpectFailure(t, 1893, "a member of production has exited")
	production, drill := startHiddenDrill(t)
	interruptCluster(t, production, "restart", func() {})
	drill.StartMembers(drill.Members[0])
	time.Sleep(5 * time.Second)
	for _, member := range production.Members {
		if !member.IsRunning() {
			t.Fatal("a member of production has exited")
		}
	}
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

// The earlier members have the files and messages of a production that is cut off from a drill whose backup lacks the common peer URL.
func TestRestoreAtURLThatItsBackupLacksStopsClusterThatWasCutOff(t *testing.T) {
	knownbug.ExpectFailure(t, 1204, "the replaced cluster has acknowledged a write")
	earlier, restored := startClusterWithLaterURL(t, 1)
	unblock := blockLearner(t, earlier)
	restored.StartMembers(restored.Members...)
	unblock()
	requireRejectedWrite(t, earlier)
}
