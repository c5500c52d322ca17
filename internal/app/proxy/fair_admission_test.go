package proxy

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/pool"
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

// A client that does not read prolongs that wait. See bug 1140.
func TestScansThatWaitForMemoryLeaveTheGate(t *testing.T) {
	const responseBytes, scanCount = 1 << 20, 300
	synctest.Test(t, func(t *testing.T) {
		descriptors := &admission.Descriptors{Clients: admission.NewBudget(1)}
		s := &service{clients: admission.NewClients(admission.Limits{ResponseBytes: responseBytes, ConnectionBytes: 1 << 20}, descriptors, 1)}
		s.gate = fairness.NewGate(&s.remote)
		from := s.newInternalCaller(nil)
		s.clients.Responses.Add(from.account, admission.MaxSmallBytes)
		s.clients.Responses.Add(from.account, admission.MaxSmallBytes)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range scanCount {
			c := &call{caller: *from, service: s, ctx: ctx}
			gated := &fairness.Call{Class: fairness.Class{Kind: fairness.KindScan, Cost: maxShortScanBytes}, Source: &from.account.Source}
			go func() {
				_, err := c.callBehindGate(gated, nil, func([]byte) (*pool.Buffer, error) {
					_, err := c.waitForMemory(admission.MaxSmallBytes)
					return nil, err
				})
				if err == nil {
					t.Error("a scan got memory, expected a wait until its cancellation")
				}
			}()
		}
		synctest.Wait()
		if waitingCount := s.gate.CountWaiting(); waitingCount != 0 {
			t.Errorf("%d calls wait in the gate behind scans that wait for memory, expected 0", waitingCount)
		}
	})
}
