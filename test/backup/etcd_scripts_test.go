package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// These tests take the steps of scripts that were written for etcd, whose whole state is DATA_DIRECTORY/member.

// startAndSave returns a stopped cluster, and a backup that has only the first of its two keys.
func startAndSave(t *testing.T, memberCount int) (cluster *harness.Cluster, path string) {
	cluster = harness.StartCluster(t, harness.Options{MemberCount: memberCount})
	putKey(t, cluster.NewClient(), "saved")
	path = saveSnapshot(t, cluster)
	putKey(t, cluster.NewClient(), "damaged")
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Terminate(harness.Timeout))
	}
	return cluster, path
}

func requireOnlySavedKey(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	if keys := readKeys(t, cluster.NewClient(), 0); keys.Count != 1 || string(keys.Kvs[0].Key) != "saved" {
		t.Fatalf("the cluster has {%v}, expected only the saved key", keys)
	}
}

func deleteMemberDirectory(t *testing.T, member *harness.Member) {
	harness.RequireNoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "member")))
}

func TestRestoreIntoVolumeAfterDeletingMember(t *testing.T) {
	t.Parallel()
	cluster, path := startAndSave(t, 3)
	runSnapshotCommand(t, "status", path, "--write-out=table")
	for _, member := range cluster.Members {
		deleteMemberDirectory(t, member)
		harness.RequireNoError(t, os.WriteFile(filepath.Join(member.DataDirectory, "notes.txt"), nil, 0o600))
		runSnapshotCommand(t, "restore", path, "--data-dir", member.DataDirectory, "--name", member.Name,
			"--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL)
	}
	cluster.StartMembers(cluster.Members...)
	requireOnlySavedKey(t, cluster)
}

func TestMemberOfRestoreWithDefaultFlagsMovesIntoPlace(t *testing.T) {
	t.Parallel()
	source, path := startAndSave(t, 1)
	for _, cluster := range []*harness.Cluster{harness.NewCluster(t, harness.Options{}), source} {
		member, restore := cluster.Members[0], exec.Command(harness.BuildSteadykv(t), "snapshot", "restore", path)
		restore.Dir = t.TempDir()
		harness.RunCommand(t, restore)
		deleteMemberDirectory(t, member)
		harness.RequireNoError(t, os.MkdirAll(member.DataDirectory, 0o700))
		harness.RequireNoError(t, os.Rename(filepath.Join(restore.Dir, "default.etcd", "member"), filepath.Join(member.DataDirectory, "member")))
		harness.RequireNoError(t, os.Remove(filepath.Join(restore.Dir, "default.etcd")))
		cluster.StartMembers(member)
		requireOnlySavedKey(t, cluster)
	}
}

func TestDeletingMemberIsAnErasure(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	putKey(t, cluster.NewClient(), "saved")
	erased := cluster.Members[0]
	id := cluster.GetMemberID(erased)
	erased.Kill()
	deleteMemberDirectory(t, erased)
	if files := harness.ListDataFiles(erased); len(files) != 1 {
		t.Fatalf("the files %v remain, expected only the lock", files)
	}
	cluster.StartMembers(erased)
	if keys := readKeys(t, cluster.NewClient(erased), 0); keys.Count != 1 || cluster.GetMemberID(erased) != id {
		t.Fatalf("the member has {%v} and ID %x, expected the saved key and ID %x", keys, cluster.GetMemberID(erased), id)
	}
}
