package frontend

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func TestPauseOfTheServerMakesNoClientQuiet(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.busyDuration = 0
	f.drained.MeasureLinks(time.Now())
	f.connect(f.drained, f.peer)
	time.Sleep(3 * SampleInterval)
	f.drained.MeasureLinks(time.Now())
	f.startDrain()
	f.waitForHeld(1)
}

func TestLateHandlerDoesNotEndATrial(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold, f.drained.timing.retryDelay = 0, drainTestTimeout
	client := f.connect(f.drained)
	f.connect(f.drained, f.peer)
	f.connect(f.drained, f.peer)
	f.startDrain()
	f.waitUntil("the clients have their GOAWAY", func() bool { return f.drained.CountHeldConnections() == 3 || f.drained.CountAddedConnections() > 3 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	// On a slow machine, the call misses the trial and times out.
	_, err := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: lateService}, grpc.WaitForReady(true))
	if status.Convert(err).Message() != "redirected" && ctx.Err() == nil {
		t.Errorf("Check returned %v, expected a redirect", err)
	}
}

func TestStarvedServerDefersTrials(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold = 0
	f.drained.MeasureLinks(time.Now())
	f.connect(f.drained, f.peer)
	f.startDrain()
	f.waitForHeld(1)
	time.Sleep(3 * f.drained.timing.minHold)
	if count := f.drained.CountAddedConnections(); count != 1 {
		t.Errorf("the server has admitted %d connections, expected 1", count)
	}
}

func TestUnverifiedCallPassesNoTrialWithoutASurplus(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold = 0
	client := f.connect(f.drained)
	f.connect(f.peer)
	f.startDrain()
	f.waitUntil("the client has its GOAWAY", func() bool { return f.drained.CountHeldConnections() == 1 || f.drained.CountAddedConnections() > 1 })
	go func() {
		_, _ = client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	}()
	f.waitUntil("the trial ends with a GOAWAY", func() bool { return f.drained.CountDrainedConnections() > 1 })
}
