package backup_test

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// Bug 2300: the old members have never met the restored cluster, so none of them is reinstated.
func TestMissedRestoredMembersStopAfterReturnWithoutConflictFile(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ isRunning, removesShared bool }{
		"started after the return":             {},
		"running during the return":            {isRunning: true},
		"without the member at the reused URL": {removesShared: true},                  // Bug 2410.
		"running without that member":          {isRunning: true, removesShared: true}, // Bug 2440.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			earlier, restored := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{MemberCount: 2})
			path, shared, returning := saveSnapshot(t, earlier), earlier.Members[2], earlier.Members[:2]
			earlier.Kill()
			for _, member := range restored.Members {
				member.InitialClusterToken = shared.InitialClusterToken
			}
			restoreAsCluster(t, path, append([]*harness.Member{shared}, restored.Members...)...)
			startMembers(t, shared)
			restored.StartMembers(restored.Members...)
			shared.Kill()
			if scenario.removesShared {
				removeAbsentMember(t, restored, shared)
			}
			if !scenario.isRunning {
				restored.Kill()
			}
			earlier.StartMembers(returning...)
			if scenario.isRunning {
				waitForExit(t, restored, mistakeText, restored.Members...)
			} else {
				requireServing(t, earlier, returning...)
				requireRejectedStart(t, restored, mistakeText, restored.Members...)
			}
			requireServing(t, earlier, returning...)
		})
	}
}

// removeAbsentMember removes absent, which is a voter beside cluster.Members, and waits until those have applied that.
func removeAbsentMember(t *testing.T, cluster *harness.Cluster, absent *harness.Member) {
	t.Helper()
	client := cluster.NewClient()
	harness.WaitUntil(t, "the member is removed", func() bool {
		response, err := client.MemberList(harness.NewContext(t))
		if err != nil {
			return false
		}
		for _, member := range response.Members {
			if slices.Contains(member.PeerURLs, absent.PeerURL) {
				_, _ = client.MemberRemove(harness.NewContext(t), member.ID) // The next list shows the result.
			}
		}
		return len(response.Members) == len(cluster.Members)
	})
	requireServing(t, cluster, cluster.Members...)
}

func startLatestReleaseCluster(t *testing.T) *harness.Cluster {
	binary := harness.LatestRelease.Build(t)
	return harness.StartCluster(t, harness.Options{MemberCount: 3, ConfigureMember: func(member *harness.Member) { member.Binary = binary }})
}

// Bug 2110: the restored cluster has a cluster version that the old members do not know.
func TestRestoreStopsReturningMembersOfLatestRelease(t *testing.T) {
	t.Parallel()
	cluster := startLatestReleaseCluster(t)
	path, restored := saveSnapshot(t, cluster), cluster.Members[0]
	cluster.Kill()
	restored.Binary = harness.BuildSteadykv(t)
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	requireServing(t, cluster, restored)
	requireRejectedStart(t, cluster, replacedText, cluster.Members[1:]...)
	requireServing(t, cluster, restored)
}

// Bug 2301.
func TestRestoreAtURLThatItsBackupLacksMeetsClusterOfLatestRelease(t *testing.T) {
	t.Parallel()
	for _, outage := range []string{"pause", "restart", "none"} {
		t.Run(outage, func(t *testing.T) {
			t.Parallel()
			earlier, restored := startLatestReleaseCluster(t), harness.NewCluster(t, harness.Options{MemberCount: 1})
			restoreMembers(t, saveSnapshot(t, earlier), restored.Members)
			addAbsentLearner(t, earlier, earlier.Members[0], restored.Members[0].PeerURL)
			putOnAll(t, earlier, "lost")
			resume := func() { startMembers(t, earlier.Members...) }
			switch outage {
			case "none":
				unblock := blockLearner(t, earlier)
				time.Sleep(5 * time.Second)
				startMembers(t, restored.Members...)
				unblock()
				waitForExit(t, restored, mistakeText, restored.Members...)
				requireServing(t, earlier, earlier.Members...)
				return
			case "pause":
				resume = pauseMembers(t, earlier.Members...)
			default:
				earlier.Kill()
			}
			restored.StartMembers(restored.Members...)
			time.Sleep(outageDuration)
			resume()
			waitForExits(t, earlier, replacedText)
			requireServing(t, restored, restored.Members...)
		})
	}
}

// moveSingleVoter restarts the only member of cluster at a new peer URL.
func moveSingleVoter(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	voter := cluster.Members[0]
	spare, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	cluster.Members = cluster.Members[:1]
	_, err = cluster.NewClient().MemberUpdate(harness.NewContext(t), cluster.GetMemberID(voter), []string{spare.PeerURL})
	harness.RequireNoError(t, err)
	voter.Kill()
	voter.PeerURL, voter.InitialCluster = spare.PeerURL, voter.Name+"="+spare.PeerURL
	cluster.StartMembers(voter)
}

// Bug 2380: the source's voter keeps the ID that its former peer URL gave it.
func TestCloneAtFormerPeerURLOfItsSourceRestarts(t *testing.T) {
	t.Parallel()
	source, clone := harness.StartCluster(t, harness.Options{MemberCount: 1}), harness.NewCluster(t, harness.Options{MemberCount: 1})
	voter, cloned := source.Members[0], clone.Members[0]
	cloned.PeerURL, cloned.InitialClusterToken = voter.PeerURL, voter.InitialClusterToken
	moveSingleVoter(t, source)
	restoreAsCluster(t, saveSnapshot(t, source), cloned)
	for range 2 {
		clone.StartMembers(cloned)
		time.Sleep(2 * time.Second)
		requireServing(t, clone, cloned)
		requireServing(t, source, voter)
		clone.Kill()
	}
}

// Bug 2302: the drill cannot query production, which has left the peer URL in the backup.
func TestDeletedConflictFileOfDrillDoesNotStopServingProduction(t *testing.T) {
	t.Parallel()
	production, drill := harness.StartCluster(t, harness.Options{MemberCount: 1}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	voter := production.Members[0]
	moveSingleVoter(t, production)
	addAbsentLearner(t, production, voter, drill.Members[0].PeerURL)
	for range 2 {
		unblock := blockLearner(t, production)
		drill.StartMembers(drill.Members...)
		unblock()
		waitForExit(t, drill, mistakeText, drill.Members...)
		requireServing(t, production, voter)
		for _, member := range drill.Members {
			deleteConflictFile(t, member)
		}
	}
}

// Bug 2303.
func TestCloneServesAfterItsDeadMachineJoinsTheSource(t *testing.T) {
	t.Parallel()
	source, clone := harness.StartCluster(t, harness.Options{MemberCount: 3}), harness.NewCluster(t, harness.Options{MemberCount: 3})
	restoreMembers(t, saveSnapshot(t, source), clone.Members)
	clone.StartMembers(clone.Members...)
	dead, remaining := clone.Members[0], clone.Members[1:]
	dead.Kill()
	requireServing(t, clone, remaining...)
	moved, err := source.NewMember()
	harness.RequireNoError(t, err)
	moved.PeerURL = dead.PeerURL
	moved.InitialCluster, moved.InitialClusterState = localcluster.FormatInitialCluster(source.Members), "existing"
	addAbsentLearner(t, source, source.Members[0], moved.PeerURL)
	source.StartMembers(moved)
	requireServing(t, clone, remaining...)
	clone.Kill()
	clone.StartMembers(remaining...)
	requireServing(t, clone, remaining...)
}
