package main

import (
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newFloodCommand() *cobra.Command {
	o := newOptions()
	o.workload.Prefix, o.workload.CompactionInterval = "/registry/", 5*time.Second
	o.timing = scenario.Timing{Warmup: 5 * time.Second, Duration: 30 * time.Second}
	var flood scenario.Flood
	command := &cobra.Command{
		Use:     "flood",
		Short:   "Measure the load beside a runaway client that offers five times the capacity",
		Example: "  taskset -c 5-15 steadykv-bench flood --scale 0.1 --member-cpus 0,1,2,3,4 --kinds large-puts --peer-bytes-per-second 125000000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			flood.Timing, o.testbed.UseFaults = o.timing, flood.PeerBytesPerSecond > 0
			if err := flood.Validate(); err != nil {
				return err
			}
			// Each loop of the generator keeps a processor, and the members need none of its CPUs.
			if len(o.testbed.MemberCPUs) > 0 {
				runtime.GOMAXPROCS(runtime.NumCPU())
			}
			return runAndReport(o, command, scenario.FormatFloodTable, flood.Run)
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	flags.StringSliceVar(&flood.Kinds, "kinds", scenario.ListFloodKinds(), "floods to run")
	flags.IntSliceVar(&flood.ConnectionCounts, "connections", []int{5, 2000}, "numbers of connections of each flood")
	flags.StringVar(&flood.Prefix, "flood-prefix", "/flood/", "prefix of the flood's keys")
	flags.IntVar(&flood.PrefixCount, "flood-prefixes", 1, "if above 1, the flood invents this many top-level prefixes")
	flags.Float64Var(&flood.Factor, "factor", 5, "multiple of the capacity that the flood offers")
	flags.Float64SliceVar(&flood.Capacities, "capacity", nil, "for each kind, the calls per second that the cluster can serve; without it, what a closed loop gets beside the load")
	flags.BoolVar(&flood.SharesCluster, "share-cluster", false, "run all floods on one cluster, and measure each kind's capacity only with the first number of connections")
	flags.Int64Var(&flood.PeerBytesPerSecond, "peer-bytes-per-second", 0, "limit on what each member sends to its peers")
	flags.StringSliceVar(&o.testbed.ProxyCPUs, "proxy-cpus", nil, "the CPUs of each proxy, in the form of --member-cpus")
	flags.BoolVar(&o.workload.AgentsWrite, "agents-write", false, "give each agent one connection, which also carries its share of the writes and reads; needs --lean-client")
	o.register(flags)
	return command
}
