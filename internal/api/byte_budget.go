package api

import (
	"context"
	"sync/atomic"

	"steadykv/internal/wait"
)

// byteBudget counts bytes against a limit, and makes reservations wait in FIFO order.
type byteBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// waitingCount is the number of reservations that have not been granted.
	waitingCount atomic.Int64
	// turn is held by the first waiting reservation, which released wakes.
	turn, released chan struct{}
}

func newByteBudget(limitBytes int64) *byteBudget {
	return &byteBudget{limitBytes: limitBytes, turn: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// reserve waits until byteCount fits, and adds it. A byteCount near or above the
// limit fits once the budget is nearly unused.
func (b *byteBudget) reserve(ctx context.Context, byteCount int64) error {
	b.waitingCount.Add(1)
	defer b.waitingCount.Add(-1)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for b.usedBytes.Load() > max(b.limitBytes-byteCount, b.limitBytes/8) {
		select {
		case <-b.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	b.add(byteCount)
	return nil
}

// add counts bytes that are already allocated, even beyond the limit.
func (b *byteBudget) add(byteCount int64) { b.usedBytes.Add(byteCount) }

func (b *byteBudget) release(byteCount int64) {
	b.usedBytes.Add(-byteCount)
	if b.waitingCount.Load() > 0 {
		wait.Notify(b.released)
	}
}

func (b *byteBudget) isExhausted() bool {
	return b.waitingCount.Load() > 0 || b.usedBytes.Load() > b.limitBytes
}
