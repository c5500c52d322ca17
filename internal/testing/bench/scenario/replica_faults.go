package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// ListReplicaScenarios returns the faults that need Target.ReplicaCount.
func ListReplicaScenarios() []Scenario {
	kill := func(replica *localcluster.Member) error { return replica.Signal(os.Kill) }
	return []Scenario{
		newReplicaScenario("kill-replicas", "SIGKILL to a third of the replicas", kill, (*localcluster.Member).Restart),
		newReplicaScenario("freeze-replicas", "SIGSTOP to a third of the replicas", (*localcluster.Member).Pause, (*localcluster.Member).Resume),
	}
}

func newReplicaScenario(name, description string, inject, restore func(*localcluster.Member) error) Scenario {
	applyToFaultTargets := func(i *injection, apply func(*localcluster.Member) error) (err error) {
		if len(i.testbed.Cluster.Replicas) == 0 {
			return fmt.Errorf("%s needs --replicas", name)
		}
		for _, replica := range i.testbed.ListEveryThirdReplica() {
			err = errors.Join(err, apply(replica))
		}
		return err
	}
	return Scenario{
		Name: name, Description: description, IsClusterWide: true, mechanism: "signal", needsTestbed: true,
		run: func(_ context.Context, i *injection) error { return applyToFaultTargets(i, inject) },
		cleanUp: func(ctx context.Context, i *injection) error {
			if err := applyToFaultTargets(i, restore); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
			defer cancel()
			return applyToFaultTargets(i, func(replica *localcluster.Member) error { return replica.WaitReady(ctx) })
		},
	}
}
