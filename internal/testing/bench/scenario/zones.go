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

// movingDelay is the outbound peer delay of the scenarios whose victim changes.
const movingDelay = 200 * time.Millisecond

var errNeedsZones = fmt.Errorf("the role needs at least two --zones: %w", errors.ErrUnsupported)

// selectZoneVictims returns the leader's zone with the leader first, or for RoleFollowerZone the largest other zone.
func (s *Session) selectZoneVictims(ctx context.Context, role Role) (victims []int, leader int, err error) {
	indexesByZone := s.target.Testbed.Zones.ListMembers()
	if len(indexesByZone) < 2 {
		return nil, 0, errNeedsZones
	}
	if leader, err = s.Generator.GetMonitor().WaitForLeader(ctx); err != nil {
		return nil, 0, err
	}
	for _, indexes := range indexesByZone {
		if slices.Contains(indexes, leader) == (role == RoleLeaderZone) && len(indexes) > len(victims) {
			victims = indexes
		}
	}
	if position := slices.Index(victims, leader); position > 0 {
		victims[0], victims[position] = leader, victims[0]
	}
	return victims, leader, nil
}

// moveLeaderToLargestZone makes RoleLeaderZone select as many members in each run.
func (s *Session) moveLeaderToLargestZone(ctx context.Context) error {
	victims, leader, err := s.selectZoneVictims(ctx, RoleLeaderZone)
	if err != nil {
		return err
	}
	largest := slices.MaxFunc(s.target.Testbed.Zones.ListMembers(), func(a, b []int) int { return len(a) - len(b) })
	if len(victims) == len(largest) {
		return nil
	}
	return s.moveLeader(ctx, leader, largest[0])
}

// newMovingDelayScenario returns a delay that leaves its victim after each period, for the member that selectNext returns.
func newMovingDelayScenario(period time.Duration, selectNext func(ctx context.Context, i *injection, victim int) (int, error)) Scenario {
	s := newPeerDelayScenario(movingDelay)
	s.run = func(ctx context.Context, i *injection) error {
		injectionContext := context.WithoutCancel(ctx)
		for victim := i.victims[0]; ; {
			if err := i.setFaults(injectionContext, []int{victim}, i.fault); err != nil {
				return err
			}
			hasEnded := wait.Sleep(ctx, period) != nil
			err := i.setFaults(injectionContext, []int{victim}, testbed.Fault{})
			if err == nil && !hasEnded {
				victim, err = selectNext(injectionContext, i, victim)
			}
			if err != nil || hasEnded {
				return err
			}
		}
	}
	return s
}

func newRotatingDelayScenario(period time.Duration) Scenario {
	return newMovingDelayScenario(period, func(_ context.Context, i *injection, victim int) (int, error) {
		return (victim + 1) % len(i.getEndpoints()), nil
	})
}

func newLeaderDelayScenario(period time.Duration) Scenario {
	return newMovingDelayScenario(period, func(ctx context.Context, i *injection, _ int) (int, error) {
		return i.Generator.GetMonitor().WaitForLeader(ctx)
	})
}
