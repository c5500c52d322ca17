package auth

import (
	"container/list"
	"context"
	"net/netip"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/processors"
)

// Priority orders the calls that wait for bcrypt.
type Priority uint8

const (
	// PriorityEstablished is for a caller that has logged in before, which may have a lease to renew.
	PriorityEstablished Priority = iota
	// PriorityNew is for any other caller.
	PriorityNew
	// PriorityThrottled is set by AcceptRemembered.
	PriorityThrottled
	priorityCount
)

// bcryptQueue grants the slots in which bcrypt runs: by priority, then in round robin among the source
// addresses, and then in order of arrival. A caller whose deadline would pass during the computation comes last. Otherwise
// a long queue would serve only callers that are about to give up.
type bcryptQueue struct {
	mutex         sync.Mutex
	freeSlotCount int
	// waiters hold *bcryptWaiter, ordered by round. The callers bound their number.
	waiters [priorityCount]list.List
	// sources has an element while a call of runInSlot with its key is in progress.
	sources map[sourceKey]sourceState
}

type sourceKey struct {
	address  netip.Addr
	priority Priority
}

type sourceState struct {
	callCount int
	lastRound uint64
}

type bcryptWaiter struct {
	// deadline is zero if the caller has none.
	deadline time.Time
	granted  chan struct{}
	// A source has at most one waiter in each round.
	round uint64
}

// insertWaiter requires mutex.
func (q *bcryptQueue) insertWaiter(key sourceKey, waiter *bcryptWaiter) *list.Element {
	waiters, source := &q.waiters[key.priority], q.sources[key]
	waiter.round = source.lastRound + 1
	if first := waiters.Front(); first != nil {
		// The first round takes no further waiters, so that it ends.
		waiter.round = max(waiter.round, first.Value.(*bcryptWaiter).round+1)
	}
	if q.sources == nil {
		q.sources = map[sourceKey]sourceState{}
	}
	q.sources[key] = sourceState{source.callCount + 1, waiter.round}
	for element := waiters.Back(); element != nil; element = element.Prev() {
		if element.Value.(*bcryptWaiter).round <= waiter.round {
			return waiters.InsertAfter(waiter, element)
		}
	}
	return waiters.PushFront(waiter)
}

// releaseSource requires mutex.
func (q *bcryptQueue) releaseSource(key sourceKey) {
	if source := q.sources[key]; source.callCount > 1 {
		q.sources[key] = sourceState{source.callCount - 1, source.lastRound}
	} else {
		delete(q.sources, key)
	}
}

// runInSlot calls compute in a slot, unless ctx ends first.
func (q *bcryptQueue) runInSlot(ctx context.Context, priority Priority, source netip.Addr, compute func()) error {
	key, waiter := sourceKey{source, priority}, &bcryptWaiter{granted: make(chan struct{})}
	waiter.deadline, _ = ctx.Deadline()
	q.mutex.Lock()
	element := q.insertWaiter(key, waiter)
	q.grantSlot(0)
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	}
	startTime, err := time.Now(), ctx.Err()
	if err == nil {
		processors.PrepareLongWork()
		compute()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseSource(key)
	select {
	case <-waiter.granted:
		q.freeSlotCount++
		q.grantSlot(2 * time.Since(startTime))
	default:
		q.waiters[priority].Remove(element)
	}
	return status.FromContextError(err).Err()
}

// grantSlot gives a free slot to the first waiter that has minRemaining before its
// deadline, or else to the last one. It requires mutex.
func (q *bcryptQueue) grantSlot(minRemaining time.Duration) {
	if q.freeSlotCount == 0 {
		return
	}
	var selected *list.Element
	var selectedList *list.List
	hasTime := false
	for priority := range q.waiters {
		for element := q.waiters[priority].Front(); element != nil && !hasTime; element = element.Next() {
			deadline := element.Value.(*bcryptWaiter).deadline
			selected, selectedList, hasTime = element, &q.waiters[priority], deadline.IsZero() || time.Until(deadline) >= minRemaining
		}
	}
	if selected != nil {
		q.freeSlotCount--
		close(selectedList.Remove(selected).(*bcryptWaiter).granted)
	}
}
