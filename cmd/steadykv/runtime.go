package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/pagelock"
	"steadykv.example/steadykv/internal/base/processors"
)

const (
	// Between collections the heap grows by heapGrowthPercent of its live size, plus the
	// memory limit divided by heapHeadroomDivisor, up to maxHeapHeadroomBytes. A small
	// heap is thus collected rarely, and the buffers of a burst are not doubled.
	heapGrowthPercent    = 33
	heapHeadroomDivisor  = 16
	maxHeapHeadroomBytes = 512 << 20
	// The memory limit divided by kernelMemoryDivisor is left to socket buffers, dirty pages and the executable.
	kernelMemoryDivisor = 16
)

// tuneRuntime sets the defaults of the garbage collector and the scheduler, except
// where the environment has a setting. See journal/runtime-defaults.md. The caller
// keeps heapBallast alive. It is never written, so it occupies no physical memory.
func tuneRuntime(ctx context.Context, limits admission.Limits, headroomBytes uint64, minProcessors int) (heapBallast *strings.Builder) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = allocateUntouched(int(headroomBytes * 100 / heapGrowthPercent))
		debug.SetGCPercent(heapGrowthPercent)
		// While all budgets are full, garbage must not take the memory of the store, which is outside the heap, or of the kernel.
		debug.SetMemoryLimit(limits.TotalBytes - limits.StoreBytes - limits.TotalBytes/kernelMemoryDivisor + int64(heapBallast.Cap()))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		processors.Start(ctx, minProcessors)
	}
	return heapBallast
}

// allocateUntouched does not clear its memory. make clears all of it if even one page was in use before.
func allocateUntouched(byteCount int) *strings.Builder {
	var buffer strings.Builder
	buffer.Grow(byteCount)
	return &buffer
}

// lockPages locks the executable, and all memory if the machine can swap or requiresAll is set.
func lockPages(requiresAll bool, logger *slog.Logger) error {
	if err := pagelock.LockExecutable(); err != nil {
		logger.Warn("cannot lock the executable in memory, so a slow disk can pause this process", "error", err)
	}
	if !requiresAll && !pagelock.HasSwap() {
		return nil
	}
	if err := pagelock.LockAll(); err != nil && requiresAll {
		return fmt.Errorf("--memory-mlock: %w", err)
	} else if err != nil {
		logger.Warn("cannot lock the heap in memory, so swapping can pause this process", "error", err)
	}
	return nil
}

func computeHeapHeadroom(memoryLimitBytes uint64) uint64 {
	return min(memoryLimitBytes/heapHeadroomDivisor, maxHeapHeadroomBytes)
}
