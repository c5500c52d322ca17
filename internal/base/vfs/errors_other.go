//go:build !linux

package vfs

import "syscall"

const errFileSystemCorrupt = syscall.EIO
