package processors

import (
	"context"
	"runtime"
	"testing"
	"time"
)

func TestPolicyIsQuietOnlyAfterAWindowOfLowLoad(t *testing.T) {
	p := policy{minCount: MemberMinCount, limit: 12}
	for _, busy := range []Sample{{CoreCount: 0.8}, {CoreCount: 0.1, IsCongested: true}} {
		p.selectCount(busy)
		for sampleCount := range windowLength {
			if p.isQuiet() {
				t.Fatalf("isQuiet=true %d samples after %+v", sampleCount, busy)
			}
			p.selectCount(Sample{CoreCount: 0.5})
		}
		if !p.isQuiet() {
			t.Fatalf("isQuiet=false a window after %+v", busy)
		}
	}
}

func TestLongWorkEndsTheQuietStateAtOnce(t *testing.T) {
	count, now := 0, time.Now()
	q := quietState{setCount: func(next int) { count = next }}
	checkCount := func(situation string, expected int) {
		t.Helper()
		if count != expected {
			t.Fatalf("%s: count=%d, expected %d", situation, count, expected)
		}
	}
	q.applyCount(now, 3, true)
	checkCount("a quiet sample", 1)
	q.requireParallelUntil(now.Add(stallHoldDuration))
	checkCount("a stall", 3)
	q.requireParallelUntil(now.Add(samplePeriod))
	q.applyCount(now.Add(stallHoldDuration), 3, true)
	checkCount("a quiet sample after a stall and short work", 3)
	q.applyCount(now.Add(stallHoldDuration+samplePeriod), 3, true)
	checkCount("a quiet sample after the hold", 1)
	q.applyCount(now.Add(2*stallHoldDuration), 8, false)
	q.requireParallelUntil(now.Add(3 * stallHoldDuration))
	checkCount("long work after a busy sample", 8)
}

func TestSizingCountIgnoresTheQuietState(t *testing.T) {
	const limit = 6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	// An earlier test may have left a pending apply, which would restore its count.
	setCount(limit)
	setter.apply()
	defer sizingCount.Store(0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	Start(ctx, MemberMinCount)
	setCount(1)
	setter.apply()
	if count := GetSizingCount(); count != limit {
		t.Errorf("GetSizingCount()=%d on one processor, expected %d", count, limit)
	}
}
