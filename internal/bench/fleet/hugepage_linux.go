package fleet

import (
	"math"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages backs most of the future heap with transparent huge pages. A worker
// that does not collect would otherwise take a page fault for every 4 KiB it allocates.
func useHugePages() {
	if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64 {
		// The runtime does not touch fresh memory, and reuses its addresses after the collection.
		_ = unix.Madvise(make([]byte, limit/10*9), unix.MADV_HUGEPAGE) // This fails only without huge pages.
		runtime.GC()
	}
}
