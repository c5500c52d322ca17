package member

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrentLeaseListingsShareCurrentResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, listingDuration = 400, time.Second
		lister, origin := newLeaseLister(), time.Now()
		var runningCount, listingCount atomic.Int32
		listIDs := func(context.Context) ([]int64, error) {
			listingCount.Add(1)
			if runningCount.Add(1) > 1 {
				t.Error("two listings run at once")
			}
			defer runningCount.Add(-1)
			defer time.Sleep(listingDuration)
			return []int64{int64(time.Since(origin))}, nil
		}
		var callers sync.WaitGroup
		for i := range callerCount {
			callers.Go(func() {
				requestOffset := time.Duration(i) * 7 * time.Millisecond
				time.Sleep(requestOffset)
				if ids, err := lister.getIDs(t.Context(), listIDs); err != nil || time.Duration(ids[0]) < requestOffset {
					t.Errorf("a call at %v got the listing of %v, error = %v", requestOffset, ids, err)
				}
			})
		}
		callers.Wait()
		if listingCount.Load() > 4 {
			t.Errorf("%d callers within 3 s caused %d listings of 1 s each", callerCount, listingCount.Load())
		}
	})
}
