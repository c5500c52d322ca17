package backup_test

import (
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

const rivalText = "was forced or restored from the same cluster"

// forceTwoMembersInTurn returns while first is down, and second has acknowledged a write.
func forceTwoMembersInTurn(t *testing.T, useNamespaces bool) (cluster *harness.Cluster, first, second *harness.Member) {
	cluster = harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: useNamespaces})
	first, second = cluster.Members[0], cluster.Members[1]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	addForceFlag(first, second)
	cluster.StartMembers(first)
	first.Kill()
	cluster.StartMembers(second)
	putKey(t, cluster.NewClient(second), "new")
	return cluster, first, second
}

func TestEarlierForcedMemberDoesNotStartBesideALaterOne(t *testing.T) {
	t.Parallel()
	cluster, first, second := forceTwoMembersInTurn(t, false)
	requireRejectedStart(t, cluster, rivalText, first)
	requireServing(t, cluster, second)

	// The operator prefers the earlier one.
	second.Kill()
	deleteConflictFile(t, first)
	cluster.StartMembers(first)
	requireRejectedStart(t, cluster, rivalText, second)
	requireServing(t, cluster, first)
}

func TestEarlierForcedMemberStopsOnceItReachesALaterOne(t *testing.T) {
	t.Parallel()
	cluster, first, second := forceTwoMembersInTurn(t, false)
	resume := pauseMembers(t, second)
	cluster.StartMembers(first)
	resume()
	select {
	case <-first.Exited():
	case <-time.After(harness.Timeout):
		t.Fatal("both forced members keep serving")
	}
	requireServing(t, cluster, second)
}
