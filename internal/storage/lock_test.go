package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func newFixtureOnDisk(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.config.FS, f.config.Directory = vfs.OS{}, filepath.Join(t.TempDir(), "data")
	f.mustOpen()
	f.commitOperations(f.newPut("first", 10))
	f.maintainUntilIdle()
	return f
}

// Two mounts of a network file system share the locks of files, but not those of directories. So do two directories with hard links.
func TestLockReachesSecondMount(t *testing.T) {
	f, secondMount := newFixtureOnDisk(t), t.TempDir()
	entries, err := os.ReadDir(f.config.Directory)
	f.requireNoError(err)
	for _, entry := range entries {
		if !entry.IsDir() {
			f.requireNoError(os.Link(filepath.Join(f.config.Directory, entry.Name()), filepath.Join(secondMount, entry.Name())))
		}
	}
	if _, err := Open(Config{Directory: secondMount}); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("Open on the second mount returned %v, expected %v", err, vfs.ErrLocked)
	}
	if _, err := OpenReadOnly(ReadOnlyOptions{Directory: secondMount}); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("OpenReadOnly on the second mount returned %v, expected %v", err, vfs.ErrLocked)
	}
}

// Earlier releases lock only the directory.
func TestLockExcludesProcessWithoutLockFile(t *testing.T) {
	f := newFixtureOnDisk(t)
	f.requireNoError(os.Remove(filepath.Join(f.config.Directory, vfs.LockName)))
	if _, err := Open(f.config); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("Open returned %v, expected %v", err, vfs.ErrLocked)
	}
}

func TestLostDirectoryEndsSyncsAndMaintenance(t *testing.T) {
	for name, loseDirectory := range map[string]func(path string) error{
		"deleted":        os.RemoveAll,
		"member deleted": func(path string) error { return os.RemoveAll(filepath.Join(path, MemberDirectoryName)) },
		"member replaced": func(path string) error {
			member := filepath.Join(path, MemberDirectoryName)
			return errors.Join(os.Rename(member, member+".old"), os.CopyFS(member, os.DirFS(member+".old")))
		},
		"moved": func(path string) error { return os.Rename(path, path+".old") },
		"replaced": func(path string) error {
			return errors.Join(os.Rename(path, path+".old"), os.CopyFS(path, os.DirFS(path+".old")))
		},
	} {
		for _, startsSegment := range []bool{false, true} {
			f := newFixtureOnDisk(t)
			f.requireNoError(loseDirectory(f.config.Directory))
			if _, err := f.storage.Maintain(); !errors.Is(err, vfs.ErrDirectoryLost) {
				t.Errorf("%s: Maintain returned %v, expected %v", name, err, vfs.ErrDirectoryLost)
			}
			segmentBytes := sumSegmentBytes(f.config.Directory)
			if startsSegment {
				f.storage.log.StartSegment()
			}
			f.appendOperations(f.newPut("second", 10))
			if err := f.storage.flushLog(); !errors.Is(err, vfs.ErrDirectoryLost) || vfs.IsDeviceFailure(err) {
				t.Errorf("%s, startsSegment=%t: the write returned %v, expected only %v", name, startsSegment, err, vfs.ErrDirectoryLost)
			}
			if actual := sumSegmentBytes(f.config.Directory); actual != segmentBytes {
				t.Errorf("%s, startsSegment=%t: the segments at the path have %d bytes, expected %d", name, startsSegment, actual, segmentBytes)
			}
		}
	}
}

func sumSegmentBytes(directory string) (total int64) {
	entries, _ := os.ReadDir(filepath.Join(directory, MemberDirectoryName, segmentsName))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestWriteToDeletedSegmentIsNotSynced(t *testing.T) {
	f := newFixtureOnDisk(t)
	f.requireNoError(os.RemoveAll(filepath.Join(f.config.Directory, MemberDirectoryName, segmentsName)))
	f.storage.Append(&raft.HardState{Term: 2}, nil, 100)
	if err := f.storage.flushLog(); !errors.Is(err, vfs.ErrSyncFailed) {
		t.Errorf("the write returned %v, expected %v", err, vfs.ErrSyncFailed)
	}
}
