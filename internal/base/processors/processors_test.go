package processors

import (
	"runtime"
	"testing"
)

func TestSelectCount(t *testing.T) {
	p := policy{count: initialCount, minCount: MemberMinCount, limit: 12}
	for i, step := range []struct {
		sample                     Sample
		repeatCount, expectedCount int
	}{
		{Sample{CoreCount: 0.1}, 1, MemberMinCount},
		{Sample{CoreCount: 3.5}, 1, 5},
		{Sample{CoreCount: 0.1}, windowLength - 1, 5},
		{Sample{CoreCount: 0.1}, 1, MemberMinCount},
		{Sample{CoreCount: 0.1, IsCongested: true, Duration: 2 * samplePeriod}, 1, MemberMinCount},
		{Sample{CoreCount: 0.1, IsCongested: true}, 1, MemberMinCount},
		{Sample{CoreCount: 0.1, IsCongested: true}, 1, 12},
		{Sample{CoreCount: 0.1, IsCongested: true, Duration: windowLength * samplePeriod}, 1, MemberMinCount},
		{Sample{CoreCount: 2, IsCongested: true}, 1, 12},
	} {
		for range step.repeatCount {
			p.selectCount(step.sample)
		}
		if p.count != step.expectedCount {
			t.Fatalf("step %d selected %d processors, expected %d", i, p.count, step.expectedCount)
		}
	}
}

func TestSelectCountStaysBelowMaximum(t *testing.T) {
	p := policy{count: initialCount, minCount: MemberMinCount, limit: 128}
	if count := p.selectCount(Sample{CoreCount: 100}); count != maxCount {
		t.Fatalf("selected %d processors, expected %d", count, maxCount)
	}
}

func TestThrottledProcessHasOneProcessorUntilItRecovers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	SetThrottled(true)
	setCount(5)
	setter.apply()
	throttledCount := runtime.GOMAXPROCS(0)
	SetThrottled(false)
	setter.apply()
	if count := runtime.GOMAXPROCS(0); throttledCount != 1 || count != 5 {
		t.Errorf("GOMAXPROCS was %d and then %d, expected 1 and 5", throttledCount, count)
	}
}
