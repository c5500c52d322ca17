package api

import (
	"context"
	"math"
	"runtime"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/mvcc"
)

const (
	// minReservedBytes is the size from which a response is reserved before it is built.
	minReservedBytes = 256 << 10
	// smallBudgetDivisor sizes the budget of small responses, relative to that of
	// large ones, and smallResponseDivisor the largest small response.
	smallBudgetDivisor   = 4
	smallResponseDivisor = 64
)

// responseMemory bounds the responses that are being built or that clients have not
// read. Watch and keepalive streams have their own bounds. See journal/overload.md.
type responseMemory struct {
	// Small responses have a separate budget, so that pages do not wait for whole lists.
	small, large *byteBudget
	// buildSlots bounds the processors that build reserved responses.
	buildSlots  chan struct{}
	searchSlots searchSlots
	// onStall is called before a connection is closed.
	onStall       func(conn *connection, unsentBytes int64)
	progressBatch progressBatch
}

func newResponseMemory(limitBytes int64, onStall func(*connection, int64)) *responseMemory {
	return &responseMemory{
		small: newByteBudget(limitBytes / smallBudgetDivisor), large: newByteBudget(limitBytes),
		buildSlots: make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2)), searchSlots: newSearchSlots(), onStall: onStall,
	}
}

func (m *responseMemory) selectBudget(byteCount int64) *byteBudget {
	if byteCount > m.large.limitBytes/smallResponseDivisor {
		return m.large
	}
	return m.small
}

// reservation is the memory of a response that is being built. The zero value holds none.
type reservation struct {
	budget    *byteBudget
	byteCount int64
	// buildSlots is nil unless the reservation holds one.
	buildSlots chan struct{}
}

func (r reservation) release() {
	if r.budget != nil {
		r.budget.release(r.byteCount)
	}
	if r.buildSlots != nil {
		<-r.buildSlots
	}
}

// reserve waits until there is memory for a response of byteCount bytes.
func (m *responseMemory) reserve(ctx context.Context, byteCount int64) (reservation, error) {
	if byteCount < minReservedBytes {
		return reservation{}, nil
	}
	budget := m.selectBudget(byteCount)
	if err := budget.reserve(ctx, byteCount); err != nil {
		return reservation{}, err
	}
	return reservation{budget: budget, byteCount: byteCount}, nil
}

// reserveRead also waits for a processor, and refuses a response that gRPC cannot send.
func (m *responseMemory) reserveRead(ctx context.Context, size mvcc.RangeSize) (reservation, error) {
	if size.MinEncodedBytes > math.MaxInt32 {
		return reservation{}, status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", size.MinEncodedBytes, math.MaxInt32)
	}
	reserved, err := m.reserve(ctx, size.MemoryBytes)
	if reserved.budget == nil {
		return reserved, err
	}
	select {
	case m.buildSlots <- struct{}{}:
		reserved.buildSlots = m.buildSlots
		return reserved, nil
	case <-ctx.Done():
		reserved.release()
		return reservation{}, ctx.Err()
	}
}
