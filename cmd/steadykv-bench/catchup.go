package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

// minCatchUpMembers keeps a quorum and a follower while the fault target is down.
const minCatchUpMembers = 3

func newCatchUpCommand() *cobra.Command {
	o := newOptions()
	o.network, o.testbed.UseFaults = networkAuto, true
	var catchUp scenario.CatchUp
	var disruptionNames []string
	command := &cobra.Command{
		Use:   "catch-up",
		Short: "Measure a member's return over a capped link while it is killed repeatedly",
		Example: `  steadykv-bench catch-up --empty-disk
  steadykv-bench catch-up --scale 0.1 --downtime 2m --link-rate 5000000 --server steadykv --server etcd
  steadykv-bench catch-up --empty-disk --write-rate 0 --control-run --disruption-interval 2s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range disruptionNames {
				if !slices.Contains(scenario.ListDisruptions(), scenario.Disruption(name)) {
					return fmt.Errorf("--disruptions contains %q, expected one of %v", name, scenario.ListDisruptions())
				}
				catchUp.Disruptions = append(catchUp.Disruptions, scenario.Disruption(name))
			}
			if len(disruptionNames) == 0 || catchUp.BytesPerSecond < 1 || o.testbed.MemberCount < minCatchUpMembers {
				return fmt.Errorf("--disruptions=%v, --link-rate=%d, --members=%d, expected a disruption, a positive rate and at least %d members",
					disruptionNames, catchUp.BytesPerSecond, o.testbed.MemberCount, minCatchUpMembers)
			}
			if catchUp.HasControlRun && !catchUp.UseEmptyDisk {
				return errors.New("--control-run needs --empty-disk, so that both runs transfer the same data")
			}
			if catchUp.UseEmptyDisk && !command.Flags().Changed("downtime") {
				catchUp.Downtime = 0
			}
			catchUp.Warmup = o.timing.Warmup
			return runAndReport(o, command, scenario.FormatCatchUpTables, catchUp.Run)
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	flags.DurationVar(&catchUp.Downtime, "downtime", 20*time.Minute, "time that the member is down under load; 0 by default with --empty-disk")
	flags.Float64Var(&catchUp.DowntimeWriteRate, "downtime-write-rate", 0, "write rate during the downtime, to miss the same writes in less time (default --write-rate)")
	flags.BoolVar(&catchUp.UseEmptyDisk, "empty-disk", false, "delete the member's data directory")
	flags.Int64Var(&catchUp.BytesPerSecond, "link-rate", 50_000_000, "cap of the member's peer link in bytes per second")
	flags.StringSliceVar(&disruptionNames, "disruptions", []string{string(scenario.KillMember)}, fmt.Sprintf("events to apply in turn, from %v", scenario.ListDisruptions()))
	flags.DurationVar(&catchUp.DisruptionInterval, "disruption-interval", 40*time.Second, "time between disruptions")
	flags.IntVar(&catchUp.MaxDisruptions, "max-disruptions", 100, "number of disruptions after which the member is left alone")
	flags.DurationVar(&catchUp.Timeout, "timeout", 10*time.Minute, "time after which the member counts as not caught up")
	flags.BoolVar(&catchUp.HasControlRun, "control-run", false, "with --empty-disk, first catch up without disruptions, to derive the repeated bytes per disruption")
	o.register(flags)
	cobra.CheckErr(flags.MarkHidden("duration")) // The measurement lasts as long as the catch-up.
	return command
}
