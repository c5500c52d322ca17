package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newReplicasCommand() *cobra.Command {
	o := newOptions()
	o.scale = 0.05 // Every replica stores all keys.
	var replicas scenario.Replicas
	command := &cobra.Command{
		Use:     "replicas",
		Short:   "Measure the leader's cost per write and the write latency as replicas join",
		Example: `  steadykv-bench replicas --replicas 32 --joining 16 --member-cpus 0,1,2,3,4 --replica-cpus 16-31`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if replicas.JoinCount < 1 || replicas.Count < replicas.JoinCount {
				return fmt.Errorf("--joining=%d, --replicas=%d, expected from 1 to --replicas joining", replicas.JoinCount, replicas.Count)
			}
			if o.network != networkLoopback || o.workload.WriteRate <= 0 {
				return errors.New("replicas need --network loopback and a positive --write-rate")
			}
			replicas.Timing = o.timing
			return runAndReport(o, command, scenario.FormatReplicasTable, replicas.Run)
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	flags.IntVar(&replicas.Count, "replicas", 32, "number of replicas in the last phase")
	flags.IntVar(&replicas.JoinCount, "joining", 16, "number of them that join at once under load")
	o.registerReplicaCPUs(flags)
	o.register(flags)
	return command
}
