package admission

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type testConnection struct {
	Account
	writtenBytes atomic.Int64
	isEvicted    atomic.Bool
}

func (c *testConnection) GetWrittenBytes() int64 { return c.writtenBytes.Load() }
func (c *testConnection) Evict(error)            { c.isEvicted.Store(true) }

// newTestClients has 2 GiB and one processor slot.
func newTestClients() *Clients {
	return NewClients(DivideMemory(2<<30), &Descriptors{Clients: NewBudget(1000)}, 2)
}

func newTestConnection(clients *Clients) *testConnection {
	conn := new(testConnection)
	conn.Initialize(clients, conn)
	return conn
}

func TestReservationWaitsOnlyForItsOwnSizeClass(t *testing.T) {
	clients := newTestClients()
	greedy, other := newTestConnection(clients), newTestConnection(clients)
	for _, step := range []struct{ exhaustedBytes, admittedBytes int64 }{{100 << 20, 4 << 20}, {MaxSmallBytes, MaxSmallBytes}} {
		for isReserved := true; isReserved; {
			_, isReserved = clients.Responses.TryReserve(&greedy.Account, step.exhaustedBytes)
		}
		if _, isReserved := clients.Responses.TryReserve(&other.Account, step.admittedBytes); !isReserved {
			t.Errorf("%d bytes wait behind reservations of %d", step.admittedBytes, step.exhaustedBytes)
		}
	}
	if usedBytes := clients.Responses.GetUsedBytes(); usedBytes > 256<<20 {
		t.Errorf("%d bytes are used, which exceeds the limit", usedBytes)
	}
}

func TestConnectionsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newTestClients()
		greedy, other := newTestConnection(clients), newTestConnection(clients)
		arrivals := append(slices.Repeat([]*testConnection{greedy}, 10), other)
		grants := make(chan *testConnection)
		for _, conn := range arrivals {
			go func() {
				reserved, _ := clients.Responses.Reserve(t.Context(), &conn.Account, 100<<20)
				grants <- conn
				reserved.Release()
			}()
			synctest.Wait()
		}
		for i := range arrivals {
			if isOther := <-grants == other; isOther != (i == 2) {
				t.Errorf("grant %d went to the wrong connection, expected the second connection after one held and one waiting reservation", i)
			}
		}
	})
}

func TestGreedyConnectionsLeaveCallsToOthers(t *testing.T) {
	clients := newTestClients()
	var calls []*Call
	for i := range 200 {
		conn := newTestConnection(clients)
		for call := new(Call); call.Open(&conn.Account, CallClass(i)%callClassCount, 0) == nil; call = new(Call) {
			calls = append(calls, call)
		}
	}
	newcomer := newTestConnection(clients)
	for class, callCount := range map[CallClass]int{CallWorking: 8, CallSession: 8, CallWaiting: 1} {
		for range callCount {
			calls = append(calls, new(Call))
			if err := calls[len(calls)-1].Open(&newcomer.Account, class, 0); err != nil {
				t.Fatalf("a call of class %d was refused after %d others: %v", class, len(calls), err)
			}
		}
	}
	if usedBytes := clients.GetConnectionBytes(); usedBytes > clients.connectionLimitBytes {
		t.Errorf("%d bytes are used, expected at most %d", usedBytes, clients.connectionLimitBytes)
	}
	for _, call := range calls {
		call.Close()
	}
	if usedBytes := clients.GetConnectionBytes(); usedBytes != 0 {
		t.Errorf("%d bytes are used after all calls were closed", usedBytes)
	}
}

func TestOnlyStalledConnectionsThatBlockOthersAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newTestClients()
		stalled, reading, unrelated := newTestConnection(clients), newTestConnection(clients), newTestConnection(clients)
		for conn, byteCount := range map[*testConnection]int64{stalled: 70 << 20, reading: 70 << 20, unrelated: 1 << 20} {
			clients.Responses.Add(&conn.Account, byteCount)
			conn.StartSend()
		}
		for _, hasWaiter := range []bool{false, true} {
			if hasWaiter {
				go func() { _, _ = clients.Responses.Reserve(t.Context(), &reading.Account, 70<<20) }()
			}
			for range 5 {
				reading.writtenBytes.Add(minProgressBytes)
				time.Sleep(time.Second)
			}
			if stalled.isEvicted.Load() != hasWaiter || reading.isEvicted.Load() || unrelated.isEvicted.Load() {
				t.Errorf("hasWaiter=%t: the wrong connections were evicted", hasWaiter)
			}
		}
		reading.FinishSend()
		unrelated.FinishSend()
		time.Sleep(2 * progressInterval)
	})
}

func TestProcessorIsSharedInTimeSlices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := &newTestConnection(newTestClients()).Account
		var first, second Processor
		_ = first.Acquire(t.Context(), account)
		ctx, cancel := context.WithTimeout(t.Context(), timeSlice)
		defer cancel()
		if err := second.Acquire(ctx, account); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the second call got the result %v, expected it to wait", err)
		}
		go func() { _ = second.Acquire(t.Context(), account) }()
		synctest.Wait()
		startTime := time.Now()
		_ = first.Acquire(t.Context(), account)
		if time.Since(startTime) != maxSlotDuration {
			t.Errorf("the first call waited %v for a blocked one, expected %v", time.Since(startTime), maxSlotDuration)
		}
		first.Release()
	})
}

func TestOnlyConnectionsFarBelowTheMeanAreLight(t *testing.T) {
	clients := newTestClients()
	openCalls := func(callCount int) *testConnection {
		conn := newTestConnection(clients)
		for range callCount {
			_ = new(Call).Open(&conn.Account, CallWorking, 0)
		}
		return conn
	}
	first, second := openCalls(1), openCalls(1)
	if first.IsLight() || second.IsLight() {
		t.Error("one of two equal connections is light")
	}
	if openCalls(100).IsLight() || !first.IsLight() {
		t.Error("expected the connection with 1 call to be light, and not the one with 100")
	}
}

func TestBurstOfCallsFitsBesideConnectionsThatNeverRelease(t *testing.T) {
	const lightCount, greedyCount, burstCount = 150, 50, 20
	clients := newTestClients()
	for range lightCount {
		_ = new(Call).Open(&newTestConnection(clients).Account, CallWorking, 0)
	}
	for i := range greedyCount + 1 {
		conn, callCount := newTestConnection(clients), 0
		for new(Call).Open(&conn.Account, CallWorking, 0) == nil {
			callCount++
		}
		if callCount < burstCount {
			t.Fatalf("connection %d opened %d calls, expected at least %d", i, callCount, burstCount)
		}
	}
}
