package api

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/mvcc"
)

func TestByteBudgetGrantsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newByteBudget(800)
		budget.add(500)
		for _, byteCount := range []int64{2000, 10} {
			go func() { _ = budget.reserve(t.Context(), byteCount) }()
			synctest.Wait()
		}
		for _, step := range []struct{ releasedBytes, expectedBytes int64 }{{0, 500}, {400, 2100}, {2000, 110}} {
			budget.release(step.releasedBytes)
			synctest.Wait()
			if actual := budget.usedBytes.Load(); actual != step.expectedBytes {
				t.Errorf("%d bytes are used after a release of %d, expected %d", actual, step.releasedBytes, step.expectedBytes)
			}
		}
		if budget.isExhausted() {
			t.Error("the budget is exhausted without a waiting reservation")
		}
	})
}

func TestLargeResponsesDoNotDelaySmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limitBytes = 1 << 30
		memory := newResponseMemory(limitBytes, nil)
		memory.large.add(limitBytes)
		ctx, cancel := context.WithTimeout(t.Context(), progressInterval)
		defer cancel()
		if _, err := memory.reserveRead(ctx, mvcc.RangeSize{MemoryBytes: limitBytes / smallResponseDivisor}); err != nil {
			t.Errorf("a small response failed: %v", err)
		}
		if _, err := memory.reserveRead(ctx, mvcc.RangeSize{MinEncodedBytes: math.MaxInt32 + 1}); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("a response above gRPC's limit returned %v, expected ResourceExhausted", err)
		}
		if _, err := memory.reserveRead(ctx, mvcc.RangeSize{MemoryBytes: limitBytes / 2}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a large response returned %v, expected it to wait", err)
		}
	})
}
