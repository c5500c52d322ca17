package mvcc

import (
	"math/bits"
	"sync/atomic"
)

// checkedRevision is an atomic revision of at least noCompaction, which is its zero value.
// Readers take no lock, so the parity is the lowest bit of the same word.
type checkedRevision struct {
	word atomic.Uint64
}

func (r *checkedRevision) Store(revision int64) {
	word := uint64(revision-noCompaction) << 1
	r.word.Store(word | uint64(bits.OnesCount64(word)&1))
}

// Load panics if a bit is inverted.
func (r *checkedRevision) Load() int64 {
	word := r.word.Load()
	if bits.OnesCount64(word)&1 != 0 {
		panic("mvcc: a published revision is damaged in memory")
	}
	return int64(word>>1) + noCompaction
}
