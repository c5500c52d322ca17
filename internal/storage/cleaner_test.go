package storage

import (
	"fmt"
	"testing"
)

// writeSparseSegments fills about segmentCount segments. After a compaction, each
// has one small live value, so only the cleaner can free it.
func (f *fixture) writeSparseSegments(segmentCount int) {
	f.t.Helper()
	for range segmentCount {
		f.commitOperations(f.newPut(fmt.Sprint("key", f.model.getRevision()), 10), f.newPut("hot", testSegmentBytes*3/4))
	}
}

// maintainUntil runs maintenance and the writer until isDone returns true.
func (f *fixture) maintainUntil(isDone func() bool) {
	f.t.Helper()
	const maxStepCount = 100_000
	for range maxStepCount {
		if isDone() {
			return
		}
		_, err := f.storage.Maintain()
		f.requireNoError(err)
		f.requireNoError(f.storage.flushLog())
	}
	f.t.Fatalf("isDone is false after %d maintenance steps", maxStepCount)
}

func (f *fixture) hasLoadedValues() bool { return !f.storage.machine.Store().Stats().IsLoadingValues }

func TestCompactionDuringCleaningIsReclaimed(t *testing.T) {
	f := newRunningFixture(t)
	f.writeSparseSegments(20)
	firstCompaction := f.newCompaction()
	f.writeSparseSegments(60)
	f.maintainUntilIdle()
	f.commitOperations(firstCompaction)
	f.maintainUntil(func() bool { return f.storage.maintenance.relocator != nil })
	f.commitOperations(f.newCompaction())
	f.waitUntilQuiet()
	stats := f.storage.Stats()
	if limit := 2*stats.InUseBytes + 4*testSegmentBytes; stats.TotalBytes > limit {
		t.Errorf("%+v, expected TotalBytes of at most %d", stats, limit)
	}
	f.mustOpen()
}

// The member restarts as soon as its values are loaded, so cleaning must overlap with loading.
func TestFrequentRestartsDoNotStarveCleaning(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(300, 10_000)
	for range 30 {
		f.writeSparseSegments(8)
		f.commitOperations(f.newCompaction())
		f.mustOpen()
		f.maintainUntil(f.hasLoadedValues)
	}
	if stats := f.storage.Stats(); stats.TotalBytes > 3*stats.InUseBytes {
		t.Errorf("%+v, expected TotalBytes of at most 3 times InUseBytes", stats)
	}
	f.mustOpen()
}

func TestLoadingValuesPrecedesCleaningOfLittleGarbage(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(300, 10_000)
	f.writeSparseSegments(4)
	f.commitOperations(f.newCompaction())
	f.mustOpen()
	f.maintainUntil(f.hasLoadedValues)
	if stats := f.storage.Stats(); stats.RelocatedBytes > 0 || f.storage.maintenance.relocator == nil {
		t.Errorf("%+v, expected a planned cleaning cycle that has not started", stats)
	}
}
