package frontend

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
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
