package main

import (
	"os"
	"runtime"
)

const (
	// heapBallastBytes delays garbage collection. Values live outside the Go heap,
	// so without it a small heap is collected many times a second under load.
	heapBallastBytes = 256 << 20
	// maxProcessors limits the threads that idle goroutine wake-ups spin on.
	maxProcessors = 8
)

// tuneRuntime sets the defaults of the garbage collector and the scheduler, except
// where the environment has a setting. See journal/grpc-cpu.md. The caller
// keeps heapBallast alive. It is never written, so it occupies no physical memory.
func tuneRuntime() (heapBallast []byte) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = make([]byte, heapBallastBytes)
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessors {
		runtime.GOMAXPROCS(maxProcessors)
	}
	return heapBallast
}
