package proxy

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/fairness"
)

func newListTurn(key string, rejectionTime time.Time) fairness.Turn {
	return fairness.Turn{Cost: scanBudgetBytes, RejectionTime: rejectionTime, GetFlow: func() fairness.Flow {
		return fairness.NewFlow(fairness.Class{Key: []byte(key)})
	}}
}

func TestListOfAnotherPrefixOvertakesAFloodOfLists(t *testing.T) {
	const listCount, listDuration, timeout = 1000, 100 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		budget, results := newScanBudget(), make(chan error, listCount)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var flood sync.WaitGroup
		for range listCount {
			flood.Go(func() {
				reserved, err := budget.reserve(ctx, newListTurn("/flood/", fairness.GetRejectionTime(ctx, time.Now())))
				if results <- err; err == nil {
					time.Sleep(listDuration)
					reserved.release()
				}
			})
		}
		synctest.Wait()
		if len(results) != minConcurrentScans {
			t.Errorf("%d lists have started, expected %d", len(results), minConcurrentScans)
		}
		startTime := time.Now()
		reserved, err := budget.reserve(ctx, newListTurn("/registry/", time.Time{}))
		if duration := time.Since(startTime); err != nil || duration > listDuration {
			t.Errorf("the other list waited for %v with the error %v, expected at most %v", duration, err, listDuration)
		}
		reserved.release()
		flood.Wait()
		for range listCount {
			if err := <-results; err != nil && !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				t.Fatalf("a list failed with %v, expected a rejection before its deadline", err)
			}
		}
	})
}

func TestSlowScansReleaseTheirBudgetOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startTime := newScanBudget(), time.Now()
		reservations := make([]scanReservation, minConcurrentScans+1)
		for index := range reservations {
			reservations[index], _ = budget.reserve(t.Context(), newListTurn("/slow/", time.Time{}))
		}
		if duration := time.Since(startTime); duration != maxScanHoldDuration {
			t.Errorf("the last scan waited for %v, expected %v", duration, maxScanHoldDuration)
		}
		synctest.Wait()
		for _, reserved := range reservations {
			reserved.release()
			reserved.release()
		}
		if usedBytes := budget.bytes.GetUsedBytes(); usedBytes != 0 {
			t.Errorf("%d bytes remain reserved, expected 0", usedBytes)
		}
	})
}

func TestOnlyAScanWithSmallAndFastResponsesIsShort(t *testing.T) {
	request, _ := proto.Marshal(&pb.RangeRequest{Limit: 10})
	sizes := new(responseSizes)
	requireShort := func(expected bool, history string) {
		t.Helper()
		if byteCount := sizes.findSize(pb.KV_Range_FullMethodName, []byte("/pods/next"), request).predictBytes(); byteCount <= maxShortScanBytes != expected {
			t.Errorf("the prediction after %s is %d bytes, expected isShort=%t", history, byteCount, expected)
		}
	}
	size := sizes.findSize(pb.KV_Range_FullMethodName, []byte("/pods/first"), request)
	requireShort(false, "no response")
	size.recordResponse(1000, time.Millisecond)
	requireShort(true, "a small response")
	size.recordResponse(1000, time.Second)
	requireShort(false, "a slow response")
	size.recordResponse(1<<20, time.Millisecond)
	size.recordResponse(1000, time.Millisecond)
	requireShort(false, "the last page of a long list")
}
