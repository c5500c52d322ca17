//go:build race

package mvcc

import (
	"runtime"
	"unsafe"
)

// annotateAtomicStore precedes an atomic store to a record. The race detector ignores
// atomic operations outside the Go heap, so this reports their order once the arena has mapped a slab.
func (a *arena) annotateAtomicStore() {
	if len(a.partial) > 0 {
		runtime.RaceReleaseMerge(unsafe.Pointer(a))
	}
}

// annotateAtomicLoad follows an atomic load from a record.
func (a *arena) annotateAtomicLoad() { runtime.RaceAcquire(unsafe.Pointer(a)) }
