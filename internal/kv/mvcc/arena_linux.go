package mvcc

import "golang.org/x/sys/unix"

// adviseHugePages saves TLB misses on random access. It is only a hint.
func adviseHugePages(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }

// populateMemory takes the page faults of data ahead of its use. It is only a hint.
func populateMemory(data []byte) { _ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) }
