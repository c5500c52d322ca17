package api

import (
	"testing"
	"time"

	"steadykv/internal/frontend"
)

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
