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

// Production has the files and messages of a cluster that returns after a real restore.
func TestDrillThatAppearsInOutageDoesNotStopProduction(t *testing.T) {
	knownbug.ExpectFailure(t, 1893, "a member of production has exited")
	production, drill := startClusterWithLaterURL(t, 1)
	production.Kill()
	drill.StartMembers(drill.Members...)
	startMembers(t, production.Members...)
	if !acceptsWrite(t, production, production.Members[0]) {
		t.Fatal("a member of production has exited")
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
