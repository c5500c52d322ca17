package storage

import (
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestMemberRepairsItselfWhicheverFileIsUnreadable(t *testing.T) {
	for name, unreadableNames := range map[string][]string{
		"format": {formatName}, "identity": {identityName}, "checkpoint after a quarantine": {checkpointName, checkpointName},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, 311, "does not repair itself")
			f := newRunningFixture(t)
			f.writeHistory(60, 3)
			f.config.IsReplaceable = func([]byte) bool { return true }
			for index, unreadableName := range unreadableNames {
				f.requireNoError(f.storage.maintenance.writeCheckpointNow())
				f.failReads(filepath.Join(testStateDirectory, unreadableName))
				err := f.open()
				if index == len(unreadableNames)-1 && vfs.IsDeviceFailure(err) {
					t.Fatalf("the member does not repair itself although its peers serve: %v", err)
				}
				f.requireNoError(err)
				f.commitOperations()
			}
		})
	}
}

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

// The power fails after the first commit in a new segment, before maintenance has synced the file last-segment.
func TestExportReportsLastSegmentThatIsLostAfterAPowerLoss(t *testing.T) {
	knownbug.ExpectFailure(t, 119, "reports no loss")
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
