package mvcc

import (
	"math/bits"
	"sync"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	// maxScratchBytes bounds what one Scratch takes from the pools. The rest of a larger
	// response is garbage collected, because a pool would retain it for two collections.
	maxScratchBytes = 64 << 20
	// maxArrayExponent is the logarithm of the largest pooled array's length.
	maxArrayExponent = 14
)

// Scratch supplies the memory of responses from pools. They are valid until Release.
// The zero value is ready, and a nil *Scratch supplies garbage-collected memory.
type Scratch struct {
	// Governor, unless nil, admits the reads that use this Scratch.
	Governor Governor
	// MaxResponseBytes, unless 0, bounds responseCost, the memory of the ranges that read the disk.
	MaxResponseBytes int64
	responseCost     Cost
	// mutex orders the decoders of one response.
	mutex       sync.Mutex
	allocations []interface{ Release() }
	byteCount   int
}

// GetByteCount returns the pooled memory that s holds.
func (s *Scratch) GetByteCount() int { return s.byteCount }

// Release recycles all memory of s, which can then be used again.
func (s *Scratch) Release() {
	for _, allocation := range s.allocations {
		allocation.Release()
	}
	clear(s.allocations)
	s.allocations, s.byteCount = s.allocations[:0], 0
	s.MaxResponseBytes, s.responseCost = 0, Cost{}
}

// AllocateBytes returns at least minLength bytes of any content.
func (s *Scratch) AllocateBytes(minLength int) []byte {
	if minLength == 0 || !s.reserve(minLength) {
		return make([]byte, minLength)
	}
	buffer := pool.Get(minLength)
	s.addAllocation(buffer)
	return buffer.Data[:cap(buffer.Data)]
}

// reserve reports whether byteCount further bytes may come from the pools.
func (s *Scratch) reserve(byteCount int) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byteCount+byteCount > maxScratchBytes {
		return false
	}
	s.byteCount += byteCount
	return true
}

func (s *Scratch) addAllocation(allocation interface{ Release() }) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocations = append(s.allocations, allocation)
}

var (
	itemArrays          arrayPool[item]
	keyValueArrays      arrayPool[mvccpb.KeyValue]
	keyValueListArrays  arrayPool[*mvccpb.KeyValue]
	operationListArrays arrayPool[*pb.ResponseOp]
	rangeResponseArrays arrayPool[rangeResponseParts]
	txnResponseArrays   arrayPool[txnResponseParts]
	putResponseArrays   arrayPool[putResponseParts]
)

// arrayPool holds zeroed arrays, with one class for each power of two.
type arrayPool[Element any] [maxArrayExponent + 1]sync.Pool

type pooledArray[Element any] struct {
	elements []Element
	class    *sync.Pool
}

func (a *pooledArray[Element]) Release() {
	clear(a.elements)
	a.class.Put(a)
}

// allocate returns length zeroed elements, which belong to scratch.
func (p *arrayPool[Element]) allocate(scratch *Scratch, length int) []Element {
	var element *Element
	exponent := bits.Len(uint(length - 1)) // 64 for length 0
	if exponent > maxArrayExponent || !scratch.reserve(length*int(unsafe.Sizeof(*element))) {
		return make([]Element, length)
	}
	array, isRecycled := p[exponent].Get().(*pooledArray[Element])
	if !isRecycled {
		array = &pooledArray[Element]{make([]Element, 1<<exponent), &p[exponent]}
	}
	array.elements = array.elements[:length]
	scratch.addAllocation(array)
	return array.elements[:length:length]
}
