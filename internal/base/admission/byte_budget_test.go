package admission

import (
	"testing"
	"testing/synctest"
)

func TestByteBudgetGrantsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewByteBudget(800)
		budget.Add(500)
		for _, byteCount := range []int64{2000, 10} {
			go func() { _ = budget.Reserve(t.Context(), byteCount) }()
			synctest.Wait()
		}
		if budget.TryReserve(1) {
			t.Error("TryReserve passed two waiting reservations")
		}
		for _, step := range []struct{ releasedBytes, expectedBytes int64 }{{0, 500}, {400, 2100}, {2000, 110}} {
			budget.Release(step.releasedBytes)
			synctest.Wait()
			if actual := budget.GetUsedBytes(); actual != step.expectedBytes {
				t.Errorf("%d bytes are used after a release of %d, expected %d", actual, step.releasedBytes, step.expectedBytes)
			}
		}
		if budget.IsExhausted(0) {
			t.Error("the budget is exhausted without a waiting reservation")
		}
		if budget.TryReserve(691) || !budget.TryReserve(690) {
			t.Error("TryReserve did not grant exactly the 690 free bytes")
		}
	})
}

func TestSharesLeaveQuarterOfMemory(t *testing.T) {
	for totalBytes := int64(256 << 20); totalBytes <= 1<<40; totalBytes *= 2 {
		limits := DivideMemory(totalBytes)
		sum := limits.StoreBytes + limits.LogBytes + limits.RequestBytes + limits.ResponseBytes + limits.WatchBytes + limits.WatcherBytes + limits.ConnectionBytes
		if sum != totalBytes/4*3 || limits.StoreBytes < totalBytes/4 {
			t.Errorf("DivideMemory(%d) = %+v, expected shares of three quarters, and at least one quarter for the store", totalBytes, limits)
		}
	}
}
