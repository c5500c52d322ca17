package vfs

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// ErrNoSpace matches, through errors.Is, an operation that failed on a full disk.
const ErrNoSpace = syscall.ENOSPC

var (
	// ErrLocked is returned by Lock when the lock is held already.
	ErrLocked = errors.New("locked by another process")
	// ErrDirectoryLost is returned once the path of a locked directory names another one, or none.
	ErrDirectoryLost = errors.New("the data directory is no longer at its path")
	// ErrCorrupt is wrapped by errors that report corruption to synced data.
	ErrCorrupt = errors.New("data directory is corrupt")
	// ErrSyncFailed is wrapped by the error of a sync, whatever its errno. The kernel
	// may have dropped the data, so a second sync that succeeds proves nothing.
	ErrSyncFailed = errors.New("sync failed")
)

// markSyncFailure makes err, unless it is nil, match ErrSyncFailed.
func markSyncFailure(err error) error {
	if err == nil || errors.Is(err, ErrSyncFailed) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrSyncFailed, err)
}

func matchesAny(err error, targets ...error) bool {
	return err != nil && slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsDeviceFailure reports whether err is a failed sync, or says that the device or
// its file system is faulty.
func IsDeviceFailure(err error) bool {
	return matchesAny(err, ErrSyncFailed, syscall.EIO, syscall.EROFS, syscall.ENXIO, syscall.ENODEV,
		syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, errFileSystemCorrupt)
}

// IsTransient reports whether err is an error of the operating system that says
// nothing about the stored data, so that the operation can be repeated. An
// unknown errno is transient, because that reaction destroys nothing.
func IsTransient(err error) bool {
	_, hasErrno := errors.AsType[syscall.Errno](err)
	return hasErrno && !IsDeviceFailure(err) && !errors.Is(err, ErrCorrupt)
}

// IsExhausted reports whether err is a transient lack of space, descriptors or memory.
func IsExhausted(err error) bool {
	return IsNoSpace(err) || matchesAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN) && IsTransient(err)
}

// IsNoSpace reports whether err is transient, and was caused by a full disk or an exhausted quota.
func IsNoSpace(err error) bool {
	return matchesAny(err, ErrNoSpace, syscall.EDQUOT) && IsTransient(err)
}
