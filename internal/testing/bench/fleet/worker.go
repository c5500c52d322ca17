package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// userWorkerCount bounds the password hashes that one worker requests at once.
const userWorkerCount = 16

// allocatedBytesPerRequest is about what a request with a 4 KB value and its watch event allocate in a worker.
const allocatedBytesPerRequest = 21_000

// allocatedBytesPerDelivery is the same for one agent's event of a broadcast.
const allocatedBytesPerDelivery = 1200

// allocatedBytesPerConnection is the same for an agent's new connection, with its share of the client and the watches.
const allocatedBytesPerConnection = 150_000

// workerReport holds one worker's measurements of a window.
type workerReport struct {
	Result     *load.Result
	Histograms load.Histograms
	// Broadcasts holds the delivery latencies, in the order of Plan.newBroadcasts.
	Broadcasts []latency.Counts
	// Usage has TCP counters only in the first worker of each machine. TriggerUsage ends with the trigger.
	Usage, TriggerUsage hostUsage
	// Reconnections has the time that each agent took in connectWindow.
	Reconnections latency.Counts
	// ConnectDuration is the time that the first connection of all its agents took.
	ConnectDuration time.Duration
}

// worker is the counterpart of coordinator: each passBarrier matches one of its steps.
type worker struct {
	WorkerConfig
	authority   *localca.Identity
	coordinator *link
	clockOffset time.Duration
	generator   *load.Generator
	broadcasts  []*load.Broadcast
	// connectDuration is that of connectAgents.
	connectDuration time.Duration
	// configuredMemoryBytes is the initial GOMEMLIMIT.
	configuredMemoryBytes int64
}

// RunWorker runs the worker whose WorkerConfig is on input. The first worker of each
// machine writes to progress.
func RunWorker(ctx context.Context, input io.Reader, progress io.Writer) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	useHugePages()
	w := worker{configuredMemoryBytes: debug.SetMemoryLimit(-1)}
	if err := json.NewDecoder(input).Decode(&w.WorkerConfig); err != nil {
		return err
	}
	if !w.isFirstOnMachine() {
		progress = io.Discard
	}
	if w.authority, err = ReadAuthority(w.AuthorityDirectory); err != nil {
		return err
	}
	if w.coordinator, w.clockOffset, err = joinCoordinator(ctx, &w.WorkerConfig, w.authority); err != nil {
		return err
	}
	err = w.runSteps(ctx, progress)
	if err != nil && w.generator != nil && !errors.Is(err, load.ErrWrongResponse) {
		err = errors.Join(err, w.generator.GetWrongResponses())
	}
	if err != nil {
		_ = w.coordinator.Encode(arrival{Error: err.Error()}) // The caller reports err too.
	}
	return err
}

func (w *worker) isFirstOnMachine() bool {
	return w.WorkerIndex%(w.Plan.getWorkerCount()/w.Plan.MachineCount) == 0
}

func (w *worker) runSteps(ctx context.Context, progress io.Writer) error {
	windows, err := w.Plan.parseWindows()
	if err != nil {
		return err
	}
	steps := []func(release) error{
		func(release) error { return w.preloadKeys(ctx, progress) },
		func(release) error { return w.connectAgents(ctx) },
	}
	for index, current := range windows {
		steps = append(steps,
			func(release) error { return w.prepareWindow(ctx, current) },
			func(start release) error { return w.runWindow(ctx, index, current, start.Time.Add(-w.clockOffset)) })
	}
	steps = append(steps,
		func(release) error { w.generator.DisconnectAgents(); return nil },
		func(release) error { return w.verifyRun(ctx) },
		func(release) error { w.generator.Close(); return nil })
	for _, step := range steps {
		response, err := w.coordinator.passBarrier(arrival{})
		if err == nil {
			err = step(response)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) preloadKeys(ctx context.Context, progress io.Writer) error {
	config, err := w.Plan.buildWorkerLoad(w.WorkerIndex)
	if err != nil {
		return err
	}
	config.Endpoints, config.ReplicaEndpoints, config.Progress = w.Endpoints, w.ReplicaEndpoints, progress
	if len(w.Zones) > 0 {
		config.Zone = w.Zones[w.WorkerIndex%len(w.Zones)]
	}
	config.GetUsage = func() []load.MemberUsage { return nil } // The coordinator measures the members.
	if config.TLS, err = w.authority.IssueTLSConfig(testbed.RootUser); err != nil {
		return err
	}
	w.generator, err = load.Start(ctx, config)
	if err != nil || !w.Plan.UseAuth {
		return err
	}
	firstIndex, agentCount := w.Plan.getShare(w.Plan.Workload.AgentCount, w.WorkerIndex)
	w.generator.Logf("adding %d users", agentCount)
	return load.RunParallel(ctx, agentCount, userWorkerCount, func(ctx context.Context, i int) error {
		user, password := formatCredentials(firstIndex + i)
		return addUser(ctx, w.generator.GetClient(), user, password, agentRole)
	})
}

func (w *worker) connectAgents(ctx context.Context) (err error) {
	if w.broadcasts, err = w.Plan.newBroadcasts(w.clockOffset); err != nil {
		return err
	}
	runtime.GC() // The agents reuse the memory of the preload.
	startTime := time.Now()
	defer func() { w.connectDuration = time.Since(startTime) }()
	firstIndex, agentCount := w.Plan.getShare(w.Plan.Workload.AgentCount, w.WorkerIndex)
	_, watchCount := w.Plan.getShare(w.Plan.Workload.WatchCount, w.WorkerIndex)
	return w.generator.StartAgents(ctx, load.AgentConfig{
		Count: agentCount, WatchCount: watchCount, Broadcasts: w.broadcasts, UseSidecars: w.Plan.UseSidecars,
		ConfigureClient: func(i int, config *clientv3.Config) (err error) {
			user, password := formatCredentials(firstIndex + i)
			if w.Plan.UseAuth {
				config.Username, config.Password = user, password
			}
			config.Endpoints = w.generator.GetLoadEndpoints()
			if !w.Plan.UseSidecars && !w.Plan.Workload.UsesPackage {
				config.Endpoints = selectEndpoints(config.Endpoints, w.Plan.EndpointsPerAgent, firstIndex+i)
			}
			config.TLS, err = w.authority.IssueTLSConfig(user)
			return err
		},
	})
}

func (w *worker) prepareWindow(ctx context.Context, current window) error {
	config := w.generator.GetConfig()
	_, agentCount := w.Plan.getShare(w.Plan.Workload.AgentCount, w.WorkerIndex)
	deliveryRate := float64(agentCount*len(w.broadcasts)) / w.Plan.UpdateInterval.Seconds()
	allocationRate := (config.WriteRate+config.ReadRate)*allocatedBytesPerRequest + deliveryRate*allocatedBytesPerDelivery
	expectedBytes := int64(allocationRate * (w.Plan.Warmup + w.Plan.Duration).Seconds())
	if current.scenario.Name == connectWindow {
		expectedBytes += int64(agentCount * w.Plan.EndpointsPerAgent * allocatedBytesPerConnection)
	}
	debug.SetMemoryLimit(computeMemoryLimit(w.configuredMemoryBytes, readHostCounters().process.ResidentBytes, readMachineMemory("MemAvailable"), w.Plan.getWorkerCount()/w.Plan.MachineCount))
	defer prepareHeap(expectedBytes)
	if current.needsReset {
		if err := w.generator.RestoreStreams(ctx); err != nil {
			return err
		}
	}
	return w.generator.ReplaceLostLeases(ctx)
}

func (w *worker) runWindow(ctx context.Context, index int, current window, startTime time.Time) (err error) {
	report := workerReport{ConnectDuration: w.connectDuration}
	var end release
	phase := load.Phase{Name: current.name, StartTime: startTime, Warmup: time.Until(startTime).Round(time.Second), Duration: w.Plan.Duration}
	if config := w.generator.GetConfig(); current.scenario.Name == overloadWindow {
		phase.ExcessRate, phase.ExcessReadRate = (overloadFactor-1)*config.WriteRate, (overloadFactor-1)*config.ReadRate
		phase.ExcessDuration = overloadDuration
	}
	phase.OnStart = func(ctx context.Context) error {
		stopProfile, err := w.startProfile(index)
		if err != nil {
			return err
		}
		defer stopProfile()
		before := readHostCounters()
		if current.scenario.Name == connectWindow {
			if report.Reconnections, err = w.generator.ReconnectAgents(ctx); err != nil {
				return err
			}
		}
		response, err := w.coordinator.passBarrier(arrival{})
		if err != nil {
			return err
		}
		w.generator.SetPhaseDuration(response.Duration)
		report.TriggerUsage = readHostCounters().getUsageSince(before)
		err = wait.Sleep(ctx, time.Until(startTime.Add(response.Duration)))
		report.Usage = readHostCounters().getUsageSince(before)
		if !w.isFirstOnMachine() {
			report.Usage.TCP = TCPCounters{}
		}
		return err
	}
	// The load and the fault continue until every worker's measured requests have completed.
	phase.OnEnd = func(context.Context) (err error) {
		end, err = w.coordinator.passBarrier(arrival{})
		return err
	}
	if report.Result, err = w.generator.RunPhase(ctx, phase); err != nil {
		return err
	}
	for i, broadcast := range w.broadcasts {
		deliveries, err := w.generator.VerifyBroadcast(ctx, broadcast, end.Sequences[i], report.Result)
		if err != nil {
			return err
		}
		report.Broadcasts = append(report.Broadcasts, deliveries)
	}
	report.Histograms = w.generator.GetHistograms()
	_, err = w.coordinator.passBarrier(arrival{Report: &report})
	return err
}

func (w *worker) startProfile(windowIndex int) (stop func(), err error) {
	if w.WorkerIndex > 0 || w.ProfileDirectory == "" {
		return func() {}, nil
	}
	file, err := os.Create(filepath.Join(w.ProfileDirectory, fmt.Sprintf("worker-%d-cpu.pprof", windowIndex)))
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, pprof.StartCPUProfile(file)
}

func (w *worker) verifyRun(ctx context.Context) error {
	if err := w.generator.RevokeLeases(ctx); err != nil {
		return err
	}
	if w.Plan.ReadBack {
		return w.generator.VerifyKeys(ctx)
	}
	return w.generator.GetWrongResponses()
}
