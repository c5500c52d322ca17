package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/abuse"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

func newAbuseCommand() *cobra.Command {
	o := newOptions()
	o.testbed.MemberCount = 3
	var names []string
	var memoryBytes int64
	var descriptorCount int
	const summary = "Run abusive clients against members with little memory, and measure a well-behaved client"
	command := &cobra.Command{
		Use:     "abuse",
		Short:   summary,
		Long:    summary + ".\n\nIt needs root. Each case gets a new cluster; the counts apply to each member:\n" + abuse.Describe(),
		Example: "  steadykv-bench abuse --server steadykv --server etcd --cases sorts,backups+observers",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cases, err := abuse.Find(names)
			if err != nil {
				return err
			}
			var results []abuse.Result
			defer func() { fmt.Fprint(command.OutOrStdout(), abuse.FormatTable(results)) }()
			runCase := func(ctx context.Context, target scenario.Target, selected abuse.Case) error {
				return testbed.RunLimited(ctx, target.Testbed, memoryBytes, descriptorCount, func(cluster *localcluster.Cluster) error {
					command.PrintErrf("%s: %s\n", target.Label, selected.Name)
					suite := abuse.Suite{Cluster: cluster, Scale: o.scale, Duration: o.timing.Duration}
					if err := suite.Preload(ctx); err != nil {
						return err
					}
					result, err := suite.Run(ctx, selected)
					result.Server = target.Label
					if err == nil {
						results = append(results, result)
					}
					return err
				})
			}
			return o.runWithTargets(command, func(targets []scenario.Target) (err error) {
				for i := 0; i < len(cases) && command.Context().Err() == nil; i++ {
					err = errors.Join(err, o.runAlternately(command, targets, func(target scenario.Target) error { return runCase(command.Context(), target, cases[i]) }))
				}
				return err
			})
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	flags.StringSliceVar(&names, "cases", []string{"all"}, `cases to run, or "all"; a+b runs two at once`)
	flags.Int64Var(&memoryBytes, "memory-bytes", 2<<30, "memory limit of each member's cgroup, which includes its files on a tmpfs")
	flags.IntVar(&descriptorCount, "descriptors", 1024, "limit of each member's open files")
	flags.DurationVar(&o.timing.Duration, "duration", 10*time.Second, "length of a case")
	flags.Float64Var(&o.scale, "scale", 1, "factor for the numbers of keys and calls")
	flags.IntVar(&o.runCount, "runs", o.runCount, "number of repetitions")
	return command
}
