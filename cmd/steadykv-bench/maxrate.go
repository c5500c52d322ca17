package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newMaxRateCommand() *cobra.Command {
	o := newOptions()
	// At several times the reference rate, five minutes of history would fill the disk.
	o.workload.CompactionInterval = 15 * time.Second
	var search scenario.RateSearch
	command := &cobra.Command{
		Use:     "max-rate",
		Short:   "Find the highest sustained write rate with p99 under a limit, then offer twice that",
		Example: "  steadykv-bench max-rate --server steadykv --server etcd --value-size 256 --fixed-value-size",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			search.Timing = o.timing
			return runAndReport(o, command, scenario.FormatRateTables, func(ctx context.Context, target scenario.Target, addResult func(scenario.RateResult) error) error {
				result, err := search.Run(ctx, target)
				return errors.Join(err, addResult(result))
			})
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	o.registerExternalCluster(flags)
	flags.DurationVar(&search.LatencyLimit, "latency-limit", 100*time.Millisecond, "limit on the write p99")
	flags.DurationVar(&search.StepDuration, "step-duration", 8*time.Second, "length of each step of the search, which starts at --write-rate; --duration confirms the result")
	flags.Float64Var(&search.MaxRate, "max-write-rate", 1_000_000, "highest rate to try")
	flags.DurationVar(&search.OverloadDuration, "overload-duration", 10*time.Second, "length of the overload; 0 omits it")
	flags.Float64Var(&search.OverloadRate, "overload-rate", 0, "writes per second during the overload (default: twice the most that any step served)")
	o.register(flags)
	return command
}
