// Command steadykv runs one member of an etcd-compatible cluster, and has
// subcommands for its operation.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/app/server"
	"steadykv.example/steadykv/internal/base/config"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := run(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "steadykv:", err)
		os.Exit(1)
	}
}

// run starts a member unless the first argument is a subcommand. The member's
// flags do not go through cobra, because etcd accepts them with a single dash too.
func run(ctx context.Context, arguments []string) error {
	root := newRootCommand()
	if len(arguments) > 0 && !strings.HasPrefix(arguments[0], "-") {
		root.SetArgs(arguments)
		return root.ExecuteContext(ctx)
	}
	settings, err := config.Load(arguments, os.Environ())
	switch {
	case errors.Is(err, flag.ErrHelp):
		return root.Help()
	case err != nil:
		return err
	case settings.ShowVersion:
		printVersion(os.Stdout)
		return nil
	}
	return runServer(ctx, settings, server.Run)
}

func newRootCommand() *cobra.Command {
	var help strings.Builder
	help.WriteString("steadykv is an etcd-compatible store that keeps its latency when one member has a slow\n" +
		"disk or a lossy link. Without a command it runs one member, configured by etcd's flags\n" +
		"or their ETCD_* variables:\n\n")
	config.WriteUsage(&help)
	root := &cobra.Command{Use: "steadykv", Long: help.String(), SilenceUsage: true, SilenceErrors: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(
		newDevCommand(),
		newCheckConfigCommand(),
		newProxyCommand(),
		newReplicaCommand(),
		newPodCommand(),
		newStatusCommand(),
		newMemberCommand(),
		newLimitCommand(),
		newTopCommand(),
		newUsageCommand(),
		newSnapshotCommand(),
		newBackupCommand(),
		newVersionCommand(),
	)
	return root
}
