package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
)

func TestBusyStoreReusesItsFilesAndDoesNotGrow(t *testing.T) {
	f := newRunningFixture(t)
	removalCount := 0
	f.memory.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRemove && strings.HasSuffix(path, ".segment") {
			removalCount++
		}
		return nil
	})
	var peaks []int64
	for range 20 {
		compaction := f.newCompaction()
		for range 15 {
			f.writeHistory(10, 200)
			f.now += time.Second
		}
		peaks = append(peaks, f.memory.Stats().UsedBytes)
		f.commitOperations(compaction)
	}
	if stats := f.storage.Stats(); removalCount > 0 || stats.RelocatedBytes == 0 {
		t.Errorf("%d segment files were removed, expected none while cleaning runs: %+v", removalCount, stats)
	}
	if peaks[19] > peaks[9]*11/10 {
		t.Errorf("disk use grows: %v", peaks)
	}
	f.mustOpen()
	f.requireNoError(f.model.checkMachine(t, f.storage.machine))
}

func TestSpaceIsReleasedInSpacedSteps(t *testing.T) {
	const stepDuration = 5 * time.Millisecond
	f := newRunningFixture(t)
	for index := range 300 {
		f.commitOperations(f.newPut(fmt.Sprint("key", index), 10), f.newPut("hot", testSegmentBytes/4))
	}
	f.maintainUntilIdle()
	f.commitOperations(f.newCompaction())
	var operations []vfs.Operation
	nextAllowedTime := f.now
	f.memory.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationTruncate || operation == vfs.OperationRemove && strings.HasSuffix(path, ".segment") {
			if f.now < nextAllowedTime {
				t.Errorf("%s of %q at %v, expected none before %v", operation, path, f.now, nextAllowedTime)
			}
			f.now += stepDuration
			operations, nextAllowedTime = append(operations, operation), f.now+releaseSpacingFactor*stepDuration
		}
		return nil
	})
	for deadline := f.now + 2*garbageInterval; f.now < deadline; f.now += 2 * stepDuration {
		f.maintainUntilIdle()
	}
	if !slices.Contains(operations, vfs.OperationTruncate) || !slices.Contains(operations, vfs.OperationRemove) {
		t.Errorf("the operations were %v, expected truncations and removals", operations)
	}
	if stats := f.storage.Stats(); stats.FreeBytes > 2*testSegmentBytes || f.storage.maintenance.release.replacedCheckpoint != nil {
		t.Errorf("an idle store has not released its space: %+v", stats)
	}
}

func TestCheckpointIsNotTruncatedWhileRecoveryMayNeedIt(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(400, 400)
	isRenamed := false
	f.memory.SetHook(func(operation vfs.Operation, _ string) error {
		isRenamed = isRenamed || operation == vfs.OperationRename
		if isRenamed && operation == vfs.OperationSyncDirectory {
			return vfs.ErrNoSpace
		}
		return nil
	})
	if err := f.storage.maintenance.writeCheckpointNow(); !errors.Is(err, vfs.ErrSyncFailed) {
		t.Fatalf("the checkpoint returned %v, expected a failed sync", err)
	}
	_, err := f.storage.maintenance.stepRelease()
	f.requireNoError(err)
	f.memory.SetHook(nil)
	f.memory.LosePower(nil)
	f.mustOpen()
	if reason := f.storage.GetQuarantineReason(); reason != "" {
		t.Fatalf("the previous checkpoint is corrupt: %s", reason)
	}
}

// The writer's segment is in a new file, which must grow, while the pool holds the free space.
func TestFullDiskOfTheWriterEmptiesThePool(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(300, 3)
	f.commitOperations(f.newCompaction())
	f.now += garbageInterval
	f.maintainUntilIdle()
	freeBytes := f.storage.Stats().FreeBytes
	if freeBytes < 4*testSegmentBytes {
		t.Fatalf("FreeBytes=%d, expected a large pool", freeBytes)
	}
	f.memory.SetCapacity(f.memory.Stats().UsedBytes)
	f.appendOperations(f.newPut("key", testSegmentBytes/2))
	if err := f.storage.flushLog(); !vfs.IsNoSpace(err) {
		t.Fatalf("the write returned %v, expected a full disk", err)
	}
	for range 100 {
		_, _ = f.storage.Maintain()
	}
	if err := f.storage.flushLog(); err != nil {
		t.Errorf("with %d bytes in free files: %v", f.storage.Stats().FreeBytes, err)
	}
}
