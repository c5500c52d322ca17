package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// FaultPhase is a phase during which a scenario is injected.
type FaultPhase struct {
	// Phase must have no OnStart and no OnEnd.
	Phase    load.Phase
	Scenario Scenario
	Role     Role
	// Markers is described in Matrix.
	Markers io.Writer
	// MinFaultDuration can extend the fault, which otherwise ends with the last measured request.
	MinFaultDuration time.Duration
	// OnInject, if set, is like load.Phase.OnStart. waitForInjection returns when a
	// trigger has ended.
	OnInject func(ctx context.Context, waitForInjection func() error) error
}

// RunFaultPhase measures a phase, and then restores the cluster. It does not set Run.Error.
func (s *Session) RunFaultPhase(ctx context.Context, f FaultPhase) (Run, error) {
	scenario, phase := f.Scenario, f.Phase
	run := Run{Server: s.target.Label, Fault: scenario.Name, Role: f.Role}
	active, err := scenario.newInjection(ctx, s, f.Role)
	if err == nil {
		run.Mechanism, err = scenario.getMechanism(active)
	}
	if err == nil && scenario.IsPassive && !s.isPassive {
		err = fmt.Errorf("the members did not turn off their routing policy: %w", errors.ErrUnsupported)
	}
	if err == nil && f.Role == RoleLeaderZone && !scenario.IsClusterWide {
		err = s.moveLeaderToLargestZone(ctx)
	}
	if err == nil && s.target.UseSingleEndpoint && !scenario.IsClusterWide {
		err = s.assignSingleEndpointRole(ctx, f.Role)
	}
	if err != nil {
		return run, err
	}

	faultContext, cancelFault := context.WithCancel(ctx)
	var injectors errgroup.Group
	var observer sync.WaitGroup
	initialMetrics := s.readMetrics(ctx)
	isInjected := false
	endFault := func(ctx context.Context) error {
		cancelFault()
		if !isInjected {
			return nil
		}
		isInjected = false
		fmt.Fprintln(f.Markers, "MARK")
		run.RelayLag = s.takeRelayLag()
		observer.Wait()
		return errors.Join(injectors.Wait(), scenario.restore(ctx, active))
	}
	var onset time.Time
	phase.OnEnd = func(ctx context.Context) error {
		if err := wait.Sleep(ctx, f.MinFaultDuration-time.Since(onset)); err != nil {
			return err
		}
		return endFault(ctx)
	}
	phase.OnStart = func(ctx context.Context) error {
		// The leader may have changed during the warm-up.
		if active, err = scenario.newInjection(ctx, s, f.Role); err != nil {
			return err
		}
		if !scenario.IsClusterWide {
			run.FaultTargets = active.faultTargets
			// Under a quota, reading the metrics that often would take a quarter of the CPU time.
			if scenario.fault.Process.CPUQuota == 0 {
				observer.Go(func() {
					run.Reaction.DrainDelay = s.measureDrainDelay(faultContext, run.FaultTargets[0], initialMetrics[run.FaultTargets[0]])
				})
			}
			fmt.Fprintln(f.Markers, "VICTIM", active.faultTargets[0], s.getEndpoints()[active.faultTargets[0]])
		}
		fmt.Fprintln(f.Markers, "READY")
		s.takeRelayLag()
		isInjected, onset = true, time.Now()
		injectors.Go(func() error { return scenario.inject(faultContext, active) })
		if f.OnInject == nil {
			return nil
		}
		return f.OnInject(ctx, injectors.Wait)
	}
	run.Result, err = s.Generator.RunPhase(ctx, phase)

	// An interrupted run must not leave its fault on an external cluster.
	cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	_ = endFault(cleanupContext) // Does nothing unless err is set.
	if err != nil {
		return run, err
	}
	run.RepeatedWrites = active.repeatedWrites
	killedMembers := active.killedMembers
	if scenario.killsTargets {
		killedMembers = slices.Concat(killedMembers, active.faultTargets)
	}
	for _, index := range killedMembers {
		_, address, _ := strings.Cut(s.getEndpoints()[index], "://")
		run.KilledCalls += run.Result.Outage.BrokenCalls[address]
	}
	run.Reaction.addMetrics(initialMetrics, s.readMetrics(ctx), run.FaultTargets)
	if changes := run.Result.LeaderChanges; len(changes) > 0 {
		run.Reaction.HandoffDelay = latency.FromDuration(changes[0].Time.Sub(run.Result.StartTime))
	}
	return run, nil
}

func (s *Session) takeRelayLag() latency.Milliseconds {
	if s.testbed == nil {
		return 0
	}
	return s.testbed.TakeRelayLag()
}

// CheckSupport returns the reason why the session cannot inject scenario, or nil.
func (s *Session) CheckSupport(ctx context.Context, scenario Scenario, role Role) error {
	active, err := scenario.newInjection(ctx, s, role)
	if err == nil {
		_, err = scenario.getMechanism(active)
	}
	return err
}
