package vfs

import "errors"

// Guarded is a file system for the paths in one locked directory. Once that directory is
// lost its path may name another one, so every open and change then fails with ErrDirectoryLost.
type Guarded struct {
	FS
	DirectoryLock DirectoryLock
}

// runChecked checks the lock before operation, so that it changes no other directory,
// and after it, so that its result is that of the locked one.
func (g Guarded) runChecked(operation func() error) error {
	if err := g.DirectoryLock.Check(); err != nil {
		return err
	}
	err := operation()
	if checkErr := g.DirectoryLock.Check(); err == nil || errors.Is(checkErr, ErrDirectoryLost) {
		return checkErr
	}
	return err
}

// Open implements FS.
func (g Guarded) Open(path string, flags OpenFlags) (File, error) {
	var file File
	err := g.runChecked(func() (err error) {
		file, err = g.FS.Open(path, flags)
		return err
	})
	if err == nil {
		return guardedFile{file, g.DirectoryLock}, nil
	}
	if file != nil {
		file.Close()
	}
	return nil, err
}

// Remove implements FS.
func (g Guarded) Remove(path string) error {
	return g.runChecked(func() error { return g.FS.Remove(path) })
}

// Rename implements FS.
func (g Guarded) Rename(oldPath, newPath string) error {
	return g.runChecked(func() error { return g.FS.Rename(oldPath, newPath) })
}

// MakeDirectory implements FS.
func (g Guarded) MakeDirectory(path string) error {
	return g.runChecked(func() error { return g.FS.MakeDirectory(path) })
}

// SyncDirectory implements FS.
func (g Guarded) SyncDirectory(path string) error {
	return g.runChecked(func() error { return g.FS.SyncDirectory(path) })
}

type guardedFile struct {
	File
	lock DirectoryLock
}

// Sync distinguishes a lost directory from a failed device, after which a member restarts on the same path.
func (f guardedFile) Sync() error {
	err := f.File.Sync()
	if err != nil {
		if checkErr := f.lock.Check(); errors.Is(checkErr, ErrDirectoryLost) {
			return checkErr
		}
	}
	return err
}
