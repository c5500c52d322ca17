package clients

import (
	"testing"
	"time"

	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The Makefile selects this test by its prefix, and it is not parallel, so that its busy loops delay no other test.
func TestDrainOfDelayedMemberStartsOnSaturatedProcessor(t *testing.T) {
	knownbug.AllowFailure(t, 508, "the member drains")
	checkDelayedMemberDrains(t, func(cluster *harness.Cluster) { cluster.SaturateProcessor(64, cluster.Members...) })
}

func TestDrainOfDelayedMemberStarts(t *testing.T) {
	checkDelayedMemberDrains(t, func(*harness.Cluster) {})
}

func checkDelayedMemberDrains(t *testing.T, beforeFault func(*harness.Cluster)) {
	harness.RunInPrivateNetwork(t, func() {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})
		faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
		// A member without clients cannot measure their delay, and only redirects.
		startClients(t, benchclients.Config{Kinds: []benchclients.Kind{benchclients.SingleEndpoint, benchclients.JSON}}, []*harness.Member{faultTarget})
		beforeFault(cluster)
		time.Sleep(connectionCountsDelay)
		cluster.SetFault(faultTarget, newDelayFault())
		waitForDrain(t, cluster, faultTarget, func() {})
	})
}
