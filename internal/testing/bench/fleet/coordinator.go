package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// releaseDelay is the least time between announcing a window and its start.
const releaseDelay = 100 * time.Millisecond

// Benchmark is the part of machine 0, which also coordinates.
type Benchmark struct {
	Machine
	// EchoAddresses are TCP echo servers. A local cluster gets one on loopback.
	EchoAddresses []string
	// MeasureIdleMemory adds a result with the members' memory per idle connection.
	MeasureIdleMemory bool
	// If StartTime is set, each window is measured from the next StartTime+n*WindowInterval at which the fleet is ready.
	StartTime      time.Time
	WindowInterval time.Duration
	// Markers is described in scenario.Matrix.
	Markers io.Writer
}

// coordinator holds the state of one Benchmark.Run. Between its steps, all workers wait at a barrier.
type coordinator struct {
	Benchmark
	target     scenario.Target
	windows    []window
	progress   io.Writer
	session    *scenario.Session
	members    memberClient
	workers    barrier
	broadcasts []*load.Broadcast
}

// Run connects one fleet to target, and measures all windows.
func (b Benchmark) Run(ctx context.Context, target scenario.Target, addResult func(Result) error) (err error) {
	c := &coordinator{Benchmark: b, target: target, progress: target.Load.Progress}
	if err := c.configureTarget(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.CoordinatorAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	c.CoordinatorAddress = listener.Addr().String()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if len(target.Load.Endpoints) == 0 {
		address, err := StartEchoServer(ctx, "127.0.0.1:0")
		if err != nil {
			return err
		}
		c.EchoAddresses = []string{address}
	}
	var processes errgroup.Group
	c.target.Preload = func(sessionContext context.Context, session *scenario.Session) error {
		endpoints, replicaEndpoints := session.Generator.GetConfig().Endpoints, session.Generator.GetConfig().ReplicaEndpoints
		c.session, c.members = session, memberClient{load.NewHTTPClient(c.target.Load.TLS), slices.Concat(endpoints, replicaEndpoints)}
		c.logf("%s: endpoints %v; %d workers, of which the first prints its progress", target.Label, endpoints, c.Plan.getWorkerCount())
		processes.Go(func() error {
			err := c.RunWorkers(ctx, endpoints, replicaEndpoints)
			if err != nil {
				cancel(err)
			}
			return err
		})
		return c.preloadKeys(sessionContext, listener)
	}
	if err := scenario.RunSession(ctx, c.target, func(ctx context.Context, _ *scenario.Session) error { return c.runFleet(ctx, addResult) }); err != nil {
		cancel(err)
		_ = processes.Wait() // The workers were killed, or err has their error.
		return err
	}
	return processes.Wait()
}

func (c *coordinator) logf(format string, values ...any) {
	fmt.Fprintf(c.progress, format+"\n", values...)
}

func (c *coordinator) configureTarget() (err error) {
	if c.windows, err = c.Plan.parseWindows(); err != nil {
		return err
	}
	cluster := &c.target.Testbed
	if cluster.Authority, err = ReadAuthority(c.AuthorityDirectory); err != nil {
		return err
	}
	for _, current := range c.windows {
		current.scenario.ConfigureTestbed(cluster)
	}
	if c.MeasureIdleMemory || c.ProfileDirectory != "" {
		cluster.Server.Arguments = append(slices.Clip(cluster.Server.Arguments), "--enable-pprof")
	}
	c.target.Load = buildCoordinatorLoad(c.target.Load)
	c.target.Load.Progress = io.Discard
	c.target.Load.TLS, err = cluster.Authority.IssueTLSConfig(testbed.RootUser)
	if c.ProfileDirectory != "" {
		err = errors.Join(err, os.MkdirAll(c.ProfileDirectory, 0o755))
	}
	return err
}

func (c *coordinator) preloadKeys(ctx context.Context, listener net.Listener) (err error) {
	for _, current := range c.windows {
		if err := c.session.CheckSupport(ctx, current.scenario, current.role); err != nil {
			return fmt.Errorf("window %q: %w", current.name, err)
		}
	}
	if c.broadcasts, err = c.Plan.newBroadcasts(0); err != nil {
		return err
	}
	client := c.session.Generator.GetClient()
	for _, broadcast := range c.broadcasts {
		if err := broadcast.WriteKeys(ctx, client); err != nil {
			return err
		}
	}
	if c.Plan.UseAuth {
		if err := enableAuth(ctx, client, c.Plan.Workload.Prefix); err != nil {
			return fmt.Errorf("enable auth: %w", err)
		}
	}
	if c.workers, err = acceptWorkers(ctx, listener, &c.Plan, c.target.Testbed.Authority); err != nil {
		return err
	}
	if _, err := c.workers.waitForWorkers(ctx); err != nil {
		return err
	}
	if err := c.runLoggedStep(ctx, "preload"); err != nil {
		return err
	}
	return c.members.resetRouting(ctx)
}

func (c *coordinator) runLoggedStep(ctx context.Context, name string) error {
	startTime := time.Now()
	if _, err := c.workers.runStep(ctx, release{}); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	c.logf("%s: all workers done in %s", name, time.Since(startTime).Round(time.Millisecond))
	return nil
}

func (c *coordinator) runFleet(ctx context.Context, addResult func(Result) error) error {
	connected, err := c.measureMemoryChange(ctx, "connect agents")
	if err != nil {
		return err
	}
	for i, current := range c.windows {
		result, err := c.runWindow(ctx, i)
		if err != nil {
			return fmt.Errorf("window %q: %w", current.name, err)
		}
		c.logf("%s: recovery %s ms; p99 by second: %s\n%s\n%s", current.name, result.Recovery, scenario.FormatEach(result.WriteSeconds, getP99),
			scenario.RowHeading, scenario.RowPrefix+result.formatRow(c.target.Label))
		if err := addResult(Result{Server: c.target.Label, Window: result}); err != nil {
			return err
		}
	}
	disconnected, err := c.measureMemoryChange(ctx, "disconnect agents")
	if err == nil && c.MeasureIdleMemory {
		err = addResult(Result{Server: c.target.Label, IdleMemory: &IdleMemory{Added: connected, Freed: ConnectionMemory{-disconnected.HeapBytes, -disconnected.StackBytes}}})
	}
	if err == nil {
		err = c.runLoggedStep(ctx, "verify")
	}
	if err != nil {
		return err
	}
	return c.workers.releaseWorkers(release{})
}

// measureMemoryChange runs a step. With MeasureIdleMemory it returns the change of
// the members' live memory for each of the agents' connections.
func (c *coordinator) measureMemoryChange(ctx context.Context, stepName string) (change ConnectionMemory, err error) {
	if !c.MeasureIdleMemory {
		return change, c.runLoggedStep(ctx, stepName)
	}
	before, err := c.members.measureLiveMemory(ctx)
	if err == nil {
		err = c.runLoggedStep(ctx, stepName)
	}
	if err != nil {
		return change, err
	}
	after, err := c.members.measureLiveMemory(ctx)
	count := int64(c.Plan.Workload.AgentCount * min(c.Plan.EndpointsPerAgent, len(c.members.endpoints)))
	return ConnectionMemory{(after.HeapBytes - before.HeapBytes) / count, (after.StackBytes - before.StackBytes) / count}, err
}

// scheduleWindow returns the start of the measurement, at the start of its warm-up.
func (c *coordinator) scheduleWindow(ctx context.Context, warmup time.Duration) (time.Time, error) {
	earliest := time.Now().Add(max(warmup, releaseDelay))
	if c.StartTime.IsZero() {
		return earliest, nil
	}
	startTime := c.StartTime
	for startTime.Before(earliest) && c.WindowInterval > 0 {
		startTime = startTime.Add(c.WindowInterval)
	}
	if startTime.Before(earliest) {
		return startTime, fmt.Errorf("the fleet is ready %s too late for the agreed start time", earliest.Sub(startTime).Round(time.Millisecond))
	}
	c.logf("the window starts %s after the first agreed start time", startTime.Sub(c.StartTime))
	return startTime, wait.Sleep(ctx, startTime.Sub(earliest))
}

func (c *coordinator) prepareWindow(ctx context.Context, current window) error {
	prepareWorkers := func(ctx context.Context) error { return c.runLoggedStep(ctx, "prepare window") }
	if current.needsReset {
		return c.session.Reset(ctx, current.scenario, prepareWorkers)
	}
	return prepareWorkers(ctx)
}

func (c *coordinator) runWindow(ctx context.Context, index int) (result *WindowResult, err error) {
	current := c.windows[index]
	if err := c.prepareWindow(ctx, current); err != nil {
		return nil, err
	}
	phase := c.session.NewPhase(current.name, c.Plan.Timing)
	if phase.StartTime, err = c.scheduleWindow(ctx, phase.Warmup); err != nil {
		return nil, err
	}
	if err := c.workers.releaseWorkers(release{Time: phase.StartTime}); err != nil {
		return nil, err
	}
	result = &WindowResult{Name: current.name, StartTime: phase.StartTime}
	run, err := c.session.RunFaultPhase(ctx, scenario.FaultPhase{
		Phase: phase, Scenario: current.scenario, Role: current.role, Markers: c.Markers,
		OnInject: func(ctx context.Context, waitForInjection func() error) error {
			if !current.scenario.IsTrigger {
				waitForInjection = nil
			}
			return c.observeWindow(ctx, index, result, waitForInjection)
		},
	})
	if err != nil {
		return nil, err
	}
	var end release
	for _, broadcast := range c.broadcasts {
		end.Sequences = append(end.Sequences, broadcast.GetSequence())
	}
	reports, err := c.workers.runStep(ctx, end)
	if err != nil {
		return nil, err
	}
	result.Mechanism, result.FaultTargets, result.LeaderChanges = run.Mechanism, run.FaultTargets, run.Result.LeaderChanges
	result.Reaction, result.RepeatedWrites, result.RecoveryLeaderChanges = run.Reaction, run.RepeatedWrites, run.Result.RecoveryLeaderChanges
	result.RelayLag = run.RelayLag
	result.addReports(reports)
	_, err = c.workers.runStep(ctx, release{})
	return result, err
}

// observeWindow runs from the start of a window until the workers' measured
// requests have completed. waitForTrigger is nil for a fault.
func (c *coordinator) observeWindow(ctx context.Context, index int, result *WindowResult, waitForTrigger func() error) error {
	windowContext, endWindow := context.WithCancel(ctx)
	var observers errgroup.Group
	observers.Go(func() error { return c.writeUpdates(ctx, windowContext, result.StartTime) })
	observers.Go(func() error { result.Members = c.members.measureUsage(windowContext); return nil })
	observers.Go(func() error {
		result.Echo, result.EchoSeconds = measureEcho(windowContext, c.EchoAddresses)
		return nil
	})
	if c.ProfileDirectory != "" {
		observers.Go(func() error {
			pathPrefix := filepath.Join(c.ProfileDirectory, fmt.Sprintf("%s-%d-%s", c.target.Label, index, c.windows[index].scenario.Name))
			if err := c.members.saveProfiles(ctx, pathPrefix, c.Plan.Duration); err != nil {
				c.logf("save profiles: %v", err) // The window may have stopped a member.
			}
			return nil
		})
	}
	err := c.waitForWindowEnd(ctx, result, waitForTrigger)
	endWindow()
	if err := errors.Join(err, observers.Wait()); err != nil {
		return err
	}
	_, err = c.workers.waitForWorkers(ctx)
	return err
}

func (c *coordinator) waitForWindowEnd(ctx context.Context, result *WindowResult, waitForTrigger func() error) error {
	getUsage := c.session.Generator.GetConfig().GetUsage
	initialUsages := getUsage()
	if _, err := c.workers.waitForWorkers(ctx); err != nil {
		return err
	}
	var triggerDuration time.Duration
	if waitForTrigger != nil {
		if err := waitForTrigger(); err != nil {
			return err
		}
		triggerDuration = time.Since(result.StartTime)
	}
	duration := (triggerDuration + c.Plan.Duration + time.Second - 1).Truncate(time.Second)
	result.TriggerDuration, result.Seconds = latency.FromDuration(triggerDuration), duration.Seconds()
	c.session.Generator.SetPhaseDuration(duration)
	if err := c.workers.releaseWorkers(release{Duration: duration}); err != nil {
		return err
	}
	for i, usage := range getUsage() {
		result.TriggerCPU.MemberSeconds += max(usage.CPU-initialUsages[i].CPU, 0).Seconds()
	}
	return wait.Sleep(ctx, time.Until(result.StartTime.Add(duration)))
}

// writeUpdates changes the broadcasts in turn until windowContext ends. Even a short window has an update of each.
func (c *coordinator) writeUpdates(ctx, windowContext context.Context, startTime time.Time) error {
	spacing := min(c.Plan.UpdateInterval, c.Plan.Duration) / time.Duration(len(c.broadcasts)+1)
	for roundStart := startTime; ; roundStart = roundStart.Add(c.Plan.UpdateInterval) {
		for i, broadcast := range c.broadcasts {
			if wait.Sleep(windowContext, time.Until(roundStart.Add(time.Duration(i+1)*spacing))) != nil && roundStart.After(startTime) {
				return nil
			}
			if err := broadcast.WriteUpdate(ctx, c.session.Generator.GetClient()); err != nil {
				return err
			}
		}
	}
}
