package backup_test

import (
	"os"
	"path/filepath"
	"testing"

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
	requireRejectedStart(t, cluster, "does not report this member's --force-new-cluster", forced)
}
