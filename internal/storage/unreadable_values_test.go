package storage

import (
	"fmt"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
)

// Bug 2160.
func TestCheckpointsContinueWhileOneSegmentCannotBeLoaded(t *testing.T) {
	f := newRunningFixture(t)
	unreadable := f.newPut("unreadable", 700)
	f.commitOperations(unreadable)
	f.writeHistory(60, 3)
	f.requireNoError(f.storage.maintenance.writeCheckpointNow())
	path, _ := f.findValue(unreadable.value)
	f.mustOpen()
	f.memory.SetReadHook(func(_ vfs.Operation, readPath string) error {
		if readPath == path {
			return syscall.EACCES
		}
		return nil
	})
	for index := range 300 {
		f.commitOperations(f.newPut(fmt.Sprint("key", index%3), 700))
		for range 20 {
			if _, err := f.storage.Maintain(); !vfs.IsTransient(err) {
				f.requireNoError(err)
			}
		}
	}
	if count := f.storage.Stats().CheckpointCount; count < 2 {
		t.Errorf("the member has written %d checkpoints, expected at least 2", count)
	}
}
