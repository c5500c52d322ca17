package frontend

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/resolver"
)

// readUntilChecked makes reads, none of which may fail, until the checks of connectionCount connections are over.
func (f *drainFixture) readUntilChecked(connectionCount int, clients ...grpc_health_v1.HealthClient) {
	f.t.Helper()
	fetchConnectionCounts(f.t, f.drained.connectionCounts, f.peer.connectionCounts)
	f.drained.SetCheckTurn(0, 1)
	f.waitUntil("the endpoint checks are over", func() bool {
		for _, client := range clients {
			f.call(client, fmt.Sprint("read ", time.Now().UnixNano()))
		}
		return connectionCount == len(slices.DeleteFunc(f.drained.ListConnections(), func(conn *Connection) bool { return conn.client.check.count.Load() < maxCheckCount }))
	})
}

func TestEndpointCheckKeepsTheClientWithOneEndpointConnected(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.retryDelay = 600 * time.Millisecond
	// The counts are equal on both servers.
	single, client, _ := f.connect(f.drained), f.connect(f.drained, f.peer), f.connect(f.peer)
	for _, conn := range f.drained.ListConnections() {
		conn.RecordStream()
	}
	f.readUntilChecked(2, single, client)
	f.startDrain()
	f.waitForHeld(1)
	f.call(single, "")
	if f.drained.CountDrainedConnections() != 1 {
		t.Errorf("%d connections were drained, expected 1", f.drained.CountDrainedConnections())
	}
}

func TestEndpointCheckSkipsABalancer(t *testing.T) {
	f := newDrainFixture(t, false)
	f.connect(f.peer)
	f.readUntilChecked(1, f.newClient(resolver.State{Addresses: []resolver.Address{{Addr: f.drained.address}}}, grpc.WithAuthority("10.0.0.1:2379")))
	if check := &f.drained.ListConnections()[0].client.check; check.hasReturned.Load() || check.hasLeft.Load() {
		t.Error("a read through a balancer was refused")
	}
}

func TestOnlyOnePromptArrivalIsTheRetryOfARejectedRead(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalMilliseconds  []time.Duration
		hasReturned, hasLeft bool
	}{
		"another endpoint": {nil, false, true},
		"one endpoint":     {[]time.Duration{1}, true, false},
		"periodic reads":   {[]time.Duration{40}, false, false},
		"frequent reads":   {[]time.Duration{10, 20}, false, false},
	} {
		var check endpointCheck
		read := &rejectedRead{hash: 1, rejectionTime: time.Now()}
		for _, delay := range test.arrivalMilliseconds {
			read.recordRequest(read.rejectionTime.Add(delay*time.Millisecond), 1)
		}
		read.recordRequest(read.rejectionTime, 2)
		check.finishCheck(read, read.rejectionTime.Add(50*time.Millisecond))
		if check.hasReturned.Load() != test.hasReturned || check.hasLeft.Load() != test.hasLeft {
			t.Errorf("%s: hasReturned=%v and hasLeft=%v, expected %+v", name, check.hasReturned.Load(), check.hasLeft.Load(), test)
		}
	}
}

func TestCheckTurnsOfTwoServersAreApart(t *testing.T) {
	var servers [3]Frontend
	var lastTimes [len(servers)]time.Time
	for step := range 5000 {
		now := clockOrigin.Add(time.Duration(step) * time.Millisecond)
		for index := range servers {
			servers[index].SetCheckTurn(index, len(servers))
			if !servers[index].checkTurn.includesTime(now) {
				continue
			}
			for otherIndex, lastTime := range lastTimes {
				if otherIndex != index && now.Sub(lastTime) < checkTurnDuration/2 {
					t.Fatalf("server %d has its turn %v after server %d", index, now.Sub(lastTime), otherIndex)
				}
			}
			lastTimes[index] = now
		}
	}
	if index := slices.IndexFunc(lastTimes[:], time.Time.IsZero); index >= 0 {
		t.Errorf("server %d had no turn", index)
	}
}

func TestUncheckedClientWithAStreamStaysUntilItsNextCall(t *testing.T) {
	f := newDrainFixture(t, false)
	client := f.connect(f.drained, f.peer)
	f.drained.ListConnections()[0].RecordStream()
	f.startDrain()
	time.Sleep(100 * time.Millisecond)
	f.callUntilServed(client, f.drained, "redirect")
	f.waitForHeld(1)
}
