package backup_test

import (
	"context"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestDialsOfDrillDoNotStopRestartedProduction(t *testing.T) {
	knownbug.ExpectFailure(t, 851, "formed the new cluster")
	production, redirectDrill := startProductionAndDrill(t)
	production.Kill()
	production.StartMembers(production.Members...)
	redirectDrill()
	select {
	case <-production.Members[0].Exited():
	case <-time.After(20 * time.Second):
	}
	requireServing(t, production, production.Members...)
}

// No member of either cluster runs at the one peer URL that they share.
func TestRestoredMembersAtNewPeerURLsStopAfterReturnToOldCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 852, "serves beside the old cluster")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, former, restored := saveSnapshot(t, cluster), cluster.Members[1:3], []*harness.Member{cluster.Members[0]}
	cluster.Kill()
	for range 2 {
		added, err := cluster.NewMember()
		harness.RequireNoError(t, err)
		restored = append(restored, added)
	}
	restoreAsCluster(t, path, restored...)
	cluster.StartMembers(restored...)
	requireRejectedStart(t, cluster, replacedText, former...)
	cluster.Kill()
	for _, member := range former {
		deleteConflictFile(t, member)
	}
	cluster.StartMembers(former...)
	startMembers(t, restored[1:]...)
	time.Sleep(3 * time.Second)
	if restored[1].IsRunning() && restored[1].WaitReady(harness.NewContext(t)) == nil {
		t.Fatalf("%s serves beside the old cluster", restored[1].Name)
	}
}

// The member has the files and arguments of one whose flag was left in its unit file, and which restarts while it reaches no peer.
func TestSecondForceActsWithoutStartWithoutFlagInBetween(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1308, "the second --force-new-cluster has no effect")
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 2})
	forced, lost := cluster.Members[0], cluster.Members[1]
	cluster.Kill()
	addForceFlag(forced)
	cluster.StartMembers(forced)
	_, err := cluster.NewClient(forced).MemberAdd(harness.NewContext(t), []string{lost.PeerURL})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, lost.Erase())
	lost.InitialClusterState = "existing"
	cluster.StartMembers(lost)
	harness.WaitUntil(t, "the added member is a voter", func() bool {
		response, err := cluster.NewClient(forced).MemberList(harness.NewContext(t))
		return err == nil && !response.Members[0].IsLearner && !response.Members[1].IsLearner
	})
	putOnAll(t, cluster, "kept")
	lost.Kill()
	harness.RequireNoError(t, forced.Terminate(harness.Timeout))
	startMembers(t, forced)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if forced.WaitReady(ctx) != nil {
		t.Error("the second --force-new-cluster has no effect")
	}
}
