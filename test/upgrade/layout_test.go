package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// waitForMemberLayout waits until no file of the members' state is outside DATA_DIRECTORY/member.
func (u *upgrade) waitForMemberLayout(members ...*harness.Member) {
	u.t.Helper()
	for _, member := range members {
		harness.WaitUntil(u.t, member.Name+" has only lock and member in its data directory", func() bool {
			entries, _ := os.ReadDir(member.DataDirectory) // An error leaves too few entries.
			return slices.EqualFunc(entries, []string{"lock", "member"}, func(entry os.DirEntry, name string) bool { return entry.Name() == name })
		})
	}
}

func (u *upgrade) putValue(value string) {
	u.t.Helper()
	_, err := u.NewClient().Put(harness.NewContext(u.t), "key", value)
	harness.RequireNoError(u.t, err)
}

func (u *upgrade) requireValue(expected string) {
	u.t.Helper()
	for _, member := range u.Members {
		response, err := u.NewClient(member).Get(harness.NewContext(u.t), "key")
		harness.RequireNoError(u.t, err)
		if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected {
			u.t.Fatalf("%s has %v, expected the value %q", member.Name, response.Kvs, expected)
		}
	}
}

func (u *upgrade) saveBackup() (path string) {
	path = filepath.Join(u.t.TempDir(), "backup.db")
	runEtcdctl(u.t, u.Cluster, "snapshot save "+path)
	return path
}

// Only one member holds the version, so the others learn it from their peers.
func TestNewAndRestoredClustersAtVersion3OpenInPreviousRelease(t *testing.T) {
	t.Parallel()
	u := &upgrade{t: t, previous: harness.PreviousRelease.Build(t), current: harness.BuildSteadykv(t)}
	u.Cluster = harness.NewCluster(t, harness.Options{MemberCount: 3})
	startHeld := func() {
		for _, member := range u.Members[1:] {
			u.stopForBinary(member, u.current)
		}
		u.stopForBinary(u.Members[0], u.current, formatHoldFlag(harness.PreviousRelease))
		u.StartMembers(u.Members...)
	}
	goBack := func() {
		u.Kill()
		for _, member := range u.Members {
			u.stopForBinary(member, u.previous)
		}
		u.StartMembers(u.Members...)
	}
	startHeld()
	u.putValue("saved")
	path := u.saveBackup()
	goBack()
	u.requireValue("saved")
	u.putValue("discarded")

	for _, member := range u.Members {
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(u.current, "snapshot", "restore", path,
			"--data-dir", member.DataDirectory, "--name", member.Name, "--initial-cluster", member.InitialCluster))
	}
	startHeld()
	goBack()
	u.requireValue("saved")
	u.requireNoRepair()
}

func TestMemberThatJoinsVersion3OpensInPreviousRelease(t *testing.T) {
	t.Parallel()
	u := startPreviousRelease(t, harness.Options{MemberCount: 3})
	u.putValue("value")
	joiner := u.Members[0]
	harness.RequireNoError(t, joiner.Erase())
	u.restartWithBinary(joiner, u.current)
	joiner.Kill()
	u.restartWithBinary(joiner, u.previous)
	u.requireValue("value")
	u.requireNoRepair()
}

// A script that expects the state in member finds none there, and must not end with the old data served as if it had succeeded.
func TestRestoreScriptsFailOnDirectoryOfVersion3(t *testing.T) {
	t.Parallel()
	u := startPreviousRelease(t, harness.Options{})
	member := u.Members[0]
	u.putValue("saved")
	path := u.saveBackup()
	u.putValue("later")
	u.stopForBinary(member, u.current)
	output, err := exec.Command(u.current, "snapshot", "restore", path, "--data-dir", member.DataDirectory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "layout of release 0.4.0") {
		t.Fatalf("the restore ended with %v and %q, expected a refusal that names the layout", err, output)
	}

	restored, destination := filepath.Join(t.TempDir(), "restored"), filepath.Join(member.DataDirectory, "member")
	harness.RunCommand(t, exec.Command(u.current, "snapshot", "restore", path, "--data-dir", restored))
	harness.RequireNoError(t, os.Rename(filepath.Join(restored, "member"), destination))
	harness.RequireNoError(t, member.Start())
	harness.WaitUntil(t, "the member refuses two states", func() bool { return !member.IsRunning() && u.CountInLog(member, "it has two states") > 0 })

	harness.RequireNoError(t, os.RemoveAll(destination))
	u.StartMembers(member)
	u.waitForMemberLayout(member)
	u.requireValue("later")
}
