package api

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"steadykv/internal/frontend"
)

// TestRetryTrackerDetectsOnlyASoleEndpoint simulates one minute of a client whose
// requests are half unique and half identical, and are retried after 25 ms.
func TestRetryTrackerDetectsOnlyASoleEndpoint(t *testing.T) {
	const retryMillis, durationMillis = 25, 60000
	for _, endpointCount := range []int{1, 3, 5} {
		for _, periodMillis := range []int{1, 5} {
			random := rand.New(rand.NewPCG(uint64(periodMillis), uint64(endpointCount)))
			var tracker retryTracker
			arrivals := make(map[int][]uint64)
			firstServedMillis := durationMillis
			for millis := range durationMillis {
				if millis%periodMillis == 0 {
					arrivals[millis] = append(arrivals[millis], random.Uint64()*random.Uint64N(2))
				}
				for _, id := range arrivals[millis] {
					switch {
					case random.IntN(endpointCount) != 0:
					case tracker.shouldDeflect(time.UnixMilli(int64(millis)), "Range", binary.AppendUvarint(nil, id)):
						arrivals[millis+retryMillis] = append(arrivals[millis+retryMillis], id)
					default:
						firstServedMillis = min(firstServedMillis, millis)
					}
				}
			}
			if endpointCount == 1 && firstServedMillis > 100 || endpointCount > 1 && firstServedMillis < durationMillis {
				t.Errorf("%d endpoints, a request every %d ms: one was served after %d ms", endpointCount, periodMillis, firstServedMillis)
			}
		}
	}
}

func TestDrainPolicy(t *testing.T) {
	var policy drainPolicy
	now := time.Unix(1e9, 0)
	run := func(duration time.Duration, input drainInput, isDrainExpected bool) {
		t.Helper()
		for end := now.Add(duration); now.Before(end); now = now.Add(frontend.LossSampleInterval) {
			policy.update(now, input)
		}
		if policy.isDrained != isDrainExpected {
			t.Fatalf("after %v of %+v, isDrained is %v", duration, input, policy.isDrained)
		}
	}
	lossy, recovered := drainInput{isLocalFault: true, hasPeerLoss: true, isPermitted: true}, drainInput{isPermitted: true}
	run(time.Second, drainInput{isLocalFault: true, hasPeerLoss: true}, false)
	run(2*frontend.LossSampleInterval, lossy, true)
	run(time.Minute, drainInput{hasPeerLoss: true, isPermitted: true}, true)
	run(frontend.LossSampleInterval, recovered, false)

	// A repeat lasts twice as long.
	run(2*frontend.LossSampleInterval, lossy, true)
	run(minDrainDuration+time.Second, recovered, true)
	run(minDrainDuration, recovered, false)

	// The drain ends at once when too few other members remain.
	run(2*frontend.LossSampleInterval, lossy, true)
	run(frontend.LossSampleInterval, drainInput{hasPeerLoss: true}, false)

	run(2*maxDrainDuration, recovered, false)
	run(2*frontend.LossSampleInterval, drainInput{isLocalFault: true, isPermitted: true}, true)
	run(unobservedDrainDuration-time.Second, recovered, true)
	run(2*time.Second, recovered, false)
}

func TestGoAwayTimeoutGrowsWhenFewConnectionsStall(t *testing.T) {
	for stalledCount, expected := range map[int]time.Duration{10: goAwayTimeout, 5: 2 * goAwayTimeout, 1: maxGoAwayTimeout} {
		var timeout time.Duration
		for budget := (goAwayBudget{connectionCount: 10}); budget.spend(stalledCount); {
			timeout += frontend.LossSampleInterval
		}
		if timeout != expected {
			t.Errorf("timeout=%v with %d of 10 connections stalled, expected %v", timeout, stalledCount, expected)
		}
	}
}
