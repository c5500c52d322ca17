package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT on file and returns its alignment, or 0 if the
// file system has no direct I/O.
func enableDirectIO(file *os.File) int {
	descriptor := int(file.Fd())
	alignment := BufferAlignment // kernels before 6.1 do not report it
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && status.Mask&unix.STATX_DIOALIGN != 0 {
		alignment = int(status.Dio_offset_align)
	}
	if alignment == 0 || alignment > BufferAlignment {
		return 0
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0
	}
	return max(alignment, SectorBytes)
}

func dropCachedPages(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only where it is not supported.
}

// lockFile takes a record lock, the kind that most network file systems share. It belongs to file, not to the process.
func lockFile(file *os.File, isShared bool) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if isShared {
		lock.Type = unix.F_RDLCK
	}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
}

func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: file.Name(), Err: err}
		}
	}
}

// getBlockBytes returns the unit of the block counts in status. Bsize is only the preferred size of an I/O.
func getBlockBytes(status *unix.Statfs_t) uint64 {
	if status.Frsize > 0 {
		return uint64(status.Frsize)
	}
	return uint64(status.Bsize)
}
