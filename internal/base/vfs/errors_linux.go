package vfs

import "syscall"

// errFileSystemCorrupt is what ext4 and XFS return for damaged metadata.
const errFileSystemCorrupt = syscall.EUCLEAN
