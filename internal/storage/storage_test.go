package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

func TestOpenRejectsMismatchedDirectories(t *testing.T) {
	f := newRunningFixture(t)
	if _, err := Open(f.config); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("a locked directory gave %v", err)
	}
	f.requireNoError(vfs.ReplaceFile(f.memory, filepath.Join(testStateDirectory, formatName), encodeSmallFile(maxFormatVersion+1, nil)))
	if err := f.open(); !errors.Is(err, version.ErrUnsupported) {
		t.Fatalf("a newer format gave %v", err)
	}
	f.replaceDisk(vfs.NewMemory())
	f.requireNoError(f.memory.MakeDirectory(filepath.Join(testDirectory, "member", "wal")))
	if err := f.open(); !errors.Is(err, ErrEtcdDirectory) {
		t.Fatalf("an etcd directory gave %v", err)
	}
}

func TestMissingFileIsCorruption(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(60, 3)
	f.commitOperations(f.newCompaction())
	f.maintainUntilIdle()
	intact := f.memory
	for _, name := range []string{formatName, checkpointName} {
		f.replaceDisk(intact.Clone())
		f.requireNoError(f.memory.Remove(filepath.Join(testStateDirectory, name)))
		f.expectStatus(raft.DiskStale)
		if f.storage.GetQuarantineReason() == "" {
			t.Fatalf("the loss of %q was not reported", name)
		}
	}
}

func TestDiskUseIsFlatAndShrinksWhenQuiet(t *testing.T) {
	f := newRunningFixture(t)
	var peaks []int64
	for range 8 {
		compaction := f.newCompaction()
		f.writeHistory(150, 40)
		peaks = append(peaks, f.memory.Stats().UsedBytes)
		f.commitOperations(compaction)
	}
	if peaks[7] > peaks[2]*5/4 {
		t.Fatalf("disk use grows: %v", peaks)
	}
	f.commitOperations(f.newCompaction())
	f.waitUntilQuiet()
	stats := f.storage.Stats()
	if stats.TotalBytes != f.memory.Stats().UsedBytes-int64(len(encodeSmallFile(0, []byte(testIdentity)))+len(encodeSmallFile(0, make([]byte, 4)))+len(encodeSmallFile(0, make([]byte, 8)))) {
		t.Fatalf("%+v does not match %+v", stats, f.memory.Stats())
	}
	if stats.TotalBytes > 2*stats.InUseBytes+2*testSegmentBytes || stats.RelocatedBytes == 0 {
		t.Fatalf("after the last compaction: %+v", stats)
	}
	f.expectStatus(raft.DiskVerified)
}

func TestRestartsDoNotAccumulateFiles(t *testing.T) {
	f := newRunningFixture(t)
	for range 200 {
		f.mustOpen()
		f.maintainUntilIdle()
	}
	if count := f.storage.Stats().SegmentCount; count > 30 {
		t.Fatalf("%d segments after 200 restarts", count)
	}
}

func createDirectory(config Config, fill func(*state.Machine, mvcc.ValueWriter) error) error {
	creation, err := BeginCreation(config)
	if err != nil {
		return err
	}
	defer creation.Close()
	return creation.Finish(nil, fill)
}

func TestCreate(t *testing.T) {
	f := newFixture(t, 1)
	for index := range 30 {
		f.model.commit(modelEntry{f.newPut(fmt.Sprint("key", index), 700), 1})
	}
	fill := func(machine *state.Machine, writeValue mvcc.ValueWriter) error {
		builder, capture := machine.Store().NewBuilder(writeValue), machine.Capture()
		for index, entry := range f.model.committed {
			revision := int64(index + 2)
			version := mvcc.Version{Key: []byte(entry.key), Value: []byte(entry.value), CreateRevision: revision, ModRevision: revision, Version: 1}
			f.requireNoError(builder.Add(version))
		}
		capture.Position = raft.Position{Index: 30, Term: 1}
		machine.Install(capture)
		return builder.Finish(f.model.getRevision(), -1)
	}
	f.requireNoError(createDirectory(f.config, fill))
	if createDirectory(f.config, fill) == nil {
		t.Fatal("Create accepted a directory that is not empty")
	}
	f.memory.LosePower(nil)
	f.expectStatus(raft.DiskUnverified)
	if f.restored.Applied.Index != 30 || f.restored.HardState.Term != 1 {
		t.Fatalf("restored %+v", f.restored)
	}

	f.replaceDisk(vfs.NewMemory())
	if err := createDirectory(f.config, func(*state.Machine, mvcc.ValueWriter) error { return errCrashed }); err == nil || f.open() == nil {
		t.Fatal("an unfinished directory was accepted")
	}
}

// startLoop runs loop in a goroutine until stop is called.
func startLoop(t testing.TB, loop func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := loop(ctx); err != nil {
			t.Error(err)
		}
	})
	return func() { cancel(); group.Wait() }
}

func startWriter(t testing.TB, storage *Storage) (stop func()) {
	return startLoop(t, func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-storage.Pending():
				if err := storage.flushLog(); err != nil {
					return err
				}
			}
		}
	})
}

// startWorkers runs the writer and maintenance, as a member does.
func startWorkers(t testing.TB, storage *Storage) (stop func()) {
	stopWriter, stopMaintenance := startWriter(t, storage), startLoop(t, storage.RunMaintenance)
	return func() { stopMaintenance(); stopWriter() }
}

func (f *fixture) applyRandomPuts(count int) {
	for index := range count {
		next := f.newPut(fmt.Sprint("key", f.random.IntN(1+f.random.IntN(30))), 700)
		if index%50 == 49 {
			next = f.newCompaction()
		}
		f.applyEntry(f.appendOperations(next)[0])
	}
}

func TestConcurrentWorkersOnTheRealFileSystem(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.config.FS, f.config.Directory, f.config.Now = nil, t.TempDir(), nil
	f.config.SegmentBytes, f.config.MinReplayBytes, f.config.StepBytes = 128<<10, 128<<10, 16<<10
	f.mustOpen()
	f.requireNoError(f.storage.WriteIdentity([]byte(testIdentity)))
	for range 2 {
		stop := startWorkers(t, f.storage)
		for deadline := time.Now().Add(time.Minute); f.storage.Stats().CheckpointCount < 3 && time.Now().Before(deadline); {
			f.applyRandomPuts(60)
			f.requireNoError(f.model.checkMachine(t, f.storage.Machine()))
			last := f.appendOperations(f.newPut("last", 1))[0]
			f.applyEntry(last)
			f.requireNoError(f.storage.log.WaitSynced(t.Context(), last.Address))
		}
		stop()
		f.requireNoError(f.storage.Close())
		f.expectStatus(raft.DiskVerified)
		if f.restored.Applied.Index != uint64(len(f.model.committed)) {
			t.Fatalf("applied index %d after a clean restart, expected %d", f.restored.Applied.Index, len(f.model.committed))
		}
	}
}

func TestMemberServesWithAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		faulty, start := vfs.NewFaulty(f.memory), time.Now()
		f.config.FS, f.config.Now = faulty, func() time.Duration { return time.Since(start) }
		f.mustOpen()
		f.commitOperations(f.newPut("key", 10))
		faulty.Set(vfs.DiskFault{Hang: true})
		defer startWorkers(t, f.storage)()
		defer faulty.Set(vfs.DiskFault{})

		f.applyRandomPuts(1)
		time.Sleep(time.Hour)
		f.applyRandomPuts(120)
		f.requireNoError(f.model.checkMachine(t, f.storage.Machine()))
		if activity := f.storage.GetActivity(); activity.InFlightAge != time.Hour || activity.UnsyncedBytes < 100*700 || f.storage.Stats().TotalBytes == 0 {
			t.Fatalf("%+v and %+v", activity, f.storage.Stats())
		}
	})
}

func FuzzDecodeSmallFile(fuzzer *testing.F) {
	fuzzer.Add(encodeSmallFile(baseFormatVersion, []byte(testIdentity)), uint(3))
	fuzzer.Fuzz(func(t *testing.T, data []byte, offset uint) {
		if _, _, err := decodeSmallFile(data); err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, version.ErrUnsupported) {
			t.Fatal(err)
		}
		encoded := encodeSmallFile(baseFormatVersion, data)
		encoded[offset%uint(len(encoded))] ^= 0xff
		if decoded, _, err := decodeSmallFile(encoded); err != nil || !bytes.Equal(decoded, data) {
			t.Fatalf("one damaged byte gave %q, %v", decoded, err)
		}
	})
}

func FuzzLoadCheckpoint(fuzzer *testing.F) {
	path := filepath.Join(testStateDirectory, checkpointName)
	seed := newRunningFixture(fuzzer)
	seed.requireNoError(seed.storage.maintenance.writeCheckpointNow())
	valid, _ := vfs.ReadFile(seed.memory, path)
	fuzzer.Add(valid)
	fuzzer.Add(manifest{unapplied: []entryReference{{index: 1}}, segments: seed.storage.log.ListSegments()}.appendTo(nil))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeManifest(data); err == nil {
			if again, err := decodeManifest(decoded.appendTo(nil)); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Fatalf("manifest %+v became %+v, %v", decoded, again, err)
			}
		}
		f := newFixture(t, 1)
		f.replaceDisk(seed.memory.Clone())
		f.requireNoError(vfs.ReplaceFile(f.memory, path, data))
		f.model = seed.model
		f.mustOpen()
		if (f.restored.Applied.Index == 0) != (f.storage.GetQuarantineReason() != "") {
			t.Fatalf("applied index %d with quarantine reason %q", f.restored.Applied.Index, f.storage.GetQuarantineReason())
		}
	})
}

// FuzzReplay logs one arbitrary record. Open may reject it, but must release the directory.
func FuzzReplay(fuzzer *testing.F) {
	fuzzer.Add(consensusState{}.appendTo([]byte{recordStart}), []byte{})
	fuzzer.Add([]byte{recordHardState}, raft.AppendHardState(nil, raft.HardState{Term: 2}))
	fuzzer.Add(appendEntryHeader(nil, &raft.Entry{Index: 2, Term: 1}), []byte("data"))
	fuzzer.Add(appendAppliedHeader(nil, 5), []byte{})
	fuzzer.Add([]byte{recordTransfer}, []byte{1, 1})
	fuzzer.Fuzz(func(t *testing.T, header, data []byte) {
		f := newRunningFixture(t)
		f.storage.stageRecord(header, data)
		f.storage.appendStaged()
		f.requireNoError(f.storage.flushLog())
		if err := f.open(); err != nil && f.memory.Stats().OpenFileCount != 0 {
			t.Fatalf("%d files are open after the error %v", f.memory.Stats().OpenFileCount, err)
		}
	})
}

// TestFrequentCheckpointsDoNotStarveCleaning writes so fast that the next
// checkpoint is due when one ends. Long-lived values keep every segment live.
func TestFrequentCheckpointsDoNotStarveCleaning(t *testing.T) {
	f := newRunningFixture(t)
	for round := range 40 {
		for index := range 5 {
			f.commitOperations(f.newPut(fmt.Sprint("key", round, index), 10), f.newPut("hot", testSegmentBytes*3/4))
		}
		f.commitOperations(f.newCompaction())
		// The round ends when the next checkpoint has begun.
		for previous := f.storage.maintenance.checkpoint; f.storage.maintenance.checkpoint == nil || f.storage.maintenance.checkpoint == previous; {
			_, err := f.storage.Maintain()
			f.requireNoError(err)
			f.now += time.Millisecond
		}
		f.now += time.Second
	}
	if stats := f.storage.Stats(); stats.RelocatedBytes == 0 || stats.TotalBytes > stats.WrittenBytes/4 {
		t.Fatalf("%+v, expected at most a quarter of the written bytes to remain", stats)
	}
}
