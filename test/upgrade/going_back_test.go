package upgrade_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

// The leader stores the rise and crashes before a majority has it. The other members then overwrite it.
func TestOverwrittenRiseLetsEveryMemberGoBack(t *testing.T) {
	runWithRollingReleases(t, checkOverwrittenRise)
}

func checkOverwrittenRise(t *testing.T, release harness.Release) {
	holdsVersion := formatHoldFlag(release)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 5, ConfigureMember: func(member *harness.Member) {
		if member.Index == 0 {
			member.Arguments = append(member.Arguments, holdsVersion)
		}
	}})
	u := &upgrade{Cluster: cluster, t: t, previous: release.Build(t), current: harness.BuildSteadykv(t)}
	load := workload.Start(t, u.Cluster, workload.Options{})
	load.WaitForWrites(progressWrites)
	// An unresponsive member delays the rise until the disks of a majority hang.
	unresponsive := u.ListOthers(u.Members[0], u.WaitForLeader())[0]
	harness.RequireNoError(t, unresponsive.Pause())
	u.waitForStatusOutput(unresponsive.Name + " does not answer")
	u.restartWithBinary(u.Members[0], u.current)
	load.WaitForWrites(progressWrites)
	leader := u.WaitForLeader(u.ListOthers(unresponsive)...)
	majority := u.ListOthers(leader, unresponsive)
	for _, member := range majority {
		u.WaitForStatus(member, "is promoted", func(status harness.Status) bool { return status.DiskStatus == "verified" })
		u.SetFault(member, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	}
	harness.RequireNoError(t, unresponsive.Resume())
	harness.WaitUntil(t, "the leader proposes the rise", func() bool { return u.CountInLog(leader, "raising the cluster version") > 0 })
	u.WaitForStatus(leader, "has stored the rise", func(status harness.Status) bool { return status.UnsyncedBytes == 0 })
	u.Kill()

	leader.Binary = u.previous
	harness.RequireNoError(t, leader.Start())
	harness.WaitUntil(t, "the previous release refuses the stored rise", func() bool {
		return !leader.IsRunning() && u.CountInLog(leader, fmt.Sprintf("format version %d is not supported", version.MaxCluster)) > 0
	})
	for _, member := range u.Members {
		u.stopForBinary(member, u.current, holdsVersion)
	}
	u.StartMembers(majority...)
	u.StartMembers(leader, unresponsive)
	for _, member := range u.Members {
		u.restartWithBinary(member, u.previous)
	}
	load.WaitForWrites(progressWrites)
	load.Finish()
	u.requireNoRepair()
}

// The steps are those of "Going back" in docs/upgrade.md.
func TestRollbackFromBackupEndsWatchesAsCompacted(t *testing.T) {
	runWithRollingReleases(t, checkRollbackFromBackup)
}

func checkRollbackFromBackup(t *testing.T, release harness.Release) {
	u := startRelease(t, release, harness.Options{})
	member, client, path := u.Members[0], u.NewClient(), filepath.Join(t.TempDir(), "backup.db")
	// Each put has a new connection, because one to a stopped process can fail it.
	putValue := func(value string) (revision int64) {
		response, err := u.NewClient().Put(harness.NewContext(t), "key", value)
		harness.RequireNoError(t, err)
		return response.Header.Revision
	}
	savedRevision := putValue("saved")
	harness.RunCommand(t, u.NewEtcdctl("snapshot", "save", path))
	u.restartWithBinary(member, u.current)
	u.waitForRise(member)
	lastRevision := putValue("discarded")
	watch := client.Watch(harness.NewContext(t), "key", clientv3.WithRev(savedRevision+1))
	if response := <-watch; len(response.Events) != 1 {
		t.Fatalf("the watch received %+v, expected the event of revision %d", response, lastRevision)
	}

	u.Kill()
	member.Binary = u.previous
	harness.RequireNoError(t, member.Erase())
	harness.RunCommand(t, exec.Command(u.previous, "snapshot", "restore", path, "--data-dir", member.DataDirectory,
		"--bump-revision", fmt.Sprint(lastRevision+1e12), "--mark-compacted"))
	u.StartMembers(member)
	if revision := putValue("new"); revision <= lastRevision {
		t.Fatalf("the first write has revision %d, expected more than %d", revision, lastRevision)
	}
	if response := <-watch; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("the watch received %+v, expected the compacted error", response)
	}
}
