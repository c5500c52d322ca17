package main

import (
	"context"
	"os"

	"steadykv/internal/admission"
	"steadykv/internal/processors"
)

const (
	// The heap may grow between collections by its live size, plus the memory limit
	// divided by heapHeadroomDivisor, up to maxHeapHeadroomBytes. Values live outside
	// the Go heap, so it is small, and would be collected often.
	heapHeadroomDivisor  = 16
	maxHeapHeadroomBytes = 1 << 30
)

// tuneRuntime sets the defaults of the garbage collector and the scheduler, except
// where the environment has a setting. See journal/runtime-defaults.md. The caller
// keeps heapBallast alive. It is never written, so it occupies no physical memory.
func tuneRuntime(ctx context.Context) (heapBallast []byte) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, computeHeapHeadroom(admission.ReadMemoryLimit(os.DirFS("/"))))
	}
	if os.Getenv("GOMAXPROCS") == "" {
		processors.Start(ctx)
	}
	return heapBallast
}

func computeHeapHeadroom(memoryLimitBytes uint64) uint64 {
	return min(memoryLimitBytes/heapHeadroomDivisor, maxHeapHeadroomBytes)
}
