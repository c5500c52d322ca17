package pool

import "slices"

// minShrinkCapacity is the capacity up to which a Queue keeps an array that is mostly unused.
const minShrinkCapacity = 4096

// Queue is a FIFO queue that reuses its array, unlike a slice that is resliced and appended to.
// The zero value is empty.
type Queue[T any] struct {
	array []T
	start int
}

// Items returns the elements, oldest first. The slice is valid until the queue changes.
func (q *Queue[T]) Items() []T { return q.array[q.start:] }

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.array) - q.start }

// Push appends item.
func (q *Queue[T]) Push(item T) { q.array = append(q.array, item) }

// Grow lets the next count calls of Push share one allocation.
func (q *Queue[T]) Grow(count int) { q.array = slices.Grow(q.array, count) }

// DropFirst removes the count oldest elements, in amortized constant time for each.
func (q *Queue[T]) DropFirst(count int) {
	clear(q.Items()[:count])
	q.start += count
	if q.start < q.Len() {
		return
	}
	items := q.Items()
	if cap(q.array) > max(minShrinkCapacity, 8*len(items)) {
		q.array = nil
	}
	q.array, q.start = append(q.array[:0], items...), 0
	clear(items)
}

// Truncate keeps the count oldest elements.
func (q *Queue[T]) Truncate(count int) {
	clear(q.Items()[count:])
	q.array = q.array[:q.start+count]
}
