package fairness

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	// A call precedes the new calls of its flow for its first maxLeadingTurns turns, so a short scan queues only once.
	maxLeadingTurns = 8
	// maxOverflowedCalls bounds the refusable calls of a flow that has overflowed.
	maxOverflowedCalls = 64
	// overflowWaitFactor multiplies a flow's overflowWait. A call that can wait longer than that is not rejected on arrival.
	overflowWaitFactor = 2
	// responseTimeDivisor divides the timeout of a call into the part that is kept for its response.
	responseTimeDivisor = 5
)

// GetRejectionTime returns the time from which a call with ctx has too little of its timeout left to be answered, or zero
// without a deadline. In a FIFO queue without that, every call of an overload would be served and then time out.
func GetRejectionTime(ctx context.Context, arrivalTime time.Time) time.Time {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return time.Time{}
	}
	return deadline.Add(-deadline.Sub(arrivalTime) / responseTimeDivisor)
}

// Turn describes a call that needs a resource.
type Turn struct {
	Connection uint64
	Cost       int64
	// EarlierCount is the number of turns that the call has had at the same Turns.
	EarlierCount int
	// GetFlow is called only if the turn is taken.
	GetFlow func() Flow
	// RejectionTime, unless it is zero, ends the wait with `too many requests`.
	RejectionTime time.Time
}

// Turns lets one call at a time wait for a resource with a FIFO queue, which thus serves flows fairly. The zero value is ready for use.
//
// A flow has overflowed from the moment at which one of its calls waits until its RejectionTime or its deadline, until its
// backlog ends. It then finishes the calls that it has begun before any other, and its excess is rejected on arrival,
// except for calls that can wait much longer than any that overflowed.
type Turns struct {
	mutex   sync.Mutex
	isTaken bool
	queue   queue
	// callCounts has the number of calls in RunInTurn, by connection.
	callCounts map[uint64]int
}

// RunInTurn calls wait in turn.
func (t *Turns) RunInTurn(ctx context.Context, turn Turn, wait func() error) error {
	t.mutex.Lock()
	t.countCall(turn.Connection, 1)
	wasTaken := t.isTaken
	t.isTaken = true
	t.mutex.Unlock()
	if wasTaken {
		if err := t.waitForTurn(ctx, turn); err != nil {
			return err
		}
	}
	defer t.passTurn(turn.Connection)
	return wait()
}

func (t *Turns) countCall(connection uint64, delta int) {
	if t.callCounts == nil {
		t.callCounts = map[uint64]int{}
	}
	t.callCounts[connection] += delta
	if t.callCounts[connection] == 0 {
		delete(t.callCounts, connection)
	}
}

func (t *Turns) waitForTurn(ctx context.Context, turn Turn) error {
	flow, isRefusable, startTime := turn.GetFlow(), !turn.RejectionTime.IsZero(), time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isTaken {
		t.isTaken = true
		return nil
	}
	leaf := t.queue.findLeaf(&flow)
	hasOverflowed := leaf != nil && leaf.hasOverflowed
	if hasOverflowed && isRefusable && turn.EarlierCount == 0 && leaf.waiters.Len() >= maxOverflowedCalls &&
		turn.RejectionTime.Sub(startTime) <= overflowWaitFactor*leaf.overflowWait {
		t.countCall(turn.Connection, -1)
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	waiting := newWaiter(turn.Cost)
	waiting.isLeading = turn.EarlierCount > 0 && (turn.EarlierCount < maxLeadingTurns || hasOverflowed)
	t.queue.add(&flow, waiting)
	t.mutex.Unlock()
	err := waiting.waitForResult(ctx, turn.RejectionTime)
	t.mutex.Lock()
	if waiting.leaf == nil {
		return nil
	}
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() == nil || hasDeadline && time.Until(deadline) <= 0 {
		waiting.leaf.hasOverflowed = true
		waiting.leaf.overflowWait = max(waiting.leaf.overflowWait, time.Since(startTime))
	}
	t.queue.remove(waiting)
	t.countCall(turn.Connection, -1)
	return err
}

func (w *waiter) waitForResult(ctx context.Context, rejectionTime time.Time) error {
	var rejection <-chan time.Time
	if !rejectionTime.IsZero() {
		rejection = time.After(time.Until(rejectionTime))
	}
	select {
	case err := <-w.result:
		return err
	case <-rejection:
		return rpctypes.ErrGRPCRequestTooManyRequests
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *Turns) passTurn(connection uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countCall(connection, -1)
	next := t.queue.getNext()
	t.isTaken = next != nil
	if t.isTaken {
		t.queue.serveNext()
		next.result <- nil
	}
}

// HasConnection reports whether a call of connection waits.
func (t *Turns) HasConnection(connection uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.callCounts[connection] > 0
}

// HasOtherConnection reports whether a call of another connection waits.
func (t *Turns) HasOtherConnection(connection uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.callCounts) > 1 || len(t.callCounts) == 1 && t.callCounts[connection] == 0
}
