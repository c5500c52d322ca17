package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// movingDelay is the outbound peer delay of the scenarios whose fault target changes.
const movingDelay = 200 * time.Millisecond

var errNeedsZones = fmt.Errorf("the role needs at least two --zones: %w", errors.ErrUnsupported)

// selectZoneFaultTargets returns the leader's zone with the leader first, or for RoleFollowerZone the largest other zone.
func (s *Session) selectZoneFaultTargets(ctx context.Context, role Role) (faultTargets []int, leader int, err error) {
	indexesByZone := s.target.Testbed.Zones.ListMembers()
	if len(indexesByZone) < 2 {
		return nil, 0, errNeedsZones
	}
	if leader, err = s.Generator.GetMonitor().WaitForLeader(ctx); err != nil {
		return nil, 0, err
	}
	for _, indexes := range indexesByZone {
		if slices.Contains(indexes, leader) == (role == RoleLeaderZone) && len(indexes) > len(faultTargets) {
			faultTargets = indexes
		}
	}
	if position := slices.Index(faultTargets, leader); position > 0 {
		faultTargets[0], faultTargets[position] = leader, faultTargets[0]
	}
	return faultTargets, leader, nil
}

// moveLeaderToLargestZone makes RoleLeaderZone select as many members in each run.
func (s *Session) moveLeaderToLargestZone(ctx context.Context) error {
	faultTargets, leader, err := s.selectZoneFaultTargets(ctx, RoleLeaderZone)
	if err != nil {
		return err
	}
	largest := slices.MaxFunc(s.target.Testbed.Zones.ListMembers(), func(a, b []int) int { return len(a) - len(b) })
	if len(faultTargets) == len(largest) {
		return nil
	}
	return s.moveLeader(ctx, leader, largest[0])
}

// newMovingDelayScenario returns a delay that leaves its fault target after each period, for the member that selectNext returns.
func newMovingDelayScenario(period time.Duration, selectNext func(ctx context.Context, i *injection, faultTarget int) (int, error)) Scenario {
	s := newPeerDelayScenario(movingDelay)
	s.run = func(ctx context.Context, i *injection) error {
		injectionContext := context.WithoutCancel(ctx)
		for faultTarget := i.faultTargets[0]; ; {
			if err := i.setFaults(injectionContext, []int{faultTarget}, i.fault); err != nil {
				return err
			}
			hasEnded := wait.Sleep(ctx, period) != nil
			err := i.setFaults(injectionContext, []int{faultTarget}, testbed.Fault{})
			if err == nil && !hasEnded {
				faultTarget, err = selectNext(injectionContext, i, faultTarget)
			}
			if err != nil || hasEnded {
				return err
			}
		}
	}
	return s
}

func newRotatingDelayScenario(period time.Duration) Scenario {
	return newMovingDelayScenario(period, func(_ context.Context, i *injection, faultTarget int) (int, error) {
		return (faultTarget + 1) % len(i.getEndpoints()), nil
	})
}

func newLeaderDelayScenario(period time.Duration) Scenario {
	return newMovingDelayScenario(period, func(ctx context.Context, i *injection, _ int) (int, error) {
		return i.Generator.GetMonitor().WaitForLeader(ctx)
	})
}
