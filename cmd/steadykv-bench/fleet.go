package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/fleet"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

const (
	fleetWorkerCommandName = "fleet-worker"
	watchesPerAgent        = 7.5
	connectionsPerSidecar  = 2
)

// unusedFleetFlags are shared flags that have no meaning for a fleet.
var unusedFleetFlags = []string{"single-endpoint", "proxies", "proxy", "proxy-endpoints", "leases", "renew-interval"}

type fleetOptions struct {
	*options
	benchmark        fleet.Benchmark
	shape            string
	memoryGigabytes  float64
	startUnixSeconds int64
}

func newFleetCommand() *cobra.Command {
	o := &fleetOptions{options: newOptions()}
	o.network, o.testbed.HasBaselineFsync, o.shardCount, o.workload.ClientCount = networkAuto, true, 1, 2
	o.timing.Warmup, o.workload.CompactionInterval, o.workload.WideWatchCount = 10*time.Second, time.Minute, 0
	const summary = "Measure a cluster under agents that each have their own connections"
	command := &cobra.Command{
		Use: "fleet", Short: summary, Args: cobra.NoArgs,
		Long: summary + `.

Each agent is a stock clientv3 with its own certificate, a lease, 7.5 narrow watches
on average, and a watch on a key that is common to all. The agents send all writes
and reads. All windows of a server run on one connected fleet.

` + fleet.DescribeWindows(),
		Example: `  steadykv-bench fleet --scale 0.05 --duration 10s
  steadykv-bench fleet --shape 40000x2 --windows none,disk-stall,loss --runs 3
  steadykv-bench fleet --auth --shared-keys 5000 --windows kill:follower,rolling-restart
  steadykv-bench fleet --package --replicas 6 --update-interval 100ms --windows none,kill-replicas,freeze-replicas
  steadykv-bench fleet --endpoints $ENDPOINTS --authority ca --coordinator $FIRST_GENERATOR:2390 --shard-count 5 --shard-index $INDEX`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.resolveShape(command); err != nil {
				return err
			}
			return o.runWithTargets(command, func(targets []scenario.Target) error { return o.runFleet(command, targets) })
		},
	}
	flags, b, p := command.Flags(), &o.benchmark, &o.benchmark.Plan
	flags.StringVar(&o.shape, "shape", "19000x5", "AGENTSxENDPOINTS: the number of agents before --scale, and the endpoints of each")
	flags.StringSliceVar(&p.Windows, "windows", []string{scenario.HealthyScenario}, "faults and triggers, one per measurement; the victim is the leader unless the name ends with :follower")
	flags.BoolVar(&p.UseSidecars, "sidecars", false, "give each agent a proxy with all endpoints, inside its generator process")
	flags.BoolVar(&p.UseAuth, "auth", false, "enable auth, with a user and a password for each agent")
	flags.IntVar(&p.SharedKeyCount, "shared-keys", 0, "size of a prefix that every agent watches")
	flags.DurationVar(&p.UpdateInterval, "update-interval", 20*time.Second, "time between changes of the common key, and of the shared prefix")
	flags.IntVar(&p.CommonValueBytes, "common-value-size", 256, "value size of the common key and the shared prefix, in bytes")
	flags.DurationVar(&p.ExternalDuration, "external-duration", 0, "length of the trigger in an external window")
	flags.BoolVar(&p.ReadBack, "read-back", true, "verify every key after the last window")
	flags.BoolVar(&b.MeasureIdleMemory, "idle-memory", false, "measure the members' memory per idle connection; running members need --enable-pprof")
	flags.StringVar(&b.ProfileDirectory, "profile-dir", "", "directory for CPU, allocation and heap profiles of each member and window, and CPU profiles of one generator; running members need --enable-pprof")
	flags.IntVar(&p.MinWorkersPerMachine, "processes", 1, "least number of generator processes on each machine")
	flags.Float64Var(&o.memoryGigabytes, "generator-memory", 0, "GB that this machine's generators use before they collect garbage within a window (default 40% of the memory, or 75% with --endpoints)")
	o.registerLocalCluster(flags)
	flags.StringSliceVar(&o.workload.Endpoints, "endpoints", nil, "client URLs of all members of a running cluster; see fleet-member")
	flags.IntVar(&o.replicaCount, "replicas", 0, "number of replicas to start, to which the agents connect")
	o.registerReplicaCPUs(flags)
	flags.StringSliceVar(&o.workload.ReplicaEndpoints, "replica-endpoints", nil, "with --endpoints, the client URLs of running replicas, to which the agents connect")
	flags.StringSliceVar(&b.Zones, "agent-zones", nil, "with --package, the zones that this machine's processes prefer in rotation; --zones names them zone0, zone1, ...")
	flags.StringVar(&b.AuthorityDirectory, "authority", "", "directory that fleet-authority wrote; required with --endpoints")
	flags.IntVar(&p.MachineCount, "shard-count", 1, "number of generator machines, which all run this command with the same workload and windows")
	flags.IntVar(&b.Index, "shard-index", 0, "this machine's index; machine 0 injects the faults and prints the merged results")
	flags.StringVar(&b.CoordinatorAddress, "coordinator", "127.0.0.1:0", "HOST:PORT of machine 0, where the generators exchange start times and histograms")
	flags.StringSliceVar(&b.EchoAddresses, "echo-addresses", nil, "HOST:PORT of a TCP echo server beside each running member")
	flags.Int64Var(&o.startUnixSeconds, "start-at", 0, "Unix time at which the first window starts, to align it with an external fault")
	flags.DurationVar(&b.WindowInterval, "run-interval", 0, "with --start-at, the period of the windows' starts; a late window waits for the next one")
	o.registerCompact(flags)
	o.register(flags)
	for name, usage := range map[string]string{"agents": "number of agents, in place of that of --shape", "watches": "narrow watches of all agents (default 7.5 for each)"} {
		flags.Lookup(name).Usage, flags.Lookup(name).DefValue = usage, "0"
	}
	flags.Lookup("clients").Usage = "clients of each process that preload and verify the keys"
	for _, name := range unusedFleetFlags {
		cobra.CheckErr(flags.MarkHidden(name))
	}
	return command
}

// resolveShape sets what must precede options.resolveWorkload.
func (o *fleetOptions) resolveShape(command *cobra.Command) error {
	flags, b := command.Flags(), &o.benchmark
	agentsText, endpointsText, _ := strings.Cut(o.shape, "x")
	agentCount, agentsErr := strconv.Atoi(agentsText)
	endpointCount, endpointsErr := strconv.Atoi(endpointsText)
	isExternal := len(o.workload.Endpoints) > 0
	switch unusedIndex := slices.IndexFunc(unusedFleetFlags, flags.Changed); {
	case agentsErr != nil || endpointsErr != nil || min(agentCount, endpointCount) < 1:
		return fmt.Errorf("--shape=%q, expected AGENTSxENDPOINTS, such as 40000x2", o.shape)
	case unusedIndex >= 0:
		return fmt.Errorf("--%s does not apply to a fleet", unusedFleetFlags[unusedIndex])
	case b.Index < 0 || b.Index >= b.Plan.MachineCount:
		return fmt.Errorf("--shard-index=%d, expected at least 0 and less than --shard-count=%d", b.Index, b.Plan.MachineCount)
	case b.Plan.UseSidecars && o.workload.UsesPackage:
		return errors.New("--sidecars excludes --package")
	case isExternal && o.replicaCount > 0, !isExternal && len(o.workload.ReplicaEndpoints) > 0:
		return errors.New("use --replica-endpoints with --endpoints, and --replicas without")
	case len(b.Zones) > 0 && !o.workload.UsesPackage:
		return errors.New("--agent-zones needs --package")
	case isExternal && b.AuthorityDirectory == "":
		return errors.New("--endpoints needs --authority")
	case b.Plan.MachineCount > 1 && (!isExternal || !flags.Changed("coordinator")):
		return errors.New("--shard-count needs --endpoints and --coordinator")
	}
	if b.Plan.UseSidecars || o.workload.UsesPackage {
		endpointCount = connectionsPerSidecar
	}
	if !flags.Changed("agents") {
		o.workload.AgentCount = agentCount
	}
	for _, endpoints := range [][]string{o.workload.Endpoints, o.workload.ReplicaEndpoints} {
		for i, endpoint := range endpoints {
			endpoints[i] = addScheme("https://", endpoint)
		}
	}
	o.workload.RenewInterval = o.workload.LeaseTTL / 3 // As in clientv3.
	b.Plan.EndpointsPerAgent, b.Plan.Workload = endpointCount, o.workload
	return b.Plan.Validate()
}

func (o *fleetOptions) resolveBenchmark(command *cobra.Command) error {
	b := &o.benchmark
	if !command.Flags().Changed("watches") {
		o.workload.WatchCount = load.ScaleCount(o.workload.AgentCount, watchesPerAgent)
	}
	o.workload.LeaseCount = o.workload.AgentCount
	b.Plan.Workload, b.Plan.Timing, b.Plan.Windows = o.workload, o.timing, slices.Repeat(b.Plan.Windows, o.runCount)
	b.MemoryBytes = int64(o.memoryGigabytes * 1e9)
	if b.MemoryBytes <= 0 {
		b.MemoryBytes = fleet.GetDefaultMemoryBytes(len(o.workload.Endpoints) == 0)
	}
	if o.startUnixSeconds != 0 {
		b.StartTime = time.Unix(o.startUnixSeconds, 0)
	}
	b.Markers = io.Discard
	if slices.ContainsFunc(b.Plan.Windows, func(name string) bool { return strings.HasPrefix(name, fleet.ExternalWindow) }) {
		b.Markers = command.OutOrStdout()
	}
	self, err := os.Executable()
	b.WorkerCommand = []string{self, fleetWorkerCommandName}
	return errors.Join(err, b.Plan.Validate())
}

func (o *fleetOptions) runFleet(command *cobra.Command, targets []scenario.Target) (err error) {
	if err := o.resolveBenchmark(command); err != nil {
		return err
	}
	b := &o.benchmark
	if b.Index > 0 {
		return b.RunWorkers(command.Context(), o.workload.Endpoints, o.workload.ReplicaEndpoints)
	}
	if b.AuthorityDirectory == "" {
		if b.AuthorityDirectory, err = os.MkdirTemp(o.testbed.DataRoot, "steadykv-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.AuthorityDirectory)
		if err := fleet.CreateAuthority(b.AuthorityDirectory); err != nil {
			return err
		}
	}
	o.runCount = 1 // The windows contain the repetitions.
	return measureAndReport(o.options, command, targets, o.formatResults, b.Run)
}

func (o *fleetOptions) formatResults(results []fleet.Result) string {
	text := o.benchmark.Plan.FormatResults(results)
	if o.isCompact {
		text += "\n" + fleet.FormatRows(results)
	}
	return text
}

func newFleetWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: fleetWorkerCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return fleet.RunWorker(command.Context(), command.InOrStdin(), command.ErrOrStderr())
		},
	}
}
