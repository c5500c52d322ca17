package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// LockName is the empty file that OS.Lock creates in a directory.
const LockName = "lock"

// osLock holds two locks. Releases before 0.4.0 take only that of the directory, and
// a network file system passes only that of the file to its other mounts.
type osLock struct {
	directory *os.File
	// file is nil if a reader found no lock file.
	file *os.File
	// locked, unless nil, lists directory until Close.
	locked *lockedDirectories
}

// lockDirectory opens the lock file with fileMode, which is O_RDONLY for a reader.
func lockDirectory(path string, fileMode int, locked *lockedDirectories) (DirectoryLock, error) {
	lock := &osLock{locked: locked}
	err := lock.acquire(path, fileMode)
	if err == nil {
		locked.add(lock.directory)
		return lock, nil
	}
	lock.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, fmt.Errorf("lock %q: %w", path, err)
}

func (l *osLock) acquire(path string, fileMode int) (err error) {
	if l.directory, err = os.Open(path); err != nil {
		return err
	}
	if err := unix.Flock(int(l.directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return err
	}
	isShared := fileMode == os.O_RDONLY
	if l.file, err = os.OpenFile(filepath.Join(path, LockName), fileMode, 0o600); err == nil {
		return lockFile(l.file, isShared)
	} else if isShared && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (l *osLock) Check() error {
	if l.file == nil {
		return nil
	}
	err := checkPath(l.file, l.file.Name())
	if errors.Is(err, errUnlinked) {
		return fmt.Errorf("%w: %w", ErrDirectoryLost, err)
	}
	return err
}

func (l *osLock) Close() error {
	l.locked.remove(l.directory)
	l.file.Close() // It is empty, or nil.
	return l.directory.Close()
}

var errUnlinked = errors.New("was deleted, moved or replaced")

// checkPath fails with errUnlinked if path no longer names file.
func checkPath(file *os.File, path string) error {
	opened, openedErr := file.Stat()
	current, currentErr := os.Stat(path)
	err := errors.Join(openedErr, currentErr)
	if matchesAny(err, unix.ENOENT, unix.ENOTDIR, unix.ESTALE) || err == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("%q %w", path, errUnlinked)
	}
	return err
}
