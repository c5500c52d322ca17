package lease

import "time"

// queueKey is what the timers of a queue share. It is zero in the lists of due and expiring timers.
type queueKey struct {
	ttl, elapsedSeconds int64
	carrier             *carrier
}

// queue is a doubly linked list of timers in the order of their last renewal.
type queue struct {
	queueKey
	head, tail *timer
	deadline   time.Duration // of the next checkpoint or the expiry of head
	heapIndex  int
	length     int
}

func (q *queue) push(added *timer) {
	added.queue, added.previous, added.next = q, q.tail, nil
	if q.tail == nil {
		q.head = added
	} else {
		q.tail.next = added
	}
	q.tail = added
	q.length++
}

func (q *queue) remove(removed *timer) {
	if removed.previous == nil {
		q.head = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		q.tail = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	removed.queue, removed.previous, removed.next = nil, nil, nil
	q.length--
}

// queueHeap implements heap.Interface, ordered by deadline.
type queueHeap []*queue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h queueHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *queueHeap) Push(element any) {
	added := element.(*queue)
	added.heapIndex = len(*h)
	*h = append(*h, added)
}

func (h *queueHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return removed
}
