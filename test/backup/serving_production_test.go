package backup_test

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// addAbsentLearner adds a learner at peerURL to the cluster of voter, and starts no process for it.
func addAbsentLearner(t *testing.T, cluster *harness.Cluster, voter *harness.Member, peerURL string) {
	t.Helper()
	client := cluster.NewClient(voter)
	harness.WaitUntil(t, "the learner is added", func() bool {
		_, err := client.MemberAddAsLearner(harness.NewContext(t), []string{peerURL})
		return err == nil
	})
}

// The initial members that form the drill get no dial from production, and their backup lacks the third one's peer URL.
func TestDrillAtURLThatItsBackupLacksDoesNotStopProduction(t *testing.T) {
	t.Parallel()
	options := harness.Options{MemberCount: 3}
	production, drill := harness.StartCluster(t, options), harness.NewCluster(t, options)
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	addAbsentLearner(t, production, production.Members[0], drill.Members[0].PeerURL)
	startMembers(t, drill.Members[1:]...)
	waitForExit(t, drill, mistakeText, drill.Members[1:]...)
	startLastMember(t, production, drill)
	production.Kill()
	production.StartMembers(production.Members...)
	requireServing(t, production, production.Members...)
}

// The returning voter has missed the removal of the peer URL, and its addition after the restore.
func TestReturningVoterDoesNotStopProductionBesideDrill(t *testing.T) {
	t.Parallel()
	options := harness.Options{MemberCount: 3}
	production, drill := harness.StartCluster(t, options), harness.NewCluster(t, options)
	restoreMembers(t, saveSnapshot(t, production), drill.Members)
	returning, peerURL := production.Members[2], drill.Members[0].PeerURL
	production.MoveLeader(production.Members[0])
	client := production.NewClient(production.Members[0])
	added, err := client.MemberAddAsLearner(harness.NewContext(t), []string{peerURL})
	harness.RequireNoError(t, err)
	putOnAll(t, production, "listed")
	harness.RequireNoError(t, returning.Terminate(harness.Timeout))
	_, err = client.MemberRemove(harness.NewContext(t), added.Member.ID)
	harness.RequireNoError(t, err)
	drill.StartMembers(drill.Members...)
	addAbsentLearner(t, production, production.Members[0], peerURL)
	production.StartMembers(returning)
	requireServing(t, production, production.Members...)
}

func TestMistakenRestoreDoesNotReplaceProductionThatPausesAfterItsReport(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored := saveSnapshot(t, cluster), cluster.ListOthers(cluster.WaitForLeader())[0]
	production := cluster.ListOthers(restored)
	restoreAsCluster(t, path, restored)
	startMembers(t, restored)
	harness.WaitUntil(t, "the restored member has a report of serving", func() bool {
		return !restored.IsRunning() || strings.Contains(strings.Join(cluster.ReadStatus(restored).Errors, "\n"), "of the earlier cluster serves")
	})
	resume := pauseMembers(t, production...)
	waitForExit(t, cluster, mistakeText, restored)
	resume()
	requireServing(t, cluster, production...)
}

// Bug 1671: the first member exits before the dial wait of the others ends, so they have not queried production.
func TestAllMistakenlyRestoredMembersExitOnFirstServingReport(t *testing.T) {
	t.Parallel()
	options := harness.Options{MemberCount: 3}
	cluster, restored := harness.StartCluster(t, options), harness.NewCluster(t, options)
	path, stopped := saveSnapshot(t, cluster), cluster.ListOthers(cluster.WaitForLeader())[0]
	production := cluster.ListOthers(stopped)
	stopped.Kill()
	first, others := restored.Members[0], restored.Members[1:]
	others[0].PeerURL = stopped.PeerURL
	restoreAsCluster(t, path, restored.Members...)
	startMembers(t, first)
	harness.WaitUntil(t, "the dial wait of the first member has ended", func() bool {
		return restored.CountInLog(first, "waiting for a running cluster") > 0
	})
	// Otherwise a majority could exit before the last member has started.
	resumeFirst := pauseMembers(t, first)
	startMembers(t, others...)
	for _, member := range others {
		harness.WaitUntil(t, member.Name+" responds", func() bool { return restored.ReadStatus(member).Phase != "" })
	}
	resumeFirst()
	waitForExit(t, restored, mistakeText, first)
	resume := pauseMembers(t, production...)
	waitForExit(t, restored, mistakeText, others...)
	requireRejectedStart(t, restored, mistakeText, restored.Members...)
	resume()
	requireServing(t, cluster, production...)
}

// Bug 1710: the first member waits for the paused one to adopt its report, while production ends and the second is restored again.
func TestRepeatedRestoreAdoptsNoEarlierServingReport(t *testing.T) {
	t.Parallel()
	options := harness.Options{MemberCount: 3}
	cluster, restored := harness.StartCluster(t, options), harness.NewCluster(t, options)
	path, stopped := saveSnapshot(t, cluster), cluster.ListOthers(cluster.WaitForLeader())[0]
	stopped.Kill()
	first, second, paused := restored.Members[0], restored.Members[1], restored.Members[2]
	second.PeerURL = stopped.PeerURL
	restoreAsCluster(t, path, restored.Members...)
	hasConflict := func(member *harness.Member) (isFound bool) {
		_ = filepath.WalkDir(member.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			isFound = isFound || filepath.Base(path) == "conflict"
			return nil
		})
		return isFound
	}
	startMembers(t, paused)
	harness.WaitUntil(t, paused.Name+" responds", func() bool { return restored.ReadStatus(paused).Phase != "" })
	defer pauseMembers(t, paused)()
	startMembers(t, first, second)
	harness.WaitUntil(t, "the first member has found production", func() bool { return hasConflict(first) })
	cluster.Kill()
	second.Kill()
	restoreMembers(t, path, []*harness.Member{second})
	startMembers(t, second)
	waitForExit(t, restored, mistakeText, first)
	if hasConflict(second) {
		t.Errorf("%s adopted a report from before its restore", second.Name)
	}
}
