package storage

import (
	"fmt"
	"testing"
)

func TestValuesLoadOnAFullDisk(t *testing.T) {
	f := newRunningFixture(t)
	f.writeHistory(300, 300)
	f.waitUntilQuiet()
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	f.mustOpen()
	for index := 0; !f.storage.maintenance.isLogTooLong(); index++ {
		for _, entry := range f.appendOperations(f.newPut(fmt.Sprint("late", index), 700)) {
			f.applyEntry(entry)
		}
		f.requireNoError(f.storage.flushLog())
	}
	f.requireNoError(f.storage.maintenance.releaseAll())
	f.memory.SetCapacity(f.memory.Stats().UsedBytes)
	store := f.storage.Machine().Store()
	if !store.HasUnloadedValues() {
		t.Fatal("the values are loaded before the disk is full")
	}
	for range 1000 {
		f.stepMaintenanceAndWriter()
	}
	if !f.storage.maintenance.isLogTooLong() || store.HasUnloadedValues() {
		t.Errorf("isLogTooLong=%t and HasUnloadedValues=%t, expected loaded values while a checkpoint is due", f.storage.maintenance.isLogTooLong(), store.HasUnloadedValues())
	}
}
