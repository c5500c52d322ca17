package scenario

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	lossSpikeProbability = 0.2
	lossSpikeDuration    = 2 * time.Second
	quorumLossDuration   = 3 * time.Second
)

// ListTriggers returns the scenarios that end by themselves. What matters about
// them is how soon the cluster recovers.
func ListTriggers() []Scenario {
	return []Scenario{
		{Name: "rolling-restart", Description: "SIGTERM and restart of each member, as soon as the previous one is ready",
			IsTrigger: true, IsClusterWide: true, mechanism: "signal", needsTestbed: true, run: restartEachMember},
		{Name: "leader-change", Description: "MoveLeader to the next member", IsTrigger: true, mechanism: "request", run: moveLeaderToNextMember},
		{Name: "loss-spike", Description: "20% loss on every peer link and client link for 2 s", IsTrigger: true, IsClusterWide: true, run: newSpike(lossSpikeDuration),
			fault: testbed.Fault{Link: transport.LinkFault{LossOut: lossSpikeProbability}, Network: testbed.NetworkFault{ClientLoss: lossSpikeProbability}}},
		{Name: "quorum-loss", Description: "every peer link drops everything for 3 s", IsTrigger: true, IsClusterWide: true, run: newSpike(quorumLossDuration),
			fault: testbed.Fault{Link: transport.LinkFault{BlockedOut: allPeers}}},
	}
}

// NewIdleScenario returns a scenario that injects nothing and lasts for duration.
func NewIdleScenario(name, description string, duration time.Duration) Scenario {
	return Scenario{Name: name, Description: description, IsTrigger: true, mechanism: "-",
		run: func(ctx context.Context, _ *injection) error { return wait.Sleep(ctx, duration) }}
}

func restartEachMember(ctx context.Context, i *injection) error {
	for _, faultTarget := range i.faultTargets {
		if err := i.testbed.Terminate(faultTarget); err != nil {
			return err
		}
		if err := i.restoreMembers(ctx, []int{faultTarget}, false); err != nil {
			return err
		}
		if err := i.waitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func moveLeaderToNextMember(ctx context.Context, i *injection) error {
	return i.moveLeader(ctx, i.leader, (i.leader+1)%len(i.getEndpoints()))
}

// newSpike returns a Scenario.run that sets the fault for duration.
func newSpike(duration time.Duration) func(context.Context, *injection) error {
	return func(ctx context.Context, i *injection) error {
		if err := i.setFaults(ctx, i.faultTargets, i.fault); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, duration); err != nil {
			return err
		}
		return i.setFaults(ctx, i.faultTargets, testbed.Fault{})
	}
}
