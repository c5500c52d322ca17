package backup_test

import (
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
