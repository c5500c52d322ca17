package wal

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/vfs"
)

func newFailingHook(failing vfs.Operation, errno syscall.Errno) func(vfs.Operation, string) error {
	return func(operation vfs.Operation, _ string) error {
		if operation == failing {
			return errno
		}
		return nil
	}
}

// A frame that only the page cache holds would end the chain at the next power loss.
func TestRecoveryAfterFailedSyncIgnoresThePageCache(t *testing.T) {
	f := newFixture(t)
	first, _ := f.commitRecord(100)
	f.memory.SetHook(newFailingHook(vfs.OperationSync, syscall.EIO))
	f.appendRecord(100)
	if _, err := f.flush(); !errors.Is(err, vfs.ErrSyncFailed) {
		t.Fatalf("error = %v, expected %v", err, vfs.ErrSyncFailed)
	}
	f.memory.SetHook(nil)
	f.memory.CrashProcess()
	f.mustReopen()
	last, _ := f.commitRecord(100)
	f.memory.LosePower(nil)
	if recovered := f.mustReopen(); !slices.EqualFunc(recovered, []Record{first, last}, areRecordsEqual) {
		t.Fatalf("recovered %d records, expected the 2 that were synced", len(recovered))
	}
}

func TestWriteIsRepeatedAfterFailedOpen(t *testing.T) {
	f := newFixture(t)
	record, _ := f.appendRecord(100)
	f.memory.SetReadHook(newFailingHook(vfs.OperationOpen, syscall.EMFILE))
	if _, err := f.flush(); !vfs.IsTransient(err) || f.log.Err() != nil {
		t.Fatalf("error = %v and final error = %v, expected only a transient one", err, f.log.Err())
	}
	f.memory.SetReadHook(nil)
	_, err := f.flush()
	f.requireNoError(err)
	f.memory.LosePower(nil)
	if recovered := f.mustReopen(); !slices.EqualFunc(recovered, []Record{record}, areRecordsEqual) {
		t.Fatalf("recovered %d records, expected 1", len(recovered))
	}
}

func TestWriterSkipsDeletedFreeFiles(t *testing.T) {
	f := newFixture(t)
	_, err := f.log.RefillPool()
	f.requireNoError(err)
	for _, file := range f.log.table.pool {
		f.requireNoError(f.memory.Remove(f.log.getSlotPath(file.slot)))
	}
	f.appendRecord(100)
	for range newFileCount + 1 {
		_, err = f.flush()
	}
	f.requireNoError(err)
}

func TestReadErrorsAreTransientOrCorruption(t *testing.T) {
	f := newFixture(t)
	record, _ := f.commitRecord(100)
	for errno, isCorruption := range map[syscall.Errno]bool{syscall.EMFILE: false, syscall.EACCES: false, syscall.ENOENT: true, syscall.EIO: true} {
		f.memory.SetReadHook(newFailingHook(vfs.OperationOpen, errno))
		if err := f.log.ReadValue(record.Address, make([]byte, 1)); errors.Is(err, ErrCorrupt) != isCorruption || vfs.IsTransient(err) == isCorruption {
			t.Errorf("error = %v, expected is_corruption=%t", err, isCorruption)
		}
	}
	f.memory.SetReadHook(nil)
	f.checkReadable(record)
}

func TestConcurrentReadsUseBoundedDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		disk := vfs.NewFaulty(f.memory)
		f.fileSystem = disk
		f.mustReopen()
		record, _ := f.commitRecord(100)
		initialCount := f.memory.Stats().OpenFileCount
		disk.Set(vfs.DiskFault{Hang: true})
		var readers sync.WaitGroup
		for range 2 * admission.LogReadDescriptors {
			readers.Go(func() { f.checkReadable(record) })
		}
		synctest.Wait()
		if count := f.memory.Stats().OpenFileCount - initialCount; count == 0 || count > admission.LogReadDescriptors {
			t.Errorf("reads hold %d descriptors, expected 1 to %d", count, admission.LogReadDescriptors)
		}
		disk.Set(vfs.DiskFault{})
		readers.Wait()
	})
}
