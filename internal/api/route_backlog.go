package api

import (
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxResumedCalls is below the counts of calls from which overloadGuard and fairness.Gate presume a flood.
	maxResumedCalls = 512
	// maxResumedDuration ends the turn of a call that waits for its client or for memory.
	maxResumedDuration = time.Second
	// redirectedTurnDuration paces a backlog that goes to the peers, where it is new load.
	redirectedTurnDuration = 50 * time.Millisecond
)

// callBacklog resumes the calls that have waited through an outage, oldest first, as fast as the earlier ones end.
// All at once they would pass for an overload, and be shed. maxWaitingCalls bounds it. The zero value is empty.
type callBacklog struct {
	// totalCount counts the calls of waitForTurn.
	totalCount atomic.Uint64

	mutex        sync.Mutex
	resumedCount int
	waiters      backlogHeap
}

type backlogWaiter struct {
	startTime time.Time
	// hasTurn is closed when the waiter leaves the heap, at index.
	hasTurn chan struct{}
	index   int
}

// waitForTurn returns the function that ends the turn of a call that has waited since startTime, or the error of ctx.
func (b *callBacklog) waitForTurn(ctx context.Context, startTime time.Time) (endTurn func(), err error) {
	b.totalCount.Add(1)
	waiter := &backlogWaiter{startTime: startTime, hasTurn: make(chan struct{})}
	b.mutex.Lock()
	heap.Push(&b.waiters, waiter)
	b.grantTurns()
	b.mutex.Unlock()
	select {
	case <-waiter.hasTurn:
	case <-ctx.Done():
		b.cancelWait(waiter)
		return nil, ctx.Err()
	}
	timer := time.AfterFunc(maxResumedDuration, b.endTurn)
	return func() {
		if timer.Stop() {
			b.endTurn()
		}
	}, nil
}

func (b *callBacklog) cancelWait(waiter *backlogWaiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-waiter.hasTurn:
		b.resumedCount--
		b.grantTurns()
	default:
		heap.Remove(&b.waiters, waiter.index)
	}
}

func (b *callBacklog) endTurn() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.resumedCount--
	b.grantTurns()
}

func (b *callBacklog) grantTurns() {
	for ; len(b.waiters) > 0 && b.resumedCount < maxResumedCalls; b.resumedCount++ {
		close(heap.Pop(&b.waiters).(*backlogWaiter).hasTurn)
	}
}

// backlogHeap implements heap.Interface, in the order of startTime.
type backlogHeap []*backlogWaiter

func (h backlogHeap) Len() int           { return len(h) }
func (h backlogHeap) Less(i, j int) bool { return h[i].startTime.Before(h[j].startTime) }

func (h backlogHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *backlogHeap) Push(added any) {
	added.(*backlogWaiter).index = len(*h)
	*h = append(*h, added.(*backlogWaiter))
}

func (h *backlogHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}
