package admission

import (
	"context"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/wait"
)

// ByteBudget counts bytes against a limit. Reservations that do not fit wait in FIFO order.
type ByteBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// waitingCount is the number of reservations that have not been granted.
	waitingCount atomic.Int64
	// turn is held by the first waiting reservation, which released wakes.
	turn, released chan struct{}
}

// NewByteBudget returns an unused budget of limitBytes.
func NewByteBudget(limitBytes int64) *ByteBudget {
	return &ByteBudget{limitBytes: limitBytes, turn: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// TryReserve adds byteCount if it fits and no reservation waits. A byteCount near or
// above the limit fits while at most an eighth of the budget is used.
func (b *ByteBudget) TryReserve(byteCount int64) bool {
	return b.waitingCount.Load() == 0 && b.addIfFits(byteCount)
}

func (b *ByteBudget) addIfFits(byteCount int64) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if usedBytes > max(b.limitBytes-byteCount, b.limitBytes/8) {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+byteCount) {
			return true
		}
	}
}

// Reserve waits until byteCount fits, as for TryReserve, and adds it. It fails only if ctx
// ends. A caller that already holds a part of the budget can deadlock with others that do.
func (b *ByteBudget) Reserve(ctx context.Context, byteCount int64) error {
	if b.TryReserve(byteCount) {
		return nil
	}
	b.waitingCount.Add(1)
	defer b.waitingCount.Add(-1)
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !b.addIfFits(byteCount) {
		select {
		case <-b.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Add counts bytes that are already allocated, even beyond the limit.
func (b *ByteBudget) Add(byteCount int64) { b.usedBytes.Add(byteCount) }

// Release returns bytes of TryReserve, Reserve or Add.
func (b *ByteBudget) Release(byteCount int64) {
	b.usedBytes.Add(-byteCount)
	if b.waitingCount.Load() > 0 {
		wait.Notify(b.released)
	}
}

// IsExhausted reports whether a reservation waits or the limit is exceeded by over toleratedBytes.
func (b *ByteBudget) IsExhausted(toleratedBytes int64) bool {
	return b.waitingCount.Load() > 0 || b.usedBytes.Load() > b.limitBytes+toleratedBytes
}

// GetLimitBytes returns the limit.
func (b *ByteBudget) GetLimitBytes() int64 { return b.limitBytes }

// GetUsedBytes returns the bytes that have not been released.
func (b *ByteBudget) GetUsedBytes() int64 { return b.usedBytes.Load() }
