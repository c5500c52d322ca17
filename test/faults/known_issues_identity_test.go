package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// requireKeyOrRejectionAfterReinstallation starts initial member alone without its host record, and requires that it has key if it serves.
func requireKeyOrRejectionAfterReinstallation(t *testing.T, cluster *harness.Cluster, initialMember *harness.Member, key string) {
	t.Helper()
	cluster.ReinstallMachine(initialMember)
	startWithoutWaiting(t, initialMember)
	if initialMember.WaitReady(harness.NewContext(t)) == nil {
		requireKey(t, cluster, key, initialMember)
	}
}

// Its files, flags and messages equal those of the first start of a cluster of one, which must serve.
func TestReinstalledSingleInitialMemberDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	knownbug.ExpectFailure(t, 112, "has lost the acknowledged key")
	cluster, initialMember, _ := startGrownCluster(t)
	harness.RequireNoError(t, initialMember.Erase())
	requireKeyOrRejectionAfterReinstallation(t, cluster, initialMember, "old")
}

// The initial member's --initial-cluster lists only itself. Bug 645 is the same with an image that has learners.
func TestMachineImageOfSingleVoterDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	knownbug.AllowFailure(t, 113, "has lost the acknowledged key")
	cluster, initialMember := growAfterCopyOfInitialMember(t)
	putKey(t, cluster, "new", cluster.Members...)
	cluster.Kill()
	cluster.RollBackData(initialMember)
	requireKeyOrRejectionAfterReinstallation(t, cluster, initialMember, "new")
}
