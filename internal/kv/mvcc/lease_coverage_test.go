package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// newLetterCoverage contains the single keys that do not start with excluded.
func newLetterCoverage(excluded byte, callCount *atomic.Int64) Coverage {
	return Coverage{ID: uint64(excluded), Cost: 1, Contains: func(keys keyrange.Range) bool {
		callCount.Add(1)
		return keys.IsSingleKey() && keys.Key[0] != excluded
	}}
}

// Other goroutines store results too, from scans during which the lease changes.
func TestCachedLeaseCoverageMatchesCheckOfEachKey(t *testing.T) {
	store, random := newTestStore(t, Config{BatchKeys: 4}), rand.New(rand.NewPCG(3, 0))
	var callCount atomic.Int64
	var isDone atomic.Bool
	var checkers sync.WaitGroup
	defer checkers.Wait()
	defer isDone.Store(true)
	for _, excluded := range []byte("xy") {
		checkers.Go(func() {
			for !isDone.Load() {
				store.AreLeaseKeysCovered(1, newLetterCoverage(excluded, &callCount))
			}
		})
	}
	counts := map[bool]int{}
	for range 10_000 {
		key := fmt.Sprint("a", random.IntN(200))
		if random.IntN(8) == 0 {
			key = string("xyz"[random.IntN(3)])
		}
		switch choice := random.IntN(1000); {
		case choice == 0:
			store.DeleteLeaseKeys(1)
		case choice < 200:
			store.mustApply(t, makeDelete(key, ""))
		default:
			store.putWithLease(t, key, 1+int64(choice%4/3))
		}
		excluded := "xyz"[random.IntN(3)]
		expected := !slices.ContainsFunc(store.GetLeaseKeys(1), func(key []byte) bool { return key[0] == excluded })
		if actual := store.AreLeaseKeysCovered(1, newLetterCoverage(excluded, &callCount)); actual != expected {
			t.Fatalf("the coverage without %c is %t, expected %t", excluded, actual, expected)
		}
		counts[expected]++
	}
	if min(counts[false], counts[true]) < 1000 {
		t.Errorf("the results were %v, expected at least 1000 of each", counts)
	}
}

func TestLeaseCoverageVisitsOnlyChangedKeys(t *testing.T) {
	const keyCount, changeCount, maxCallsPerCheck = 5000, 1000, 4
	store := newTestStore(t, Config{})
	store.putWithLease(t, "x", 1)
	for number := range keyCount {
		store.putWithLease(t, fmt.Sprint(number), 1)
	}
	var callCount atomic.Int64
	check := func() {
		if store.AreLeaseKeysCovered(1, newLetterCoverage('x', &callCount)) || !store.AreLeaseKeysCovered(1, newLetterCoverage('y', &callCount)) {
			t.Fatal("expected only the coverage without y to contain all keys")
		}
	}
	check()
	callCount.Store(0)
	for number := range changeCount {
		store.putWithLease(t, fmt.Sprint("new", number), 1)
		store.mustApply(t, makeDelete(fmt.Sprint(number), ""))
		check()
	}
	if maxCount := int64(2 * changeCount * maxCallsPerCheck); callCount.Load() > maxCount {
		t.Errorf("the checks visited %d keys, expected at most %d", callCount.Load(), maxCount)
	}
}

func TestClosedStoreCoversNoLease(t *testing.T) {
	// The first count gets no coverageCache.
	for _, keyCount := range []int{maxUncachedCoverageCost - 1, 200} {
		store := newTestStore(t, Config{BatchKeys: 1})
		store.putWithLease(t, "x", 1)
		for number := range keyCount {
			store.putWithLease(t, fmt.Sprint(number), 1)
		}
		startClosing := sync.OnceFunc(func() { go store.Close() })
		coverage := Coverage{Cost: 1, Contains: func(keys keyrange.Range) bool {
			startClosing()
			time.Sleep(time.Millisecond) // Close takes the lock at a yield before the key "x", which is visited last.
			return keys.IsSingleKey() && keys.Key[0] != 'x'
		}}
		if store.AreLeaseKeysCovered(1, coverage) {
			t.Errorf("%d keys: a check that Close interrupted reported the lease as covered", keyCount)
		}
		store.Close()
		if store.AreLeaseKeysCovered(1, coverage) {
			t.Errorf("%d keys: a check after Close reported the lease as covered", keyCount)
		}
	}
}
