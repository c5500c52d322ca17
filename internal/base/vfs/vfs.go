// Package vfs is the interface through which a member does all file access. OS
// is the real file system, Memory simulates power loss and corruption, and
// Faulty adds delays and errors to another file system.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"
	"unsafe"
)

// SectorBytes is the unit that a disk writes atomically, and the smallest
// result of File.Alignment.
const SectorBytes = 512

// BufferAlignment is the memory alignment of NewAlignedBuffer, and the largest
// result of File.Alignment.
const BufferAlignment = 4096

// OpenFlags is a set of options for FS.Open.
type OpenFlags uint8

const (
	// Create creates the file if it is missing. The name is durable only after
	// FS.SyncDirectory.
	Create OpenFlags = 1 << iota
	// Direct bypasses the page cache if the file system can. Writes must then
	// come from NewAlignedBuffer, with an offset and a length that are multiples
	// of File.Alignment. Reads have no restriction.
	Direct
	// DropCache discards the file's clean pages first. After a failed sync they can
	// hold data that the device lacks, and that no later sync writes.
	DropCache
)

// FS is a file system. Its methods are safe for concurrent use. A missing path
// gives an error that matches fs.ErrNotExist.
type FS interface {
	// Open opens path for reading and writing.
	Open(path string, flags OpenFlags) (File, error)
	// Remove removes a file or an empty directory.
	Remove(path string) error
	// Rename atomically replaces newPath with the file at oldPath. For a directory, newPath must be missing.
	Rename(oldPath, newPath string) error
	// MakeDirectory durably creates path and its missing parents.
	MakeDirectory(path string) error
	// SyncDirectory makes the creations, removals and renames in path durable.
	SyncDirectory(path string) error
	// List returns the sorted names in the directory path.
	List(path string) ([]string, error)
	// Lock takes an exclusive lock on the directory path, or returns ErrLocked.
	// The lock ends when the result is closed or the process ends.
	Lock(path string) (DirectoryLock, error)
	// GetSpace returns the size of the file system that holds path.
	GetSpace(path string) (Space, error)
}

// DirectoryLock is the result of FS.Lock.
type DirectoryLock interface {
	io.Closer
	// Check fails with ErrDirectoryLost if the path no longer names the locked directory.
	Check() error
}

// Space is the size of a file system, and the part of it that this process can still fill.
type Space struct {
	TotalBytes, AvailableBytes int64
}

// UnlimitedBytes stands for the size of a file system that reports none.
const UnlimitedBytes = 1 << 50

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the contents and the size durable. An error matches ErrSyncFailed,
	// and leaves the unsynced contents undefined. On OS, it fails for a file that has lost its name.
	Sync() error
	// Truncate shortens a file that has no unsynced writes. It may be durable at once.
	Truncate(size int64) error
	// Size returns the length in bytes.
	Size() (int64, error)
	// Alignment returns the unit of writes to a file opened with Direct.
	Alignment() int
	// SetPath tells the file the path that it has after a rename, which Sync then expects.
	SetPath(path string)
}

// AlignUp rounds value up to a multiple of alignment, which is a power of two.
func AlignUp(value, alignment int) int { return (value + alignment - 1) &^ (alignment - 1) }

// NewAlignedBuffer returns length zero bytes that start at a multiple of BufferAlignment.
func NewAlignedBuffer(length int) []byte {
	buffer := make([]byte, length+BufferAlignment)
	start := int(-getMemoryAddress(buffer) % BufferAlignment)
	return buffer[start : start+length : start+length]
}

func getMemoryAddress(buffer []byte) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))
}

// ReadFile returns the contents of path.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return data, nil
}

// TemporarySuffix ends the name of a file that is not complete yet.
const TemporarySuffix = ".tmp"

// CreateEmpty opens a new, empty file at path, and removes any previous one.
func CreateEmpty(fileSystem FS, path string, flags OpenFlags) (File, error) {
	if err := RemoveIfPresent(fileSystem, path); err != nil {
		return nil, err
	}
	return fileSystem.Open(path, flags|Create)
}

// RemoveIfPresent removes path. A missing path is not an error.
func RemoveIfPresent(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// ReplaceFile atomically and durably sets the contents of path to data.
func ReplaceFile(fileSystem FS, path string, data []byte) error {
	return ReplaceFileInSteps(fileSystem, path, data, len(data))
}

// ReplaceFileInSteps is ReplaceFile with a sync after each stepBytes, so that no sync of another file waits for more.
func ReplaceFileInSteps(fileSystem FS, path string, data []byte, stepBytes int) error {
	file, err := CreateEmpty(fileSystem, path+TemporarySuffix, 0)
	if err != nil {
		return err
	}
	for offset, isDone := 0, false; err == nil && !isDone; offset += stepBytes {
		isDone = offset+stepBytes >= len(data)
		if _, err = file.WriteAt(data[offset:min(offset+stepBytes, len(data))], int64(offset)); err == nil {
			err = file.Sync()
		}
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return PublishFile(fileSystem, path)
}

// PublishFile durably renames the synced file path+TemporarySuffix to path.
func PublishFile(fileSystem FS, path string) error {
	if err := fileSystem.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
