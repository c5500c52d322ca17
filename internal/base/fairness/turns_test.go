package fairness

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestPrefixesTakeTurnsWhateverTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var calls sync.WaitGroup
		var order []string
		start := make(chan struct{})
		canceled, cancel := context.WithCancel(t.Context())
		for index, key := range append(slices.Repeat([]string{"/flood/key"}, 100), "/canceled/key", "/other/key") {
			ctx, class := t.Context(), Class{Key: []byte(key), Connection: uint64(index)}
			if key == "/canceled/key" {
				ctx = canceled
			}
			calls.Go(func() {
				_ = turns.RunInTurn(ctx, Turn{Connection: class.Connection, Cost: 1, GetFlow: func() Flow { return NewFlow(class) }}, func() error {
					<-start
					order = append(order, key)
					return nil
				})
			})
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		close(start)
		calls.Wait()
		if index := slices.Index(order, "/other/key"); index > 2 || len(order) != 101 || turns.HasOtherConnection(0) {
			t.Errorf("the other prefix had turn %d of %d, expected one of the first three of 101, and no call left", index, len(order))
		}
	})
}

// runScans offers five times the capacity in calls of sliceCount turns, and counts the calls by their result.
func runScans(t *testing.T, sliceCount int, duration time.Duration) (countsByError map[error]int) {
	const sliceDuration, timeout = 2 * time.Millisecond, 5 * time.Second
	var turns Turns
	var calls sync.WaitGroup
	var mutex sync.Mutex
	countsByError = map[error]int{}
	// A call keeps slot after its turn, as it does a processor.
	slot := make(chan struct{}, 1)
	for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(time.Duration(sliceCount) * sliceDuration / 5) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			var err error
			turn := Turn{Cost: 1, GetFlow: func() Flow { return NewFlow(Class{}) }, RejectionTime: time.Now().Add(timeout * 4 / 5)}
			for ; turn.EarlierCount < sliceCount && err == nil; turn.EarlierCount, turn.RejectionTime = turn.EarlierCount+1, (time.Time{}) {
				if err = turns.RunInTurn(ctx, turn, func() error { slot <- struct{}{}; return nil }); err == nil {
					time.Sleep(sliceDuration)
					<-slot
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			countsByError[cmp.Or(err, ctx.Err())]++
		})
	}
	calls.Wait()
	return countsByError
}

func TestOverloadOfScansKeepsItsThroughput(t *testing.T) {
	const duration = time.Minute
	for _, sliceCount := range []int{3, 50} {
		synctest.Test(t, func(t *testing.T) {
			capacity := int(duration/(2*time.Millisecond)) / sliceCount
			if counts := runScans(t, sliceCount, duration); counts[nil] < capacity*9/10 || counts[rpctypes.ErrGRPCRequestTooManyRequests] < 3*capacity {
				t.Errorf("sliceCount=%d: the results are %v, expected 90%% of %d served and most others refused", sliceCount, counts, capacity)
			}
		})
	}
}

func TestBurstOfScansWithinItsTimeoutIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if counts := runScans(t, 3, 900*time.Millisecond); len(counts) != 1 || counts[nil] != 750 {
			t.Errorf("the results are %v, expected 750 served calls", counts)
		}
	})
}

// Bug 2700.
func TestOverflowRejectsOnlyCallsWithSimilarTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortTimeout, longTimeout, longCallCount = time.Second, time.Minute, 2 * maxOverflowedCalls
		var turns Turns
		release, results := make(chan struct{}), make(chan error, 2*longCallCount)
		runCall := func(timeout time.Duration) error {
			turn := Turn{Cost: 1, GetFlow: func() Flow { return NewFlow(Class{}) }, RejectionTime: time.Now().Add(timeout)}
			return turns.RunInTurn(t.Context(), turn, func() error { <-release; return nil })
		}
		// The first short call overflows the flow, so the second is rejected on arrival.
		for _, expectedWait := range []time.Duration{shortTimeout, 0} {
			for range longCallCount {
				go func() { results <- runCall(longTimeout) }()
			}
			synctest.Wait()
			startTime := time.Now()
			if err := runCall(shortTimeout); err == nil || time.Since(startTime) != expectedWait {
				t.Errorf("the short call returned %v after %v, expected a rejection after %v", err, time.Since(startTime), expectedWait)
			}
		}
		close(release)
		rejectedCount := 0
		for range cap(results) {
			if <-results != nil {
				rejectedCount++
			}
		}
		if rejectedCount > 0 {
			t.Errorf("%d calls with a timeout of %v were rejected, expected 0", rejectedCount, longTimeout)
		}
	})
}
