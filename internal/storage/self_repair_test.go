package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

func (f *fixture) failReads(unreadablePath string) {
	f.config.DeletesUnreadableFiles = true
	f.memory.SetReadHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && path == unreadablePath {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableFileIsSkippedOnlyIfTheMarkerProvesItFree(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(60, 3)
	f.commitOperations(f.newCompaction())
	f.waitUntilQuiet()
	f.mustOpen()
	last := f.newPut("last", 100)
	f.commitOperations(last)
	tailPath, _ := f.findValue(last.value)
	freePath := filepath.Join(filepath.Dir(tailPath), "00009999.segment")
	f.requireNoError(vfs.ReplaceFile(f.memory, freePath, make([]byte, testSegmentBytes)))
	marker := f.marker.Value
	for path, value := range map[string]MarkerValue{tailPath: marker, freePath: {}} {
		f.marker.Value = value
		f.failReads(path)
		if err := f.open(); !vfs.IsDeviceFailure(err) {
			t.Fatalf("Open with marker %v and unreadable %q returned %v, expected EIO", value, path, err)
		}
	}
	f.marker.Value = marker
	f.failReads(freePath)
	f.expectStatus(raft.DiskVerified)
	if f.restored.Applied.Index != uint64(len(f.model.committed)) {
		t.Fatalf("applied index = %d, expected %d", f.restored.Applied.Index, len(f.model.committed))
	}
}

func TestLastingCheckpointErrorIsReportedAndDoesNotStopTrimming(t *testing.T) {
	f := newRunningFixture(t)
	for range 60 {
		f.commitOperations(f.newPut("key", 700))
	}
	f.commitOperations(f.newCompaction())
	f.memory.SetHook(func(_ vfs.Operation, path string) error {
		if strings.Contains(path, checkpointName) {
			return syscall.EPERM
		}
		return nil
	})
	for range 1000 {
		_, _ = f.storage.Maintain()
	}
	if versionCount := f.storage.Machine().Store().Stats().Versions; versionCount > 10 || f.storage.GetMaintenanceError() == nil {
		t.Fatalf("%d versions remain with error %v, expected a trimmed history and an error", versionCount, f.storage.GetMaintenanceError())
	}
	f.memory.SetHook(nil)
	f.maintainUntilIdle()
	f.requireNoError(f.storage.GetMaintenanceError())
}

func TestCleaningProgressesWithOneCheckpointPerRun(t *testing.T) { checkDiskUseUnderRestarts(t, 1000) }

func TestDiskUseIsBoundedIfNoRunCompletesACheckpoint(t *testing.T) {
	checkDiskUseUnderRestarts(t, 2)
}

// checkDiskUseUnderRestarts ends each run at its first checkpoint, or after maxStepCount steps of maintenance.
func checkDiskUseUnderRestarts(t *testing.T, maxStepCount int) {
	f := newRunningFixture(t)
	for run := range 30 {
		for index := range 3 {
			f.commitOperations(f.newPut(fmt.Sprint("permanent", run, "/", index), 10), f.newPut("overwritten", 3000))
		}
		f.commitOperations(f.newCompaction())
		f.mustOpen()
		f.now += garbageInterval
		for step := 0; step < maxStepCount && f.storage.Stats().CheckpointCount == 0; step++ {
			_, err := f.storage.Maintain()
			f.requireNoError(err)
			f.requireNoError(f.storage.flushLog())
		}
	}
	if stats := f.storage.Stats(); stats.TotalBytes-stats.FreeBytes > 16*testSegmentBytes {
		t.Fatalf("the directory has %+v, expected at most 16 segments' bytes", stats)
	}
}

// hookedMarker calls onStore in each Store.
type hookedMarker struct {
	memoryMarker
	onStore func()
}

func (m *hookedMarker) Store(MarkerValue) { m.onStore() }

func TestAppendDoesNotWaitForTheMarker(t *testing.T) {
	f := newRunningFixture(t)
	marker := &hookedMarker{onStore: func() {}}
	f.storage.marker.replace(marker)
	marker.onStore = func() { t.Error("Append stored the marker") }
	hardState := raft.HardState{Term: 1}
	hardState.StopToken.Value = 1
	f.storage.Append(&hardState, nil, 0)
	storeCount := 0
	marker.onStore = func() {
		storeCount++
		if !f.storage.marker.mutex.TryLock() {
			t.Fatal("Store runs under the mutex that Append takes")
		}
		f.storage.marker.mutex.Unlock()
	}
	if _, err := f.storage.WriteBatch(); err != nil || storeCount != 1 {
		t.Fatalf("the write of a stop token stored the marker %d times with error %v, expected once", storeCount, err)
	}
}

// No peer can be asked yet, so the start must leave the value to the repair.
func TestOverdueCheckpointAtOpenKeepsACorruptedValue(t *testing.T) {
	f := newRunningFixture(t)
	corrupted := f.newPut("damaged", 100)
	f.commitOperations(corrupted)
	f.writeSparseSegments(20)
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	f.commitOperations(f.newCompaction())
	f.requireNoError(f.memory.CorruptByte(f.findValue(corrupted.value)))
	for range overdueRunCount + 1 {
		f.requireNoError(f.open())
		f.requireNoError(f.storage.flushLog())
	}
	if stats := f.storage.Stats(); stats.CheckpointCount == 0 || stats.SegmentCount > 10 || f.storage.GetQuarantineReason() != "" {
		t.Fatalf("%+v and quarantine %q, expected a checkpoint that frees most segments", stats, f.storage.GetQuarantineReason())
	}
	if err := f.model.checkMachine(t, f.storage.Machine()); !errors.Is(err, mvcc.ErrCorrupted) {
		t.Fatalf("the read returned %v, expected a damaged value", err)
	}
}

func TestUnreadableDataIsQuarantinedOnlyIfReplaceable(t *testing.T) {
	for _, name := range []string{"free file", "tail", "checkpoint"} {
		f := newRunningFixture(t)
		f.writeHistory(60, 3)
		last := f.newPut("last", 100)
		f.commitOperations(last)
		path, _ := f.findValue(last.value)
		switch name {
		case "checkpoint":
			path = filepath.Join(testStateDirectory, checkpointName)
		case "free file":
			path = filepath.Join(filepath.Dir(path), "00009999.segment")
			f.requireNoError(vfs.ReplaceFile(f.memory, path, make([]byte, testSegmentBytes)))
		}
		f.marker.Value = MarkerValue{}
		f.failReads(path)
		isReplaceable := false
		f.config.IsReplaceable = func(identity []byte) bool { return isReplaceable && string(identity) == testIdentity }
		if err := f.open(); !vfs.IsDeviceFailure(err) {
			t.Fatalf("%s: Open returned %v, expected EIO", name, err)
		}
		isReplaceable = true
		space, err := f.memory.GetSpace(testStateDirectory)
		f.requireNoError(err)
		f.memory.SetCapacity(space.TotalBytes - space.AvailableBytes + testSegmentBytes)
		if err := f.open(); !vfs.IsDeviceFailure(err) {
			t.Fatalf("%s: Open returned %v without space for a copy, expected EIO", name, err)
		}
		f.memory.SetCapacity(space.TotalBytes)
		f.expectStatus(raft.DiskStale)
		if f.storage.GetQuarantineReason() == "" {
			t.Fatalf("%s: the directory has no quarantine", name)
		}
		for quarantineCount := 1; quarantineCount <= maxUnreadableQuarantineCount; quarantineCount++ {
			f.commitOperations()
			f.requireNoError(f.storage.maintenance.writeCheckpointNow())
			f.failReads(filepath.Join(testStateDirectory, checkpointName))
			if err := f.open(); quarantineCount < maxUnreadableQuarantineCount {
				f.requireNoError(err)
			} else if !vfs.IsDeviceFailure(err) {
				t.Fatalf("%s: Open returned %v after %d quarantines, expected EIO instead of a further one", name, err, quarantineCount)
			}
		}
	}
}

func TestDeletedLastSegmentMakesTheDiskStaleAfterAReboot(t *testing.T) {
	f := newRunningFixture(t)
	f.mustOpen()
	last := f.newPut("last", 100)
	f.commitOperations(last)
	f.maintainUntilIdle()
	path, _ := f.findValue(last.value)
	f.crashProcess()
	f.memory.LosePower(nil)
	f.marker.Value = MarkerValue{}
	f.requireNoError(f.memory.Remove(path))
	f.expectStatus(raft.DiskStale)
}
