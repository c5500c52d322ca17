package storage

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

var repairedStatus = raft.Status{IsPromoted: true, DiskStatus: raft.DiskVerified}

// newCheckpointedFixture returns a member whose checkpoint refers to an unapplied entry.
func newCheckpointedFixture(t *testing.T) *fixture {
	f := newRunningFixture(t)
	f.writeHistory(40, 20)
	entries := f.appendOperations(f.newPut("unapplied", 100))
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	f.applyEntry(entries[0])
	f.commitOperations()
	return f
}

// readTree returns the contents of every file below path.
func (f *fixture) readTree(path string) map[string]string {
	names, err := f.memory.List(path)
	if err != nil {
		content, err := vfs.ReadFile(f.memory, path)
		f.requireNoError(err)
		return map[string]string{path: string(content)}
	}
	contents := map[string]string{}
	for _, name := range names {
		maps.Copy(contents, f.readTree(filepath.Join(path, name)))
	}
	return contents
}

func (f *fixture) corruptCheckpoint() {
	f.requireNoError(f.memory.CorruptByte(filepath.Join(testStateDirectory, checkpointName), blockHeaderBytes))
}

func TestFailedOpenOrReadInRecoveryChangesNothing(t *testing.T) {
	f := newCheckpointedFixture(t)
	expected := f.readTree(testDirectory)
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EIO} {
		for failurePoint, remainingCount := 0, -1; remainingCount < 0; failurePoint++ {
			remainingCount = failurePoint
			f.memory.SetReadHook(func(vfs.Operation, string) error {
				remainingCount--
				if remainingCount == -1 {
					return errno
				}
				return nil
			})
			err := f.open()
			f.memory.SetReadHook(nil)
			if remainingCount < 0 && (!errors.Is(err, errno) || errors.Is(err, ErrBrokenInvariant)) {
				t.Fatalf("operation %d: error = %v, expected %v", failurePoint, err, errno)
			}
			f.expectStatus(raft.DiskVerified)
			if !maps.Equal(f.readTree(testDirectory), expected) {
				t.Fatalf("operation %d: the files changed after %v", failurePoint, err)
			}
		}
	}
}

func TestEntryThatReplayCannotApplyChangesNothing(t *testing.T) {
	valid := operation{key: "key", value: "value"}.encode(2)
	for expectedErr, data := range map[error][]byte{version.ErrUnsupported: append([]byte{0xff}, valid[1:]...), ErrBrokenInvariant: valid[:3]} {
		f := newRunningFixture(t)
		f.storage.Append(nil, []*raft.Entry{{Index: 2, Term: f.term, Data: data}}, 0)
		f.storage.stageApplied(2)
		f.storage.appendStaged()
		f.requireNoError(f.storage.flushLog())
		expected := f.readTree(testDirectory)
		if err := f.open(); !errors.Is(err, expectedErr) || !maps.Equal(f.readTree(testDirectory), expected) {
			t.Errorf("error = %v, expected %v and unchanged files", err, expectedErr)
		}
	}
}

func TestCorruptedCheckpointIsRewrittenFromMemory(t *testing.T) {
	path := filepath.Join(testStateDirectory, checkpointName)
	for name, corruption := range map[string]func(*fixture){
		"changed byte": (*fixture).corruptCheckpoint,
		"missing":      func(f *fixture) { f.requireNoError(f.memory.Remove(path)) },
		"empty":        func(f *fixture) { f.requireNoError(vfs.ReplaceFile(f.memory, path, nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckpointedFixture(t)
			f.mustOpen()
			f.waitUntilQuiet()
			initialCount := f.storage.Stats().CheckpointCount
			expectNewCheckpoints := func(expected int64) {
				t.Helper()
				f.now += verificationInterval
				f.maintainUntilIdle()
				if f.storage.Stats().CheckpointCount-initialCount != expected {
					t.Fatalf("%d checkpoints were written, expected %d", f.storage.Stats().CheckpointCount-initialCount, expected)
				}
			}
			expectNewCheckpoints(0)
			corruption(f)
			expectNewCheckpoints(1)
			expectNewCheckpoints(1)
			f.expectStatus(raft.DiskVerified)
		})
	}
}

func TestEachFailureBeforeTheRepairKeepsItsOwnFiles(t *testing.T) {
	f := newCheckpointedFixture(t)
	expected := map[string]string{}
	for index := range maxQuarantineCount {
		f.corruptCheckpoint()
		f.expectStatus(raft.DiskStale)
		maps.Copy(expected, f.readTree(f.storage.ListQuarantines()[index].Path))
		f.commitOperations(f.newPut(fmt.Sprint("key", index), 10))
		f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	}
	f.corruptCheckpoint()
	if err := f.open(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error with %d quarantines = %v, expected %v", maxQuarantineCount, err, ErrCorrupt)
	}
	actual := f.readTree(testDirectory)
	for path, content := range expected {
		if actual[path] != content {
			t.Errorf("%s has changed", path)
		}
	}
}

func TestQuarantineIsKeptUntilThePromotionIsDurable(t *testing.T) {
	f := newCheckpointedFixture(t)
	f.corruptCheckpoint()
	f.expectStatus(raft.DiskStale)
	for index, status := range []raft.Status{{Leader: 1, DiskStatus: raft.DiskStale}, {IsPromoted: true, DiskStatus: raft.DiskStale}, repairedStatus} {
		f.requireNoError(f.storage.DiscardQuarantinesIfRepaired(status))
		if names, _ := f.memory.List(filepath.Join(testStateDirectory, quarantineName)); (len(names) == 0) != (index == 2) {
			t.Fatalf("the quarantine has %d files after status %+v", len(names), status)
		}
	}
}

func TestQuarantineIsKeptUntilTheBackfillIsDurable(t *testing.T) {
	c := newCatchUp(t, 1, false, 50)
	c.requireNoError(c.storage.maintenance.writeCheckpointNow())
	c.corruptCheckpoint()
	c.expectStatus(raft.DiskStale)
	expectQuarantines := func(expected int) {
		t.Helper()
		c.requireNoError(c.storage.DiscardQuarantinesIfRepaired(repairedStatus))
		if len(c.storage.ListQuarantines()) != expected {
			t.Fatalf("quarantines = %v, expected %d", c.storage.ListQuarantines(), expected)
		}
	}
	for c.resume(); c.receiveChunk() && c.receiver.GetPhase() != snapshot.PhaseNone; {
		c.requireNoError(c.storage.flushLog())
		expectQuarantines(1)
	}
	expectQuarantines(1)
	c.requireNoError(c.storage.flushLog())
	expectQuarantines(0)
}

func TestCheckpointNeverHoldsAPartOfAFailedEntry(t *testing.T) {
	f := newRunningFixture(t)
	commands := []state.Command{state.NewPutCommand(&pb.PutRequest{Key: []byte("partial")}), state.NewCompactCommand(1)[:1]}
	entry := &raft.Entry{Index: 2, Term: f.term, Data: state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: 2, Floor: 2}, commands)}
	f.storage.Append(nil, []*raft.Entry{entry}, 0)
	if _, err := f.storage.Machine().Apply(entry, 0); err == nil {
		t.Fatal("a truncated command was applied")
	}
	if err := f.storage.maintenance.writeCheckpointNow(); err == nil {
		t.Error("a checkpoint was written after an apply error")
	}
	f.expectStatus(raft.DiskVerified)
}
