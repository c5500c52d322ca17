package vfs

import "syscall"

// errFileSystemCorrupt is what ext4 and XFS return for corrupted metadata.
const errFileSystemCorrupt = syscall.EUCLEAN
