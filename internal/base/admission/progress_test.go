package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPausedReaderOfTheLargestResponseStaysWhileNobodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newTestClients()
		paused := newTestConnection(clients)
		_, _ = clients.Responses.Reserve(t.Context(), &paused.Account, clients.GetMaxResponseBytes())
		paused.StartSend()
		time.Sleep(3 * progressInterval)
		if paused.isEvicted.Load() {
			t.Error("the connection was evicted without a waiting reservation")
		}
		clients.Responses.Add(&paused.Account, clients.GetMaxResponseBytes())
		time.Sleep(2 * progressInterval)
		if !paused.isEvicted.Load() {
			t.Error("the connection stays with unreserved responses beyond the budget")
		}
	})
}

func TestStalledConnectionsAboveTheirShareOfCallsAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newTestClients()
		var calls []*Call
		openCalls := func(maxCount int, hasRequests bool) *testConnection {
			conn := newTestConnection(clients)
			for call := new(Call); maxCount > 0 && call.Open(&conn.Account, CallWorking, 0) == nil; call, maxCount = new(Call), maxCount-1 {
				call.ExpectRequest()
				if hasRequests {
					call.FinishBody()
				}
				calls = append(calls, call)
			}
			return conn
		}
		busy, stalled, light := openCalls(2000, true), openCalls(1e6, false), openCalls(10, false)
		time.Sleep(2 * progressInterval)
		if busy.isEvicted.Load() || !stalled.isEvicted.Load() || light.isEvicted.Load() {
			t.Errorf("evicted: busy=%t stalled=%t light=%t, expected only stalled", busy.isEvicted.Load(), stalled.isEvicted.Load(), light.isEvicted.Load())
		}
		for _, call := range calls {
			call.Close()
		}
		time.Sleep(3 * progressInterval)
	})
}
