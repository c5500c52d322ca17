package backup_test

import (
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

const rivalText = "was forced from the same cluster"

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

// This is a test of bug 2330. Production no longer lists the peer URL of the drill's first member.
func TestDrillAtALostVotersPeerURLDoesNotStopForcedMember(t *testing.T) {
	t.Parallel()
	for _, drillCount := range []int{1, 3} {
		t.Run(fmt.Sprint(drillCount), func(t *testing.T) {
			t.Parallel()
			cluster, path := startAndSave(t, 3)
			production, drill := cluster.Members[0], []*harness.Member{cluster.Members[1]}
			addForceFlag(production)
			cluster.StartMembers(production)
			production.Kill()
			for len(drill) < drillCount {
				added, err := cluster.NewMember()
				harness.RequireNoError(t, err)
				drill = append(drill, added)
			}
			restoreAsCluster(t, path, drill...)
			cluster.StartMembers(drill...)
			cluster.StartMembers(production)
			requireServing(t, cluster, production)
			requireServing(t, cluster, drill...)
		})
	}
}
