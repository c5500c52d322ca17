package proxy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/fairness"
)

// Each call takes 150 ms. The window follows that at once only if the cluster is its cause.
func TestOwnDelayDoesNotOpenTheWindow(t *testing.T) {
	const callerCount, latency, duration = 4000, 150 * time.Millisecond, 1500 * time.Millisecond
	countWaitingCalls := func(isCongested bool) (waitingCount int64) {
		synctest.Test(t, func(t *testing.T) {
			remote := new(remoteCluster)
			gate := fairness.NewGate(remote)
			makeCall := func(latency time.Duration) {
				call := &fairness.Call{Class: fairness.Class{Kind: fairness.KindWrite, Cost: fairness.CallCost}, Source: new(fairness.Source)}
				if gate.Enter(t.Context(), call, func() string { return "" }, func() {}) == nil {
					time.Sleep(latency)
					gate.Leave(call, true)
				}
			}
			for range 20 {
				makeCall(5 * time.Millisecond)
			}
			if isCongested {
				remote.recordOwnDelay(time.Now())
			}
			var callers sync.WaitGroup
			endTime := time.Now().Add(duration + latency)
			for range callerCount {
				callers.Go(func() {
					for time.Now().Before(endTime) {
						makeCall(latency)
					}
				})
			}
			time.Sleep(duration)
			waitingCount = gate.CountWaiting()
			callers.Wait()
		})
		return waitingCount
	}
	const maxSmallWindowCalls = 256
	if count := callerCount - countWaitingCalls(true); count > maxSmallWindowCalls {
		t.Errorf("%d calls were in flight after a congestion of the proxy, expected at most %d", count, maxSmallWindowCalls)
	}
	if count := callerCount - countWaitingCalls(false); count <= maxSmallWindowCalls {
		t.Errorf("%d calls were in flight to a slow cluster, expected over %d", count, maxSmallWindowCalls)
	}
}
