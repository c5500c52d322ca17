package main

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newOverloadCommand() *cobra.Command {
	o := newOptions()
	o.workload.CompactionInterval, o.timing = 15*time.Second, scenario.Timing{Warmup: 3 * time.Second, Duration: 5 * time.Second}
	var sweep scenario.OverloadSweep
	command := &cobra.Command{
		Use:   "overload",
		Short: "Measure the capacity, the share of it that each overload gets, and the recovery, with and without CPU steal",
		Long: `Raise the load from --write-rate to each of --rates for --duration, once for each of --steal.

The capacity is the highest rate of commits in any of those phases with the same steal, so
--rates must include one that only just exceeds it. The cluster has recovered once no write fails, and each
second's p99 is at most 100 ms or twice that of --write-rate alone with the same steal.`,
		Example: "  steadykv-bench overload --lean-client --value-size 256 --keys 200000 --rates 100000,200000,500000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			sweep.Timing = o.timing
			return runAndReport(o, command, scenario.FormatSweepTable, func(ctx context.Context, target scenario.Target, addResult func(scenario.SweepResult) error) error {
				// The members need none of the generator's CPUs.
				if len(o.testbed.MemberCPUs) > 0 {
					runtime.GOMAXPROCS(runtime.NumCPU())
				}
				result, err := sweep.Run(ctx, target)
				return errors.Join(err, addResult(result))
			})
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	flags.Float64SliceVar(&sweep.Rates, "rates", nil, "writes per second of each overload; steal reduces them by its percentage")
	flags.UintSliceVar(&sweep.StealPercents, "steal", []uint{0, 30}, "percentages of the time for which each member is stopped, as by the fault cpu-steal")
	flags.DurationVar(&sweep.RecoveryDuration, "recovery-duration", 3*time.Second, "length of the measurement after each overload")
	o.register(flags)
	cobra.CheckErr(command.MarkFlagRequired("rates"))
	return command
}
