package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

// Bugs 2662 and 2710: the flags of a forced member still list the old cluster, which lacks its writes.
func TestForcedMemberWithCorruptIdentityDoesNotJoinTheOldCluster(t *testing.T) {
	t.Parallel()
	t.Run("forced once", func(t *testing.T) { requireNoJoinOfTheOldCluster(t, 1) })
	t.Run("forced twice", func(t *testing.T) { requireNoJoinOfTheOldCluster(t, 2) })
}

func requireNoJoinOfTheOldCluster(t *testing.T, forceCount int) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	forced := cluster.Members[0]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	arguments := forced.Arguments
	writeAndStop := func() {
		cluster.StartMembers(forced)
		putKey(t, cluster.NewClient(forced), "new")
		harness.RequireNoError(t, forced.Terminate(harness.Timeout))
	}
	for range forceCount {
		addForceFlag(forced)
		writeAndStop()
		forced.Arguments = arguments
		writeAndStop()
	}
	harness.RequireNoError(t, os.WriteFile(filepath.Join(forced.DataDirectory, "member", "identity"), []byte("corrupt content"), 0o600))
	cluster.StartMembers(cluster.Members[1:]...)
	requireRejectedStart(t, cluster, "is older than this member's", forced)
}

// Bugs 2740 and 2760: a member can join the new cluster with flags that also list the old members.
func TestAddedMemberWithCorruptIdentityDoesNotJoinTheOldCluster(t *testing.T) {
	t.Parallel()
	t.Run("forced", func(t *testing.T) { requireNoJoinOfAnAddedMember(t, false) })
	t.Run("restored", func(t *testing.T) { requireNoJoinOfAnAddedMember(t, true) })
}

func requireNoJoinOfAnAddedMember(t *testing.T, isRestored bool) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, Arguments: []string{"--initial-disk-copies=0"}})
	forced, added, oldMembers := cluster.Members[0], cluster.Members[1], cluster.Members[2:]
	putOnAll(t, cluster, "kept")
	path, initialCluster := saveSnapshot(t, cluster), added.InitialCluster
	cluster.Kill()
	if isRestored {
		restoreAsCluster(t, path, forced)
	} else {
		addForceFlag(forced)
	}
	cluster.StartMembers(forced)
	putKey(t, cluster.NewClient(addVoters(t, cluster, forced, added)...), "new")
	cluster.Kill()
	added.InitialCluster = initialCluster
	harness.RequireNoError(t, os.WriteFile(filepath.Join(added.DataDirectory, "member", "identity"), []byte("corrupt content"), 0o600))
	cluster.StartMembers(oldMembers...)
	requireRejectedStart(t, cluster, "is older than this member's", added)
}

// Members that joined under the latest release do not report the forced member's predecessor.
func TestRepairOfForcedClusterBesideMembersOfTheLatestRelease(t *testing.T) {
	t.Parallel()
	growCluster := func(t *testing.T) (*harness.Cluster, []*harness.Member) {
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-cluster-version=4"}})
		forced, arguments := cluster.Members[0], cluster.Members[0].Arguments
		putOnAll(t, cluster, "kept")
		cluster.Kill()
		addForceFlag(forced)
		cluster.StartMembers(forced)
		forced.Arguments = arguments
		added := []*harness.Member{createMember(t, cluster), createMember(t, cluster), createMember(t, cluster)}
		added[0].Binary, added[1].Binary = harness.LatestRelease.Build(t), harness.LatestRelease.Build(t)
		return cluster, addVoters(t, cluster, forced, added...)
	}
	requireRepair := func(t *testing.T, cluster *harness.Cluster, damaged *harness.Member, peers []*harness.Member) {
		harness.RequireNoError(t, damaged.Terminate(harness.Timeout))
		harness.RequireNoError(t, os.WriteFile(filepath.Join(damaged.DataDirectory, "member", "identity"), []byte("corrupt content"), 0o600))
		damaged.InitialCluster = localcluster.FormatInitialCluster(append(slices.Clone(peers), damaged))
		startMembers(t, damaged)
		harness.WaitUntil(t, "the member has joined or refused", func() bool {
			if cluster.CountInLog(damaged, "is older than this member's") > 0 {
				t.Fatal("the member refused its own cluster")
			}
			return cluster.CountInLog(damaged, "the quarantined data stays") > 0
		})
	}
	// Bug 2713.
	t.Run("added member", func(t *testing.T) {
		t.Parallel()
		cluster, grown := growCluster(t)
		requireRepair(t, cluster, grown[3], grown[1:3])
	})
	// Bug 2721.
	t.Run("forced member", func(t *testing.T) {
		t.Parallel()
		cluster, grown := growCluster(t)
		requireRepair(t, cluster, grown[0], grown[1:3])
	})
}
