package vfs

import (
	"io/fs"
	"os"
	"syscall"
)

// ReadOnly is the operating system's file system for offline commands. It needs
// no write permission, rejects every change, and syncs nothing.
type ReadOnly struct {
	// OnUnreadable is called, concurrently, for each page that the device fails to
	// read. That page reads as zeros, so that the rest of its file stays usable.
	OnUnreadable func(path string, cause error)
}

func rejectChange(path string) error {
	return &fs.PathError{Op: "change", Path: path, Err: syscall.EROFS}
}

// Open implements FS. It ignores flags.
func (r ReadOnly) Open(path string, _ OpenFlags) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{&osFile{File: file}, func(cause error) { r.OnUnreadable(path, cause) }}, nil
}

// Remove implements FS.
func (ReadOnly) Remove(path string) error { return rejectChange(path) }

// Rename implements FS.
func (ReadOnly) Rename(oldPath, _ string) error { return rejectChange(oldPath) }

// MakeDirectory implements FS.
func (ReadOnly) MakeDirectory(path string) error { return rejectChange(path) }

// SyncDirectory implements FS.
func (ReadOnly) SyncDirectory(string) error { return nil }

// List implements FS.
func (ReadOnly) List(path string) ([]string, error) { return OS{}.List(path) }

// Lock implements FS.
func (ReadOnly) Lock(path string) (DirectoryLock, error) {
	return lockDirectory(path, os.O_RDONLY, nil)
}

// GetSpace implements FS.
func (ReadOnly) GetSpace(path string) (Space, error) { return OS{}.GetSpace(path) }

type readOnlyFile struct {
	File
	onUnreadable func(cause error)
}

func (readOnlyFile) Sync() error { return nil }

func (f readOnlyFile) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	if !IsDeviceFailure(err) {
		return count, err
	}
	for count < len(destination) {
		pageOffset := offset + int64(count)
		page := destination[count:min(count+BufferAlignment-int(pageOffset%BufferAlignment), len(destination))]
		if pageCount, err := f.File.ReadAt(page, pageOffset); IsDeviceFailure(err) {
			clear(page)
			f.onUnreadable(err)
		} else if pageCount < len(page) {
			return count + pageCount, err
		}
		count += len(page)
	}
	return count, nil
}
