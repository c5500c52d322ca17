package main

import (
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newReplicaCapacityCommand() *cobra.Command {
	o := newOptions()
	o.workload.KeyCount, o.workload.WriteRate, o.workload.Values.MeanBytes = 100_000, 4000, 256
	o.workload.ReadRate, o.workload.WatchCount, o.workload.WideWatchCount, o.workload.LeaseCount = 0, 0, 0, 0
	o.timing = scenario.Timing{Warmup: time.Second, Duration: 10 * time.Second}
	kinds := []string{scenario.CapacityReads, scenario.CapacityDeliveries}
	var capacity scenario.ReplicaCapacity
	const summary = "Find the highest rates of linearizable reads and watch deliveries for each number of replicas"
	command := &cobra.Command{
		Use: "replica-capacity", Short: summary, Args: cobra.NoArgs,
		Long: summary + `.

Each replica has a generator process with the lean client. Together they make --write-rate
writes over --keys. A watch has its own connection, and receives ten events a second on average.`,
		Example: "  taskset -c 19-31 steadykv-bench replica-capacity --members 3 --member-cpus 16,17,18 --replica-cpus $(seq -s, 0 15)",
		RunE: func(command *cobra.Command, _ []string) error {
			isUnknown := func(kind string) bool { return !slices.Contains(kinds, kind) }
			isBelowOne := func(count int) bool { return count < 1 }
			if slices.ContainsFunc(capacity.Kinds, isUnknown) || slices.ContainsFunc(capacity.ReplicaCounts, isBelowOne) || o.workload.WriteRate <= 0 {
				return fmt.Errorf("--kinds=%v, --replicas=%v, --write-rate=%g, expected kinds from %v and positive numbers", capacity.Kinds, capacity.ReplicaCounts, o.workload.WriteRate, kinds)
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			capacity.Search.Timing, capacity.LoadCommand = o.timing, []string{self, "load"}
			return runAndReport(o, command, scenario.FormatCapacityTable, capacity.Run)
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	o.registerReplicaCPUs(flags)
	flags.StringSliceVar(&capacity.GeneratorCPUs, "generator-cpus", nil, "the CPUs of each generator, in the form of --member-cpus; one needs nearly as much CPU time as its replica")
	flags.IntSliceVar(&capacity.ReplicaCounts, "replicas", []int{4, 16}, "numbers of replicas, each on a new cluster")
	flags.StringSliceVar(&capacity.Kinds, "kinds", kinds, "loads to measure")
	flags.Float64Var(&capacity.StartRate, "start-rate", 60_000, "first rate for each replica, per second")
	flags.Float64Var(&capacity.Search.MaxRate, "max-rate", math.MaxInt32, "rate for each replica that ends the search")
	flags.DurationVar(&capacity.Search.StepDuration, "step-duration", 3*time.Second, "length of a step; --duration is that of the confirmation")
	flags.DurationVar(&capacity.Search.LatencyLimit, "latency-limit", 100*time.Millisecond, "p99 below which a rate passes")
	o.register(flags)
	return command
}
