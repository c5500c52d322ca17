package api

import (
	"runtime"
	"testing"
	"time"

	"steadykv/internal/processors"
)

func TestOverloadGuardShedsOnlyDuringCongestion(t *testing.T) {
	limit := int64(max(minOnsetCalls, onsetCallsPerProcessor*runtime.GOMAXPROCS(0)))
	var guard overloadGuard
	now := time.Now()
	for i, step := range []struct {
		elapsed               time.Duration
		requestCount          int64
		isCongested, expected bool
	}{
		{0, 10 * limit, false, false},
		{congestionSamplePeriod, 10 * limit, true, false},
		{congestionSamplePeriod, 10 * limit, false, false},
		{minCongestionDuration, 10 * limit, true, false},
		{minCongestionDuration, limit - 1, true, false},
		{0, limit + 1, true, true},
		{congestionHoldTime / 2, limit + 1, false, true},
		{congestionHoldTime / 2, limit + 1, false, false},
	} {
		now = now.Add(step.elapsed)
		guard.takeSample = func() processors.Sample { return processors.Sample{IsCongested: step.isCongested} }
		guard.callCount.Store(step.requestCount)
		if actual := guard.shouldShed(now); actual != step.expected {
			t.Errorf("step %d: shouldShed returned %t, expected %t", i, actual, step.expected)
		}
	}
}
