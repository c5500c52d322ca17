package fairness

import (
	"context"
	"sync"
)

// Turns lets one call at a time wait for a resource with a FIFO queue, which thus serves flows fairly. The zero value is ready for use.
type Turns struct {
	mutex   sync.Mutex
	isTaken bool
	queue   queue
	// callCounts has the number of calls in RunInTurn, by connection.
	callCounts map[uint64]int
}

// RunInTurn calls wait in the turn of a call on connection that needs cost of the resource. It calls getFlow only if the turn is taken.
func (t *Turns) RunInTurn(ctx context.Context, connection uint64, getFlow func() Flow, cost int64, wait func() error) error {
	t.mutex.Lock()
	t.countCall(connection, 1)
	wasTaken := t.isTaken
	t.isTaken = true
	t.mutex.Unlock()
	if wasTaken && !t.waitForTurn(ctx, connection, getFlow(), cost) {
		return ctx.Err()
	}
	defer t.passTurn(connection)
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

func (t *Turns) waitForTurn(ctx context.Context, connection uint64, flow Flow, cost int64) (hasTurn bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isTaken {
		t.isTaken = true
		return true
	}
	waiting := newWaiter(cost)
	t.queue.add(&flow, waiting)
	t.mutex.Unlock()
	select {
	case <-waiting.result: //nolint:errcheck // passTurn sends nil.
	case <-ctx.Done():
	}
	t.mutex.Lock()
	if waiting.leaf == nil {
		return true
	}
	t.queue.remove(waiting)
	t.countCall(connection, -1)
	return false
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

// HasOtherConnection reports whether a call of another connection waits.
func (t *Turns) HasOtherConnection(connection uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.callCounts) > 1 || len(t.callCounts) == 1 && t.callCounts[connection] == 0
}
