package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// Bug 2662: the flags of a forced member still list the old cluster, which lacks its writes.
func TestForcedMemberWithCorruptIdentityDoesNotJoinTheOldCluster(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	forced := cluster.Members[0]
	putOnAll(t, cluster, "kept")
	cluster.Kill()
	arguments := forced.Arguments
	addForceFlag(forced)
	cluster.StartMembers(forced)
	putKey(t, cluster.NewClient(forced), "new")
	harness.RequireNoError(t, forced.Terminate(harness.Timeout))
	forced.Arguments = arguments
	harness.RequireNoError(t, os.WriteFile(filepath.Join(forced.DataDirectory, "member", "identity"), []byte("corrupt content"), 0o600))
	cluster.StartMembers(cluster.Members[1:]...)
	requireRejectedStart(t, cluster, "which --force-new-cluster has replaced", forced)
}
