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
	// times and heapIndexes are indexed by heapOrder.
	times       [heapOrderCount]time.Duration
	heapIndexes [heapOrderCount]int
	// sweepIndex is the index in queueSet.all.
	sweepIndex, length int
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
