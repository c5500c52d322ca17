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
	// rotations hold the *sourceQueue of each element of sources, with the next to be served first.
	rotations [priorityCount]list.List
	// sources has only queues with waiters. The callers bound their number.
	sources map[sourceKey]*sourceQueue
}

type sourceKey struct {
	address  netip.Addr
	priority Priority
}

type sourceQueue struct {
	key      sourceKey
	position *list.Element
	// waiters holds *bcryptWaiter.
	waiters list.List
}

type bcryptWaiter struct {
	// deadline is zero if the caller has none.
	deadline time.Time
	granted  chan struct{}
	source   *sourceQueue
	position *list.Element
}

// insertWaiter requires mutex, as does removeWaiter.
func (q *bcryptQueue) insertWaiter(key sourceKey, waiter *bcryptWaiter) {
	if q.sources == nil {
		q.sources = map[sourceKey]*sourceQueue{}
	}
	source := q.sources[key]
	if source == nil {
		source = &sourceQueue{key: key}
		q.sources[key], source.position = source, q.rotations[key.priority].PushBack(source)
	}
	waiter.source, waiter.position = source, source.waiters.PushBack(waiter)
}

func (q *bcryptQueue) removeWaiter(waiter *bcryptWaiter) {
	source := waiter.source
	if source.waiters.Remove(waiter.position); source.waiters.Len() == 0 {
		q.rotations[source.key.priority].Remove(source.position)
		delete(q.sources, source.key)
	}
}

// runInSlot calls compute in a slot, unless ctx ends first.
func (q *bcryptQueue) runInSlot(ctx context.Context, priority Priority, source netip.Addr, compute func()) error {
	key, waiter := sourceKey{source, priority}, &bcryptWaiter{granted: make(chan struct{})}
	waiter.deadline, _ = ctx.Deadline()
	q.mutex.Lock()
	q.insertWaiter(key, waiter)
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
	select {
	case <-waiter.granted:
		q.freeSlotCount++
		q.grantSlot(2 * time.Since(startTime))
	default:
		q.removeWaiter(waiter)
	}
	return status.FromContextError(err).Err()
}

// grantSlot gives a free slot to the first waiter that has minRemaining before its
// deadline, or else to the last one. It requires mutex.
func (q *bcryptQueue) grantSlot(minRemaining time.Duration) {
	if q.freeSlotCount == 0 {
		return
	}
	if selected := q.selectWaiter(minRemaining); selected != nil {
		q.freeSlotCount--
		q.rotations[selected.source.key.priority].MoveToBack(selected.source.position)
		q.removeWaiter(selected)
		close(selected.granted)
	}
}

func (q *bcryptQueue) selectWaiter(minRemaining time.Duration) (selected *bcryptWaiter) {
	for priority := range q.rotations {
		for source := q.rotations[priority].Front(); source != nil; source = source.Next() {
			for element := source.Value.(*sourceQueue).waiters.Front(); element != nil; element = element.Next() {
				if selected = element.Value.(*bcryptWaiter); selected.deadline.IsZero() || time.Until(selected.deadline) >= minRemaining {
					return selected
				}
			}
		}
	}
	return selected
}
