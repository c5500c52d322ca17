package upgrade_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// The steps are those of "Going back" in docs/upgrade.md.
func TestRollbackFromBackupEndsWatchesAsCompacted(t *testing.T) {
	u := startPreviousRelease(t, harness.Options{})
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
	harness.RequireNoError(t, member.Wipe())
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
