package fleet

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
)

// A worker does not collect garbage in a window, so it allocates fresh memory all
// the time. These functions keep the page faults of that out of the latencies.

// getHeapHeadroom returns the bytes that can be allocated without reaching the
// memory limit, or 0 if there is no limit.
func getHeapHeadroom() int64 {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		return 0
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return max(limit/10*9-int64(statistics.Sys-statistics.HeapIdle), 0)
}

// computeMemoryLimit lets a machine's workers grow by half of its available memory at most. The members'
// files on tmpfs can take what Machine.MemoryBytes has counted on, and the kernel would then kill a worker.
func computeMemoryLimit(configuredBytes, residentBytes, availableBytes int64, workerCount int) int64 {
	return min(configuredBytes, residentBytes+availableBytes/2/int64(workerCount))
}

// useHugePages backs the future heap with transparent huge pages. The runtime does
// not touch fresh memory, and reuses its addresses after the collection.
func useHugePages() {
	adviseHugePages(make([]byte, getHeapHeadroom()))
	runtime.GC()
}

// prepareHeap collects garbage, and makes up to freeBytes of the free heap resident.
func prepareHeap(freeBytes int64) {
	runtime.GC()
	memory := make([]byte, min(freeBytes, getHeapHeadroom()))
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
	runtime.GC()
}
