package lease

import (
	"container/heap"
	"time"
)

// heapOrder selects one of the times of a queue's head.
type heapOrder int

const (
	// orderByDeadline is that of the next checkpoint or the expiry.
	orderByDeadline heapOrder = iota
	// orderByTTLEnd is that of ExpiryTracker.getTTLEnd.
	orderByTTLEnd
	heapOrderCount
)

// queueSet has the queues that are not empty, in each heapOrder.
type queueSet struct {
	heaps [heapOrderCount]queueHeap
	// all is in the order of a sweep, which has yet to visit the first unsweptCount.
	all          []*queue
	unsweptCount int
	// needsSweep starts a sweep once the current one has ended.
	needsSweep bool
}

func newQueueSet() queueSet {
	return queueSet{heaps: [...]queueHeap{{order: orderByDeadline}, {order: orderByTTLEnd}}}
}

func (s *queueSet) add(added *queue) {
	added.sweepIndex, s.all = len(s.all), append(s.all, added)
	for order := range s.heaps {
		heap.Push(&s.heaps[order], added)
	}
}

// remove moves another queue only to a lower index, so a sweep misses none.
func (s *queueSet) remove(removed *queue) {
	lastIndex := len(s.all) - 1
	last := s.all[lastIndex]
	s.all[removed.sweepIndex], last.sweepIndex = last, removed.sweepIndex
	s.all[lastIndex] = nil
	s.all, s.unsweptCount = s.all[:lastIndex], min(s.unsweptCount, lastIndex)
	for order := range s.heaps {
		heap.Remove(&s.heaps[order], removed.heapIndexes[order])
	}
}

func (s *queueSet) setTimes(changed *queue, times [heapOrderCount]time.Duration) {
	for order := range s.heaps {
		if changed.times[order] != times[order] {
			changed.times[order] = times[order]
			heap.Fix(&s.heaps[order], changed.heapIndexes[order])
		}
	}
}

// getFirst returns nil if s is empty.
func (s *queueSet) getFirst(order heapOrder) *queue {
	if len(s.all) == 0 {
		return nil
	}
	return s.heaps[order].queues[0]
}

// takeUnswept returns the next queue of a sweep, or nil if none is needed.
func (s *queueSet) takeUnswept() *queue {
	if s.unsweptCount == 0 && s.needsSweep {
		s.unsweptCount, s.needsSweep = len(s.all), false
	}
	if s.unsweptCount == 0 {
		return nil
	}
	s.unsweptCount--
	return s.all[s.unsweptCount]
}

// queueHeap implements heap.Interface.
type queueHeap struct {
	order  heapOrder
	queues []*queue
}

func (h *queueHeap) Len() int { return len(h.queues) }

func (h *queueHeap) Less(i, j int) bool {
	return h.queues[i].times[h.order] < h.queues[j].times[h.order]
}

func (h *queueHeap) Swap(i, j int) {
	h.queues[i], h.queues[j] = h.queues[j], h.queues[i]
	h.queues[i].heapIndexes[h.order], h.queues[j].heapIndexes[h.order] = i, j
}

func (h *queueHeap) Push(element any) {
	added := element.(*queue)
	added.heapIndexes[h.order] = len(h.queues)
	h.queues = append(h.queues, added)
}

func (h *queueHeap) Pop() any {
	lastIndex := len(h.queues) - 1
	removed := h.queues[lastIndex]
	h.queues[lastIndex] = nil
	h.queues = h.queues[:lastIndex]
	return removed
}

// visitBefore calls visit for the queues at or below index whose time precedes end, and returns false once visit does.
func (h *queueHeap) visitBefore(end time.Duration, index int, visit func(*queue) bool) bool {
	if index >= len(h.queues) || h.queues[index].times[h.order] >= end {
		return true
	}
	return visit(h.queues[index]) && h.visitBefore(end, 2*index+1, visit) && h.visitBefore(end, 2*index+2, visit)
}
