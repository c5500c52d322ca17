// Command steadykv-bench measures an etcd-compatible cluster under open-loop
// load and injected faults, and checks every response.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// A garbage collection in the generator counts as the server's latency, so memory
// is traded for fewer collections, up to a soft limit that an overload reaches.
// GOGC and GOMEMLIMIT override these settings.
const (
	garbageCollectionPercent = 1000
	softMemoryLimitBytes     = 12 << 30
)

// shareCPUsWithServers keeps the generator's idle-time garbage collection from
// taking every CPU. GOMAXPROCS overrides it.
func shareCPUsWithServers() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0)/2, 2))
	}
}

func main() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
		debug.SetMemoryLimit(softMemoryLimitBytes)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	pprof.StopCPUProfile()
	if err == nil {
		return
	}
	if !errors.Is(err, errReportedByChild) {
		fmt.Fprintln(os.Stderr, "steadykv-bench:", err)
	}
	os.Exit(1)
}

var errReportedByChild = errors.New("the process in the private network namespace failed")

func runInPrivateNetwork(ctx context.Context) error {
	err := testbed.RunInPrivateNetwork(ctx, os.Args[1:], os.Stdout, os.Stderr)
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit && exitError.Exited() {
		return errReportedByChild
	}
	return err
}

// startCPUProfile leaves the file open until the process exits.
func startCPUProfile(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "steadykv-bench",
		Short: "Measure an etcd-compatible cluster under load and faults, and check every answer",
		Long: `Measure an etcd-compatible cluster under load and faults, and check every answer.

Load is open loop: latency starts at the scheduled send time, and a failed request
counts as infinitely slow. The defaults are the load of a platform with 40,000
machines, which needs about 100 GB of memory for five local members; --scale
reduces it. Progress goes to standard error and figures to standard output. The
exit status is 1 if any answer was wrong.`,
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	var profilePath string
	root.PersistentFlags().StringVar(&profilePath, "cpu-profile", "", "file for a CPU profile of the generator")
	root.PersistentPreRunE = func(*cobra.Command, []string) error { return startCPUProfile(profilePath) }
	root.AddCommand(newRunCommand(), newLoadCommand(), newFaultsCommand(), newClientsCommand(), newCatchUpCommand(), newReplicasCommand(), newReplicaCapacityCommand(), newMaxRateCommand(), newOverloadCommand(), newFloodCommand(), newOperationsCommand(), newAbuseCommand(), newAgentsCommand(),
		newFleetCommand(), newFleetAuthorityCommand(), newFleetMemberCommand(), newFleetWorkerCommand(),
		&cobra.Command{
			Use:                testbed.SyncFilterCommand + " SOCKET EXECUTABLE [ARGUMENT ...]",
			Hidden:             true,
			DisableFlagParsing: true,
			Args:               cobra.MinimumNArgs(2),
			RunE: func(_ *cobra.Command, arguments []string) error {
				return testbed.ExecWithSyncFilter(arguments[0], arguments[1:])
			},
		})
	return root
}
