package storage

import (
	"testing"
	"time"
)

// After the restart, the keys are only in the checkpoint, so their trim leaves no garbage in a segment.
func TestTrimmedKeysLeaveTheCheckpointOfAFullDisk(t *testing.T) {
	f := newRunningFixture(t)
	for range 50 {
		key := f.newPut("", 2000).value
		f.commitOperations(f.newPut(key, 1), operation{key: key})
	}
	f.commitOperations(f.newPut("last", 1))
	f.maintainUntilIdle()
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	f.mustOpen()
	f.memory.SetCapacity(f.storage.GetSpace().UsedBytes)
	f.now += time.Second
	f.maintainUntilIdle()
	f.commitOperations(f.newCompaction())
	var err error
	for store := f.storage.Machine().Store(); err == nil && store.Stats().TrimmedRevision < store.CompactRevision(); {
		_, err = f.storage.Maintain()
	}
	if space := f.storage.GetSpace(); err != nil || space.SettledBytes > space.GetUsableBytes() {
		t.Errorf("space=%+v and err=%v after the trim, expected SettledBytes within the usable bytes", space, err)
	}
	f.maintainUntilIdle()
	if space := f.storage.GetSpace(); space.SettledBytes > space.CapacityBytes/2 {
		t.Errorf("space=%+v, expected at most half of the capacity in use", space)
	}
}
