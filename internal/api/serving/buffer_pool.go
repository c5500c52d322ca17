package serving

import (
	"math/bits"
	"sync"

	"steadykv.example/steadykv/internal/base/pool"
)

// Pooled buffers have a capacity from 1<<minBufferExponent to 1<<maxBufferExponent bytes.
const (
	minBufferExponent = 8
	maxBufferExponent = 22
)

// MessageBuffers holds the buffers of gRPC frames and messages.
var MessageBuffers = new(bufferPool)

// bufferPool is a mem.BufferPool with one size class per power of two. It does
// not clear a buffer, so every user must overwrite what it gets. gRPC's default
// pool clears 1 MiB for each message above 32 KiB.
type bufferPool struct {
	classes [maxBufferExponent + 1]sync.Pool
}

func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, 1<<minBufferExponent) - 1))
	if exponent > maxBufferExponent {
		return new(make([]byte, length))
	}
	if buffer, isPooled := p.classes[exponent].Get().(*[]byte); isPooled {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

func (p *bufferPool) Put(buffer *[]byte) {
	pool.Poison(*buffer)
	if capacity := cap(*buffer); capacity >= 1<<minBufferExponent && capacity <= 1<<maxBufferExponent {
		p.classes[bits.Len(uint(capacity))-1].Put(buffer)
	}
}
