// Package pool recycles byte buffers. A buffer has one owner at a time, who may release it once
// nothing refers to its bytes. One that is never released is garbage collected, so a rare path
// need not release anything.
package pool

import (
	"math/bits"
	"sync"
)

const (
	// Capacities have 1<<stepBits sizes for each doubling, so rounding adds less than 25%.
	stepBits        = 2
	minCapacityBits = 6
	maxCapacityBits = 22
	// maxPooledBytes is the largest capacity that is recycled.
	maxPooledBytes = 1 << maxCapacityBits
	classCount     = (maxCapacityBits-minCapacityBits)<<stepBits + 1
)

// classes drop a buffer that stays unused for two garbage collections.
var classes [classCount]sync.Pool

// Buffer is a recyclable allocation.
type Buffer struct {
	// Data may be replaced by any slice, such as the result of append. Only the original array is recycled.
	Data []byte

	array      []byte
	isReleased bool
}

// findClass returns the smallest class whose capacity is at least byteCount.
func findClass(byteCount int) (class, capacity int) {
	lastOffset := max(byteCount, 1<<minCapacityBits) - 1
	shift := bits.Len(uint(lastOffset)) - 1 - stepBits
	stepCount := lastOffset>>shift + 1
	return (shift+stepBits-minCapacityBits-1)<<stepBits + stepCount, stepCount << shift
}

// Get returns a buffer whose Data is empty and has at least minCapacity. Its array is not zeroed.
func Get(minCapacity int) *Buffer {
	capacity := minCapacity
	if minCapacity <= maxPooledBytes {
		var class int
		class, capacity = findClass(minCapacity)
		if b, isRecycled := classes[class].Get().(*Buffer); isRecycled {
			b.Data, b.isReleased = b.array[:0], false
			return b
		}
	}
	array := make([]byte, capacity)
	return &Buffer{Data: array[:0], array: array}
}

// Clone returns a buffer whose Data is a copy of data.
func Clone(data []byte) *Buffer {
	b := Get(len(data))
	b.Data = append(b.Data, data...)
	return b
}

// Release recycles b, which may be nil. Neither b nor a slice of its Data may be used afterwards.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	if b.isReleased {
		panic("pool: Release of a released Buffer")
	}
	Poison(b.array)
	b.Data, b.isReleased = nil, true
	if len(b.array) <= maxPooledBytes {
		class, _ := findClass(len(b.array))
		classes[class].Put(b)
	}
}

// ReleaseAll releases buffers and returns the emptied slice.
func ReleaseAll(buffers []*Buffer) []*Buffer {
	for _, b := range buffers {
		b.Release()
	}
	clear(buffers)
	return buffers[:0]
}
