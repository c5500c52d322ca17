package vfs

import (
	"errors"
	"path/filepath"
	"sync"
)

// Movable is a file system for the paths below one directory, whose files can move to another
// directory while they are in use. Callers keep using the first paths, and open files stay valid.
//
// Every call with a path holds mutex for reading, so it runs entirely before or after a move.
// Reads, writes and syncs of open files take no lock, except a file's first sync after a move.
type Movable struct {
	fileSystem FS
	root       string

	mutex sync.RWMutex
	// location is the directory that has the files of root now.
	location string
	// failure, unless nil, means that the location of the files is unknown.
	failure error
}

// NewMovable returns a Movable for the paths below root.
func NewMovable(fileSystem FS, root string) *Movable {
	return &Movable{fileSystem: fileSystem, root: root, location: root}
}

// Move runs moveFiles, which must not call m, and which returns the directory that has the files afterwards.
// If it fails, so does every later call, with an error for which IsDeviceFailure is true.
func (m *Movable) Move(moveFiles func() (location string, err error)) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.failure == nil {
		location, err := moveFiles()
		m.location, m.failure = location, markSyncFailure(err)
	}
	return m.failure
}

// Access calls operation with the current location of path. No move runs meanwhile, and operation must not call m.
func (m *Movable) Access(path string, operation func(currentPath string) error) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.failure != nil {
		return m.failure
	}
	return operation(m.resolvePath(path))
}

func (m *Movable) resolvePath(path string) string {
	if m.location == m.root {
		return path
	}
	relativePath, err := filepath.Rel(m.root, path)
	if err != nil {
		return path
	}
	return filepath.Join(m.location, relativePath)
}

func accessWithResult[Result any](m *Movable, path string, operation func(string) (Result, error)) (result Result, err error) {
	err = m.Access(path, func(currentPath string) (err error) {
		result, err = operation(currentPath)
		return err
	})
	return result, err
}

// Open implements FS.
func (m *Movable) Open(path string, flags OpenFlags) (File, error) {
	file, err := accessWithResult(m, path, func(currentPath string) (File, error) { return m.fileSystem.Open(currentPath, flags) })
	if err != nil {
		return nil, err
	}
	return movableFile{file, m, path}, nil
}

// Remove implements FS.
func (m *Movable) Remove(path string) error { return m.Access(path, m.fileSystem.Remove) }

// Rename implements FS.
func (m *Movable) Rename(oldPath, newPath string) error {
	return m.Access(oldPath, func(currentPath string) error { return m.fileSystem.Rename(currentPath, m.resolvePath(newPath)) })
}

// MakeDirectory implements FS.
func (m *Movable) MakeDirectory(path string) error { return m.Access(path, m.fileSystem.MakeDirectory) }

// SyncDirectory implements FS.
func (m *Movable) SyncDirectory(path string) error { return m.Access(path, m.fileSystem.SyncDirectory) }

// List implements FS.
func (m *Movable) List(path string) ([]string, error) {
	return accessWithResult(m, path, m.fileSystem.List)
}

// Lock implements FS.
func (m *Movable) Lock(path string) (DirectoryLock, error) {
	return accessWithResult(m, path, m.fileSystem.Lock)
}

// GetSpace implements FS.
func (m *Movable) GetSpace(path string) (Space, error) {
	return accessWithResult(m, path, m.fileSystem.GetSpace)
}

type movableFile struct {
	File
	movable *Movable
	path    string
}

// Sync may repeat the sync, because errUnlinked means that the data was synced and only the check of the path failed.
func (f movableFile) Sync() error {
	if err := f.File.Sync(); !errors.Is(err, errUnlinked) {
		return err
	}
	return f.movable.Access(f.path, func(currentPath string) error {
		f.SetPath(currentPath)
		return f.File.Sync()
	})
}
