package storage

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/require"
)

// copyToDisk returns a directory on the real disk with the files at path in memory.
func (f *fixture) copyToDisk(path string) string {
	directory := f.t.TempDir()
	var copyDirectory func(relativePath string)
	copyDirectory = func(relativePath string) {
		names, err := f.memory.List(filepath.Join(path, relativePath))
		f.requireNoError(err)
		f.requireNoError(os.MkdirAll(filepath.Join(directory, relativePath), 0o700))
		for _, name := range names {
			name = filepath.Join(relativePath, name)
			if content, err := vfs.ReadFile(f.memory, filepath.Join(path, name)); err == nil {
				f.requireNoError(os.WriteFile(filepath.Join(directory, name), content, 0o600))
			} else {
				copyDirectory(name)
			}
		}
	}
	copyDirectory("")
	return directory
}

// Bug 119. The power fails just after the first commit in a new segment.
func TestExportReportsLastSegmentThatIsLostAfterAPowerLoss(t *testing.T) {
	f := newRunningFixture(t)
	f.maintainUntilIdle()
	f.mustOpen()
	last := f.newPut("last", 100)
	f.commitOperations(last)
	lastIndex := f.storage.Machine().Applied().Index
	path, _ := f.findValue(last.value)
	f.crashProcess()
	f.memory.LosePower(nil)
	f.requireNoError(f.memory.Remove(path))
	opened, err := OpenReadOnly(ReadOnlyOptions{Directory: f.copyToDisk(f.config.Directory)})
	f.requireNoError(err)
	defer opened.Close()
	if index := opened.Machine.Applied().Index; index < lastIndex && len(opened.Losses) == 0 {
		t.Errorf("the export ends at index %d of %d, and reports no loss", index, lastIndex)
	}
}

func TestBatchIsNotAcknowledgedUntilItsSegmentIsRecorded(t *testing.T) {
	f := newRunningFixture(t)
	f.storage.log.StartSegment()
	f.memory.SetHook(func(_ vfs.Operation, path string) error {
		if filepath.Base(path) == lastSegmentName {
			return vfs.ErrNoSpace
		}
		return nil
	})
	const writeID = 1 << 40
	f.storage.Append(&f.storage.consensus.hardState, nil, writeID)
	require.Value(f.storage.WriteBatch())
	if syncedID, err := f.storage.SyncBatch(); syncedID != 0 || err != nil {
		t.Fatalf("SyncBatch returned %d, %v, expected no write ID and no error", syncedID, err)
	}
	if _, err := f.storage.WriteBatch(); !vfs.IsNoSpace(err) {
		t.Fatalf("WriteBatch returned %v, expected %v", err, vfs.ErrNoSpace)
	}
	f.memory.SetHook(nil)
	require.Value(f.storage.WriteBatch())
	if syncedID := require.Value(f.storage.SyncBatch()); syncedID != writeID {
		t.Errorf("SyncBatch returned the write ID %d, expected %d", syncedID, writeID)
	}
}
