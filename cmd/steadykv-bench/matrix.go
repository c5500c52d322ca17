package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

// matrixOptions serves run, load and faults, which differ in their defaults.
type matrixOptions struct {
	*options
	faultNames, roleNames         []string
	faultCommand, recoveryCommand string
	startUnixSeconds              int64
	matrix                        scenario.Matrix
}

func newMatrixOptions() *matrixOptions {
	return &matrixOptions{options: newOptions(), faultNames: []string{scenario.HealthyScenario}, roleNames: []string{string(scenario.RoleLeader)}}
}

func newRunCommand() *cobra.Command {
	o := newMatrixOptions()
	o.matrix.UseFreshClusters = true
	command := o.newCommand("run", "Start a cluster, run the load and print the figures", `  steadykv-bench run --scale 0.1
  steadykv-bench run --server steadykv --server etcd --baseline-fsync --runs 3`)
	o.registerLocalCluster(command.Flags())
	o.registerMatrix(command)
	return command
}

func newFaultsCommand() *cobra.Command {
	o := newMatrixOptions()
	o.faultNames, o.roleNames = []string{"all"}, []string{string(scenario.RoleLeader), string(scenario.RoleFollower)}
	o.network, o.testbed.HasBaselineFsync, o.outputDirectory = networkAuto, true, "bench-results"
	command := o.newCommand("faults", "Start a cluster and measure it under each fault; write a table and plots",
		`  steadykv-bench faults --scale 0.1 --faults disk-stall,loss --server steadykv --server etcd --runs 3`)
	o.registerLocalCluster(command.Flags())
	o.registerMatrix(command)
	return command
}

func newLoadCommand() *cobra.Command {
	o := newMatrixOptions()
	command := o.newCommand("load", "Run the load against a running cluster", `  steadykv-bench load --endpoints 127.0.0.1:2379 --scale 0.01
  steadykv-bench load --endpoints $ENDPOINTS --faults none,disk-stall --roles leader,follower`)
	command.Long += `
The line READY marks the start of each measurement and MARK its end. Disk and link
faults need steadykv members that were started with --unsafe-fault-injection.`
	flags := command.Flags()
	o.registerExternalCluster(flags)
	flags.StringVar(&o.faultCommand, "fault-command", "", "shell command that injects a fault at READY; it gets VICTIM_INDEX and VICTIM_ENDPOINT")
	flags.StringVar(&o.recoveryCommand, "recovery-command", "", "shell command that ends the fault of --fault-command")
	flags.Int64Var(&o.startUnixSeconds, "start-at", 0, "Unix time at which the first warm-up starts, to align shards")
	flags.DurationVar(&o.matrix.RunInterval, "run-interval", 0, "with --start-at, the time between the starts of consecutive measurements' warm-ups")
	o.registerMatrix(command)
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
	return command
}

func listMatrixScenarios() []scenario.Scenario {
	return append(scenario.ListScenarios(), scenario.ListTriggers()...)
}

func (o *matrixOptions) formatTables(runs []scenario.Run) string {
	if len(o.matrix.Clients.Kinds) == 0 {
		return scenario.FormatRunTable(runs)
	}
	return scenario.FormatRunTable(runs) + "\n" + scenario.FormatClientTable(runs)
}

func (o *matrixOptions) newCommand(name, summary, example string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Example: example, Args: cobra.NoArgs,
		Long: summary + ".\n\nFaults:\n" + scenario.DescribeScenarios(listMatrixScenarios()) + "\n" + scenario.DescribeSelection(),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.resolveMatrix(command); err != nil {
				return err
			}
			return o.runWithTargets(command, func(targets []scenario.Target) error { return o.runMatrix(command, targets) })
		},
	}
}

func (o *matrixOptions) registerMatrix(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&o.faultNames, "faults", o.faultNames, `faults to inject, one per measurement, or "all"`)
	flags.StringSliceVar(&o.roleNames, "roles", o.roleNames, fmt.Sprint("roles of the victim, from ", scenario.Roles))
	flags.DurationVar(&o.matrix.Cooldown, "cooldown", 5*time.Second, "unmeasured load after the recovery from a fault, at whose end the spread of the watch streams is read")
	flags.BoolVar(&o.matrix.HasBreakdown, "breakdown", false, "print where the time of a write goes, for up to about 100 s; needs steadykv members on this machine")
	if flags.Lookup("server") != nil {
		flags.BoolVar(&o.matrix.UseFreshClusters, "fresh-clusters", o.matrix.UseFreshClusters,
			"start and preload a cluster for each measurement, alternating the servers, instead of one per server")
	}
	o.registerCompact(flags)
	o.register(flags)
}

func (o *matrixOptions) resolveMatrix(command *cobra.Command) error {
	m := &o.matrix
	var err error
	if m.Scenarios, err = scenario.SelectScenarios(listMatrixScenarios(), o.faultNames); err != nil {
		return err
	}
	if o.faultCommand != "" {
		if !command.Flags().Changed("faults") {
			m.Scenarios = nil
		}
		m.Scenarios = append(m.Scenarios, scenario.NewCommandScenario(o.faultCommand, o.recoveryCommand))
	}
	for _, name := range o.roleNames {
		role, err := scenario.ParseRole(name)
		if err != nil {
			return fmt.Errorf("--roles: %w", err)
		}
		m.Roles = append(m.Roles, role)
	}
	if o.startUnixSeconds != 0 {
		m.StartTime = time.Unix(o.startUnixSeconds, 0)
	}
	m.Timing, m.RunCount, m.Markers = o.timing, o.runCount, io.Discard
	if len(o.workload.Endpoints) > 0 {
		m.Markers = command.OutOrStdout()
	}
	return nil
}

func (o *matrixOptions) runMatrix(command *cobra.Command, targets []scenario.Target) error {
	report := newReport(o.options, targets, o.formatTables)
	report.plot = scenario.PlotRuns
	o.matrix.Targets = targets
	o.matrix.OnRun = func(runs []scenario.Run) error {
		run := runs[len(runs)-1]
		if result := run.Result; result != nil {
			command.PrintErrf("%s: commit gap %s ms; %s; errors %v; p99 by second: %s\n", result.Name, result.LongestCommitGap, run.Reaction, result.Errors,
				scenario.FormatEach(result.WriteSeconds, func(second latency.Summary) latency.Milliseconds { return second.P99 }))
		}
		command.PrintErrf("%s\n%s\n", scenario.RowHeading, scenario.RowPrefix+scenario.FormatRow(run))
		for _, r := range run.Clients {
			command.PrintErrf("  %s: %d of %d calls failed, %d leases lost, %d watches ended, errors %v\n", r.Kind, r.FailedCalls, r.Calls, r.LostLeases, r.EndedWatches, r.Errors)
		}
		report.Results = runs
		return report.save()
	}
	runs, err := o.matrix.Run(command.Context())

	var text strings.Builder
	for _, run := range runs {
		if run.Result != nil && (command.Name() == "run" || command.Name() == "load") {
			run.Result.Print(&text)
		}
		if run.Breakdown != "" {
			fmt.Fprintf(&text, "\nBreakdown of %s, victims %v: %s\n", run.Result.Name, run.FaultTargets, run.Breakdown)
		}
	}
	if len(runs) > 1 || text.Len() == 0 || runs[0].Fault != scenario.HealthyScenario {
		text.WriteString(o.formatTables(runs))
	}
	if o.isCompact {
		text.WriteString("\n" + scenario.FormatRows(runs))
	}
	return errors.Join(err, report.print(command, text.String()))
}
