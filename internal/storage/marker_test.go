package storage

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/wal"
)

func TestRebootedDiskStaysUnverifiedUntilAHardStateSaysSo(t *testing.T) {
	f := newRunningFixture(t)
	f.expectStatus(raft.DiskVerified)
	f.marker = memoryMarker{}
	for range 3 {
		f.expectStatus(raft.DiskUnverified)
		f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	}
	f.commitOperations()
	f.expectStatus(raft.DiskVerified)
}

func TestRolledBackDiskIsStale(t *testing.T) {
	f := newRunningFixture(t)
	older := f.memory.Clone()
	f.writeHistory(50, 5)
	newer := f.memory

	f.replaceDisk(older)
	f.expectStatus(raft.DiskStale)
	f.requireNoError(f.storage.flushLog())
	f.expectStatus(raft.DiskStale)
	f.storage.Append(&raft.HardState{Term: 9}, nil, 0)
	f.requireNoError(f.storage.flushLog())

	// This copy has a longer log than the marker names, but lacks term 9.
	f.replaceDisk(newer)
	f.expectStatus(raft.DiskStale)
}

func TestDiskThatRanOnAnotherHostIsUnverified(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(20, 5)
	firstHostMarker := f.marker
	f.marker = memoryMarker{}
	f.expectStatus(raft.DiskUnverified)
	f.commitOperations()
	f.marker = firstHostMarker
	f.expectStatus(raft.DiskUnverified)
}

func TestCopyFromEarlierRunIsStaleIfItsCommitIndexIsLower(t *testing.T) {
	f := newRunningFixture(t)
	older := f.memory.Clone()
	f.expectStatus(raft.DiskVerified)
	f.commitOperations(f.newPut("key", 10))
	// A run that appends nothing must keep the marker's commit index.
	f.expectStatus(raft.DiskVerified)
	f.requireNoError(f.storage.flushLog())
	f.replaceDisk(older)
	f.expectStatus(raft.DiskStale)
}

func TestStopTokenRevokesMarker(t *testing.T) {
	f := newRunningFixture(t)
	older := f.memory.Clone()
	f.commitOperations(f.newPut("key", 10))
	beforeToken := f.memory.Clone()
	f.storage.Append(&raft.HardState{Term: f.term, StopToken: raft.Token{Peer: 2, Value: 7}}, nil, 0)
	beforeSync := f.marker
	f.memory.SetHook(func(vfs.Operation, string) error { return vfs.ErrNoSpace })
	if _, err := f.storage.WriteBatch(); vfs.IsNoSpace(err) {
		beforeSync = f.marker // No byte of the token has reached the disk.
	}
	f.memory.SetHook(nil)
	f.requireNoError(f.storage.flushLog())
	f.expectStatus(raft.DiskUnverified)
	if f.restored.HardState.StopToken.Value != 7 {
		t.Fatalf("recovered %+v, expected token 7", f.restored.HardState)
	}
	f.replaceDisk(beforeToken)
	f.marker = beforeSync
	f.expectStatus(raft.DiskUnverified)
	f.replaceDisk(older)
	f.expectStatus(raft.DiskStale)
}

func TestStopTokenInTheFirstWriteOfARunRevokesMarker(t *testing.T) {
	f := newRunningFixture(t)
	older := f.memory.Clone()
	f.commitOperations(f.newPut("key", 10))
	f.expectStatus(raft.DiskVerified)
	f.storage.Append(&raft.HardState{Term: f.term, StopToken: raft.Token{Peer: 2, Value: 7}}, nil, 0)
	_, err := f.storage.WriteBatch()
	f.requireNoError(err)
	revoked := f.marker
	f.expectStatus(raft.DiskUnverified)
	if f.restored.HardState.StopToken.Value != 7 {
		t.Fatalf("recovered %+v, expected token 7", f.restored.HardState)
	}
	f.replaceDisk(older)
	f.marker = revoked
	f.expectStatus(raft.DiskStale)
}

func TestLackOfDescriptorsDoesNotDiscardMarker(t *testing.T) {
	f := newRunningFixture(t)
	config := f.storage.config
	f.storage.CloseWithoutFlush()
	config.OpenMarker = func([]byte) (Marker, error) { return nil, syscall.EMFILE }
	if _, err := Open(config); !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("Open returned %v, expected EMFILE", err)
	}
	f.expectStatus(raft.DiskVerified)
}

// A member can be upgraded from release 0.2.0, and rolled back, without a reboot.
func TestFileMarkerKeepsLayoutOfFirstRelease(t *testing.T) {
	path := filepath.Join(t.TempDir(), "member")
	marker, err := mapMarker(path, "boot")
	if err != nil {
		t.Fatal(err)
	}
	defer marker.Close()
	marker.Store(MarkerValue{End: wal.End{RunID: 5, Address: 512}, Term: 3, CommitIndex: 7})
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	order := binary.NativeEndian
	slot := content[16+16*order.Uint64(content[8:]):]
	if runID, address := order.Uint64(slot), order.Uint64(slot[8:]); runID != 5 || address != 512 {
		t.Fatalf("release 0.2.0 reads run ID %d and address %d, expected 5 and 512", runID, address)
	}
	order.PutUint64(slot, 6)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	reopened, err := mapMarker(path, "boot")
	if err != nil {
		t.Fatal(err)
	}
	defer reopened.Close()
	if loaded, expected := reopened.Load(), (MarkerValue{End: wal.End{RunID: 6, Address: 512}, Term: math.MaxUint64}); loaded != expected {
		t.Fatalf("loaded %+v, expected %+v", loaded, expected)
	}
}

func TestCrashBetweenSyncAndMarkerUpdateIsVerified(t *testing.T) {
	f := newRunningFixture(t)
	before := f.marker
	for range 3 {
		f.commitOperations(f.newPut("key", 10))
		f.marker = before
		f.expectStatus(raft.DiskVerified)
	}
}

func TestEmptyDiskIsStale(t *testing.T) {
	f := newFixture(t, 1)
	f.expectStatus(raft.DiskStale)
	f.requireNoError(f.storage.WriteIdentity([]byte(testIdentity)))
	f.requireNoError(f.storage.flushLog())
	f.expectStatus(raft.DiskStale)
}

func TestFileMarkerIsKeyedByBoot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "markers", "member")
	var stored MarkerValue
	for index, bootID := range []string{"first", "first", "first", "second"} {
		marker, err := mapMarker(path, bootID)
		if err != nil {
			t.Fatal(err)
		}
		if bootID == "second" {
			stored = MarkerValue{}
		}
		if loaded := marker.Load(); loaded != stored {
			t.Fatalf("open %d loaded %+v, expected %+v", index, loaded, stored)
		}
		stored = MarkerValue{End: wal.End{RunID: uint64(index + 1), Address: 512}, Term: 3, CommitIndex: 7}
		marker.Store(stored)
		if err := marker.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestMarkerThatAnotherUserControlsIsRejected(t *testing.T) {
	const otherUser = 12345
	for name, test := range map[string]struct {
		change     func(path string) error
		isAccepted bool
	}{
		"writable directory":        {func(path string) error { return os.Chmod(filepath.Dir(path), 0o777) }, false},
		"sticky directory":          {func(path string) error { return os.Chmod(filepath.Dir(path), 0o777|os.ModeSticky) }, true},
		"writable file":             {func(path string) error { return os.Chmod(path, 0o666) }, false},
		"directory of another user": {func(path string) error { return os.Chown(filepath.Dir(path), otherUser, -1) }, false},
		"file of another user":      {func(path string) error { return os.Chown(path, otherUser, -1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "member")
			if err := os.WriteFile(path, nil, 0o600); err != nil {
				t.Fatal(err)
			}
			if err := test.change(path); err != nil {
				t.Skipf("only root can change an owner: %v", err)
			}
			marker, err := mapMarker(path, "boot")
			if err == nil {
				defer marker.Close()
			}
			if (err == nil) != test.isAccepted {
				t.Errorf("error is %v, expected acceptance to be %v", err, test.isAccepted)
			}
		})
	}
}
