package frontend

import (
	"context"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/health/grpc_health_v1"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestUnreadCallsOfAStarvedServerAreRepeatedOnItsPeer(t *testing.T) {
	const callCount = 20
	f := newDrainFixture(t, true)
	if f.drained.poller == nil {
		t.Skip("this system has no poller")
	}
	client := f.connect(f.drained, f.peer)
	drainedCount, peerCount := f.drained.callCount.Load(), f.peer.callCount.Load()
	f.drained.config.PriorityGate.OpenUntil(time.Now().Add(-time.Millisecond))
	ctx, cancel := context.WithTimeout(t.Context(), drainTestTimeout)
	defer cancel()
	results := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := client.Check(ctx, new(grpc_health_v1.HealthCheckRequest))
			results <- err
		}()
	}
	f.waitUntil("the peer serves its share", func() bool { return f.peer.callCount.Load() >= peerCount+callCount/2 })
	f.startDrain()
	for range callCount {
		f.requireNoError(<-results)
	}
	if servedCount := f.drained.callCount.Load() - drainedCount; servedCount != 0 {
		t.Errorf("the server with a closed gate served %d calls, expected 0", servedCount)
	}
	f.drained.config.PriorityGate.OpenUntil(time.Time{})
	f.drained.EndDrain()
	f.callUntilServed(client, f.drained, "")
}

func TestStarvedServerExcludesNoWaitingCallOfAFleet(t *testing.T) {
	f := newDrainFixture(t, false)
	if f.drained.poller == nil {
		t.Skip("this system has no poller")
	}
	var clients [2]testhttp2.Client
	var connections []*Connection
	for index := range clients {
		clients[index] = testhttp2.Dial(t, f.drained.address)
		for !testhttp2.ReadFrame[*http2.SettingsFrame](t, clients[index]).IsAck() {
		}
		added := slices.DeleteFunc(f.drained.ListConnections(), func(conn *Connection) bool { return slices.Contains(connections, conn) })
		connections = append(connections, added...)
		f.waitUntil("the poller is idle", func() bool { return added[0].polled.getInterest() != 0 && !added[0].polled.isHandled.Load() })
	}
	gate := f.drained.config.PriorityGate
	gate.AddHold()
	defer gate.ReleaseHold()
	// The poller waits at the gate with the first connection.
	testhttp2.WriteRequest(clients[0].Framer, 1, grpc_health_v1.Health_Check_FullMethodName)
	f.waitUntil("the poller has the first call", connections[0].polled.isHandled.Load)
	testhttp2.WriteRequest(clients[1].Framer, 1, grpc_health_v1.Health_Check_FullMethodName)
	f.waitUntil("the second call has arrived", func() bool { return slices.Contains(f.drained.poller.listReadable(), connections[1]) })

	d := &drain{frontend: f.drained.Frontend, ctx: t.Context()}
	d.holds.initialize()
	d.drainStarvedConnections(slices.Repeat(connections, maxBurstConnections))
	if goAway := testhttp2.ReadFrame[*http2.GoAwayFrame](t, clients[1]); goAway.LastStreamID != 1 {
		t.Errorf("LastStreamID=%d, expected a final GOAWAY that includes the waiting call", goAway.LastStreamID)
	}
	if connections[1].polled.getInterest()&readable == 0 {
		t.Error("the poller no longer reads the drained connection")
	}
}
