package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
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
	waitForConflict(t, first)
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
				drill = append(drill, createMember(t, cluster))
			}
			restoreAsCluster(t, path, drill...)
			cluster.StartMembers(drill...)
			cluster.StartMembers(production)
			waitForConflict(t, drill...)
			requireServing(t, cluster, production)
		})
	}
}

// The restored members have the peer URLs of the voters that the forced member has removed.
func TestForcedMemberDoesNotServeBesideALaterRestore(t *testing.T) {
	t.Parallel()
	cluster, path := startAndSave(t, 3)
	forced, restored := cluster.Members[0], cluster.Members[1:]
	addForceFlag(forced)
	cluster.StartMembers(forced)
	forced.Kill()
	restoreAsCluster(t, path, restored...)
	cluster.StartMembers(restored...)
	putKey(t, cluster.NewClient(restored...), "new")
	requireRejectedStart(t, cluster, "was restored from the same cluster", forced)
	requireServing(t, cluster, restored...)
}

// This is a test of bug 2602. The forced member finds nobody at the peer URLs of its source, and so becomes established.
func TestAbandonedForcedMemberDoesNotStopARestoreAtOtherPeerURLs(t *testing.T) {
	t.Parallel()
	cluster, path := startAndSave(t, 3)
	forced, restored := cluster.Members[0], cluster.Members[1]
	addForceFlag(forced)
	cluster.StartMembers(forced)
	forced.Kill()
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	production := replaceSingleVoter(t, cluster, restored)
	putKey(t, cluster.NewClient(production), "new")
	harness.RequireNoError(t, forced.Start())
	waitForConflict(t, forced)
	requireServing(t, cluster, production)
}

// The later cluster has grown to three voters, one at a peer URL of the source, and its forced member is down.
func TestForcedMemberDoesNotServeBesideAddedMembersOfARival(t *testing.T) {
	t.Parallel()
	cluster, first, second := forceTwoMembersInTurn(t, false)
	grown := addVoters(t, cluster, second, cluster.Members[2], createMember(t, cluster))
	cluster.MoveLeader(grown[2])
	second.Kill()
	requireRejectedStart(t, cluster, rivalText, first)
	requireServing(t, cluster, grown[1:]...)
}

// This is a test of bug 2440.
func TestMemberAddedAfterARestoreDoesNotServeBesideTheOldCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, returning := saveSnapshot(t, cluster), cluster.Members[2], cluster.Members[:2]
	cluster.Kill()
	restoreAsCluster(t, path, restored)
	cluster.StartMembers(restored)
	added := replaceSingleVoter(t, cluster, restored)
	cluster.StartMembers(returning...)
	waitForConflict(t, added)
	requireServing(t, cluster, returning...)
}

// replaceSingleVoter returns a member at a new peer URL once it is the only one in the cluster of single.
func replaceSingleVoter(t *testing.T, cluster *harness.Cluster, single *harness.Member) *harness.Member {
	added := addVoters(t, cluster, single, createMember(t, cluster))[1]
	singleID, client := cluster.GetMemberID(single), cluster.NewClient(added)
	harness.WaitUntil(t, "the first member is removed", func() bool {
		_, _ = client.MemberRemove(harness.NewContext(t), singleID) // The list shows the result.
		response, err := client.MemberList(harness.NewContext(t))
		return err == nil && len(response.Members) == 1
	})
	single.Kill()
	return added
}

func createMember(t *testing.T, cluster *harness.Cluster) *harness.Member {
	member, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	return member
}

// addVoters returns the members of the cluster of single once each of added votes in it.
func addVoters(t *testing.T, cluster *harness.Cluster, single *harness.Member, added ...*harness.Member) []*harness.Member {
	grown := []*harness.Member{single}
	for _, member := range added {
		_, err := cluster.NewClient(single).MemberAdd(harness.NewContext(t), []string{member.PeerURL})
		harness.RequireNoError(t, errors.Join(err, member.Erase()))
		grown = append(grown, member)
		member.InitialCluster, member.InitialClusterState = localcluster.FormatInitialCluster(grown), "existing"
		cluster.StartMembers(member)
		cluster.WaitForStatus(member, "votes", func(status harness.Status) bool { return !status.IsLearner })
	}
	return grown
}

// waitForConflict returns once members have exited for another cluster.
func waitForConflict(t *testing.T, members ...*harness.Member) {
	t.Helper()
	for _, member := range members {
		select {
		case <-member.Exited():
		case <-time.After(harness.Timeout + 20*time.Second):
			t.Fatalf("%s keeps running beside the other cluster", member.Name)
		}
		if tail := member.ReadLogTail(2048); !strings.Contains(tail, "is kept, but must not serve") {
			t.Fatalf("%s has exited without a conflict: %s", member.Name, tail)
		}
	}
}

// This is a test of bug 1501.
func TestOneOfTwoGrownForcedClustersStops(t *testing.T) {
	t.Parallel()
	cluster, first, second := forceTwoMembersInTurn(t, false)
	later := addVoters(t, cluster, second, createMember(t, cluster))
	resume := pauseMembers(t, later...)
	cluster.StartMembers(first)
	earlier := addVoters(t, cluster, first, createMember(t, cluster))
	for _, member := range earlier {
		member.Kill()
	}
	resume()
	putKey(t, cluster.NewClient(later...), "resumed")
	requireRejectedStart(t, cluster, rivalText, earlier...)
	requireServing(t, cluster, later...)
}

func TestEarlierRestoreDoesNotStartBesideALaterOneAtAnotherVotersURL(t *testing.T) {
	t.Parallel()
	cluster, path := startAndSave(t, 3)
	first, second := cluster.Members[0], cluster.Members[1]
	restoreAsCluster(t, path, first)
	cluster.StartMembers(first)
	first.Kill()
	restoreAsCluster(t, path, second)
	cluster.StartMembers(second)
	putKey(t, cluster.NewClient(second), "new")
	requireRejectedStart(t, cluster, "was restored from the same cluster", first)
	requireServing(t, cluster, second)
}

// This is a test of bug 681. The restored member listens at another port than its peer URL has, so only its own queries pass.
func TestRestoredMemberStopsIfTheOldClusterCannotReachIt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	path, restored, returning := saveSnapshot(t, cluster), cluster.Members[2], cluster.Members[:2]
	cluster.Kill()
	restoreAsCluster(t, path, restored)
	restored.Arguments = append(restored.Arguments, "--listen-peer-urls="+createMember(t, cluster).PeerURL)
	cluster.StartMembers(restored)
	cluster.StartMembers(returning...)
	waitForConflict(t, restored)
	requireServing(t, cluster, returning...)
}

// This is a test of bug 2500. The quarantine takes the identity, and leaves the lineage.
func TestMemberOfForcedClusterRepairsItsCorruptIdentity(t *testing.T) {
	t.Parallel()
	cluster, _, forced := forceTwoMembersInTurn(t, false)
	grown := addVoters(t, cluster, forced, cluster.Members[2], createMember(t, cluster))
	damaged := grown[2]
	harness.RequireNoError(t, damaged.Terminate(harness.Timeout))
	harness.RequireNoError(t, os.WriteFile(filepath.Join(damaged.DataDirectory, "member", "identity"), []byte("corrupt content"), 0o600))
	cluster.StartMembers(damaged)
	putKey(t, cluster.NewClient(damaged), "repaired")
}
