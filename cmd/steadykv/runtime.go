package main

import (
	"context"
	"os"

	"steadykv/internal/processors"
)

// heapBallastBytes delays garbage collection. Values live outside the Go heap,
// so without it a small heap is collected many times a second under load.
const heapBallastBytes = 256 << 20

// tuneRuntime sets the defaults of the garbage collector and the scheduler, except
// where the environment has a setting. See journal/grpc-cpu.md. The caller
// keeps heapBallast alive. It is never written, so it occupies no physical memory.
func tuneRuntime(ctx context.Context) (heapBallast []byte) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, heapBallastBytes)
		go processors.RunCollector(ctx)
	}
	if os.Getenv("GOMAXPROCS") == "" {
		processors.Start(ctx)
	}
	return heapBallast
}
