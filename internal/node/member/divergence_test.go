package member

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
)

// A key is deleted on one member without a log entry, as a bug in the applier would do.
func TestMemberWithOutvotedHashStopsUntilItsDataIsReplaced(t *testing.T) {
	members := startMembers(t, vfs.OS{}, vfs.OS{}, vfs.OS{})
	key := []byte("key")
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		if err := wait.Until(t.Context(), testTimeout, description, condition); err != nil {
			t.Fatal(err)
		}
	}
	hasKey := func(m *Member) bool {
		if m.WaitLinearizable(t.Context()) != nil {
			return false
		}
		response, err := m.Machine().Store().Range(&pb.RangeRequest{Key: key})
		return err == nil && response.Count == 1
	}
	putKey := func(key []byte) bool {
		_, err := members[0].Propose(t.Context(), state.NewPutCommand(&pb.PutRequest{Key: key}))
		return err == nil
	}
	diverged := members[2]
	waitUntil("the key is written", func() bool { return putKey(key) })
	waitUntil("the member has the key", func() bool { return hasKey(diverged) })
	if _, err := diverged.Machine().Store().ApplyTxn(mvcc.AppendDeleteRange(nil, &pb.DeleteRangeRequest{Key: key}), 0, mvcc.ApplyOptions{}); err != nil {
		t.Fatal(err)
	}
	// The leader checks hashes only while there are writes.
	waitUntil("the member stops", func() bool { return putKey([]byte("other")) && diverged.Err() != nil })
	restart := func(m *Member, directory string) *Member {
		if err := m.Err(); !errors.Is(err, storage.ErrBrokenInvariant) || IsRecoverable(err) || !strings.Contains(err.Error(), "move the contents") {
			t.Fatalf("error = %v, expected %v and the operator's step", err, storage.ErrBrokenInvariant)
		}
		m.Stop()
		config := m.config
		config.Registerer, config.DataDirectory = prometheus.NewRegistry(), directory
		return startMember(t, config)
	}
	directory := diverged.config.DataDirectory
	rejected := restart(diverged, directory)
	waitUntil("the member refuses its directory", func() bool { return rejected.Err() != nil })
	if paths, _ := filepath.Glob(filepath.Join(directory, "member", "quarantine*")); len(paths) > 0 || rejected.Machine() != nil {
		t.Errorf("the diverged directory was opened, or has the quarantines %q", paths)
	}
	repaired := restart(rejected, t.TempDir())
	waitUntil("the restarted member has the key", func() bool { return hasKey(repaired) })
	if err := errors.Join(members[0].Err(), members[1].Err()); err != nil {
		t.Errorf("a member of the majority stopped: %v", err)
	}
}
