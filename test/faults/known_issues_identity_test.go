package faults

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// requireKeyOrRefusalAfterReinstallation starts founder alone without its host record, and requires that it has key if it serves.
func requireKeyOrRefusalAfterReinstallation(t *testing.T, cluster *harness.Cluster, founder *harness.Member, key string) {
	t.Helper()
	cluster.ReinstallMachine(founder)
	startWithoutWaiting(t, founder)
	if founder.WaitReady(harness.NewContext(t)) == nil {
		requireKey(t, cluster, key, founder)
	}
}

// Its files, flags and messages equal those of the first start of a cluster of one, which must serve.
func TestReinstalledSoleFounderDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	knownbug.ExpectFailure(t, 112, "has lost the acknowledged key")
	cluster, founder, _ := startGrownCluster(t)
	harness.RequireNoError(t, founder.Wipe())
	requireKeyOrRefusalAfterReinstallation(t, cluster, founder, "old")
}

// The founder's --initial-cluster lists only itself. Bug 645 is the same with an image that has learners.
func TestMachineImageOfSoleVoterDoesNotServeWhileItsPeersAreDown(t *testing.T) {
	knownbug.AllowFailure(t, 113, "has lost the acknowledged key")
	cluster, founder := growAfterCopyOfFounder(t)
	putKey(t, cluster, "new", cluster.Members...)
	cluster.Kill()
	cluster.RollBackData(founder)
	requireKeyOrRefusalAfterReinstallation(t, cluster, founder, "new")
}
