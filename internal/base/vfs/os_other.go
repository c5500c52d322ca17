//go:build !linux

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

func enableDirectIO(*os.File) int { return 0 }

func dropCachedPages(*os.File) {}

func lockFile(file *os.File, _ bool) error {
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

func syncData(file *os.File) error { return file.Sync() }

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }
