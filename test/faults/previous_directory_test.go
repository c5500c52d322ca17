package faults

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// The kubeadm manifest of release 0.3.0 has another data directory than the present one.
func TestMemberDoesNotStartBesideItsPreviousDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	member := cluster.Members[0]
	putKey(t, cluster, "old", member)
	member.Kill()
	previous, current := member.DataDirectory, t.TempDir()
	member.DataDirectory, member.Arguments = current, append(member.Arguments, "--previous-data-dir="+previous)
	requireRejectedStart(t, cluster, member, "mv -T")

	// The advice to import etcd's old directory would lose all writes since the migration.
	harness.RequireNoError(t, os.Mkdir(filepath.Join(current, "member"), 0o700))
	requireRejectedStart(t, cluster, member, "mv -T")
	harness.RequireNoError(t, os.Remove(filepath.Join(current, "member")))

	nested := filepath.Join(current, filepath.Base(previous))
	harness.RequireNoError(t, os.Rename(previous, nested))
	requireRejectedStart(t, cluster, member, "belongs directly in --data-dir")
	harness.RequireNoError(t, os.Rename(nested, previous))

	harness.RequireNoError(t, os.Remove(current))
	harness.RequireNoError(t, os.Rename(previous, current))
	// The kubelet creates the first, and an operator may leave the second.
	for _, createPrevious := range []func() error{
		func() error { return os.Mkdir(previous, 0o700) },
		func() error { return os.Symlink(current, previous) },
	} {
		harness.RequireNoError(t, createPrevious())
		cluster.StartMembers(member)
		requireKey(t, cluster, "old", member)
		member.Kill()
		harness.RequireNoError(t, os.Remove(previous))
	}
}
