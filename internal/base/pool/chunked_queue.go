package pool

import "iter"

// chunkLength is the number of elements in one chunk of a ChunkedQueue.
const chunkLength = 256

// ChunkedQueue is a FIFO queue that never copies its elements. A Queue of megabytes pauses its owner for milliseconds
// when it does, and on all members at once if it follows the log. The zero value is empty.
type ChunkedQueue[T any] struct {
	chunks Queue[*[chunkLength]T]
	// spare is the last dropped chunk, or nil. All elements outside the queue are zero.
	spare *[chunkLength]T
	// start is the offset of the oldest element in the first chunk.
	start, length int
}

// Len returns the number of elements.
func (q *ChunkedQueue[T]) Len() int { return q.length }

func (q *ChunkedQueue[T]) getSlot(index int) *T {
	position := uint(q.start + index)
	return &q.chunks.Items()[position/chunkLength][position%chunkLength]
}

// Get returns the element at index, which must be below Len. The oldest has index 0.
func (q *ChunkedQueue[T]) Get(index int) T { return *q.getSlot(index) }

// IterateFrom yields the elements from firstIndex on, oldest first.
func (q *ChunkedQueue[T]) IterateFrom(firstIndex int) iter.Seq[T] {
	return func(yield func(T) bool) {
		for index := firstIndex; index < q.length && yield(q.Get(index)); {
			index++
		}
	}
}

// Push appends item.
func (q *ChunkedQueue[T]) Push(item T) {
	if q.start+q.length == q.chunks.Len()*chunkLength {
		if q.spare == nil {
			q.spare = new([chunkLength]T)
		}
		q.chunks.Push(q.spare)
		q.spare = nil
	}
	*q.getSlot(q.length) = item
	q.length++
}

// DropFirst removes the count oldest elements.
func (q *ChunkedQueue[T]) DropFirst(count int) {
	q.clearElements(0, count)
	q.start, q.length = q.start+count, q.length-count
	if emptyCount := q.start / chunkLength; emptyCount > 0 {
		q.spare, q.start = q.chunks.Items()[0], q.start%chunkLength
		q.chunks.DropFirst(emptyCount)
	}
}

// Truncate keeps the count oldest elements.
func (q *ChunkedQueue[T]) Truncate(count int) {
	q.clearElements(count, q.length)
	q.length = count
	q.chunks.Truncate((q.start + count + chunkLength - 1) / chunkLength)
}

func (q *ChunkedQueue[T]) clearElements(firstIndex, endIndex int) {
	var zero T
	for index := firstIndex; index < endIndex; index++ {
		*q.getSlot(index) = zero
	}
}
