package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. The zero value resolves every path from its start.
type OS struct{ locked *lockedDirectories }

// NewAnchoredOS returns an OS that opens and changes the paths below a directory that it has locked through
// that lock's descriptor. No such call can affect another directory that has taken the locked one's path.
func NewAnchoredOS() OS { return OS{&lockedDirectories{}} }

// Open implements FS.
func (o OS) Open(path string, flags OpenFlags) (File, error) {
	mode := unix.O_RDWR | unix.O_CLOEXEC
	if flags&Create != 0 {
		mode |= unix.O_CREAT
	}
	var descriptor int
	err := o.locked.runAt(path, func(directory int, name string) (err error) {
		descriptor, err = unix.Openat(directory, name, mode, 0o600)
		return err
	})
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), path)
	if flags&DropCache != 0 {
		dropCachedPages(file)
	}
	opened := &osFile{File: file}
	if flags&Direct != 0 {
		opened.directAlignment = enableDirectIO(file)
	}
	return opened, nil
}

// Remove implements FS.
func (o OS) Remove(path string) error {
	err := o.locked.runAt(path, func(directory int, name string) error {
		fileErr := unix.Unlinkat(directory, name, 0)
		// The errno for a directory differs between systems.
		if !matchesAny(fileErr, unix.EISDIR, unix.EPERM) {
			return fileErr
		}
		if err := unix.Unlinkat(directory, name, unix.AT_REMOVEDIR); !errors.Is(err, unix.ENOTDIR) {
			return err
		}
		return fileErr
	})
	if err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	return nil
}

// Rename implements FS. It rejects to move a relative symbolic link to another directory, where it would have another target.
func (o OS) Rename(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		target, err := os.Readlink(oldPath)
		if err == nil && !filepath.IsAbs(target) {
			return fmt.Errorf("%q is a symbolic link to the relative path %q; replace it with a link to the absolute path", oldPath, target)
		}
	}
	err := o.locked.runAt(oldPath, func(oldDirectory int, oldName string) error {
		return o.locked.runAt(newPath, func(newDirectory int, newName string) error {
			return unix.Renameat(oldDirectory, oldName, newDirectory, newName)
		})
	})
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// MakeDirectory implements FS.
func (o OS) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	err := o.locked.runAt(path, func(directory int, name string) error { return unix.Mkdirat(directory, name, 0o700) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkdir", Path: path, Err: err}
	}
	return o.SyncDirectory(parent)
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(markSyncFailure(directory.Sync()), directory.Close())
}

// List implements FS.
func (OS) List(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// Lock implements FS.
func (o OS) Lock(path string) (DirectoryLock, error) {
	return lockDirectory(path, os.O_RDWR|os.O_CREATE, o.locked)
}

// GetSpace implements FS.
func (OS) GetSpace(path string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockBytes := getBlockBytes(&status)
	if status.Blocks == 0 || blockBytes == 0 {
		return Space{UnlimitedBytes, UnlimitedBytes}, nil
	}
	maxBlocks := UnlimitedBytes / blockBytes
	return Space{int64(min(status.Blocks, maxBlocks) * blockBytes), int64(min(status.Bavail, maxBlocks) * blockBytes)}, nil
}

type osFile struct {
	*os.File
	directAlignment int // 0 if the file uses the page cache
	// renamedPath, unless nil, replaces the path by which the file was opened.
	renamedPath atomic.Pointer[string]
}

func (f *osFile) SetPath(path string) { f.renamedPath.Store(&path) }

func (f *osFile) Alignment() int { return max(f.directAlignment, SectorBytes) }

func (f *osFile) Sync() error {
	if err := syncData(f.File); err != nil {
		return markSyncFailure(err)
	}
	path := f.Name()
	if renamedPath := f.renamedPath.Load(); renamedPath != nil {
		path = *renamedPath
	}
	return markSyncFailure(checkPath(f.File, path))
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadAt copies through an aligned buffer when a direct read is not aligned.
func (f *osFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.directAlignment == 0 {
		return f.File.ReadAt(destination, offset)
	}
	skipped := int(offset % int64(f.directAlignment))
	if skipped == 0 && len(destination)%f.directAlignment == 0 && getMemoryAddress(destination)%BufferAlignment == 0 {
		return f.readAligned(destination, offset)
	}
	buffer := NewAlignedBuffer(AlignUp(skipped+len(destination), f.directAlignment))
	count, err := f.readAligned(buffer, offset-int64(skipped))
	count = copy(destination, buffer[min(skipped, count):count])
	if count == len(destination) {
		err = nil
	}
	return count, err
}

// readAligned treats a short read that ends off a block boundary as the end of
// the file: os.File.ReadAt continues after it, which direct I/O may reject.
func (f *osFile) readAligned(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	if count%f.directAlignment != 0 && errors.Is(err, unix.EINVAL) {
		err = io.EOF
	}
	return count, err
}
