package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/operations"
)

const agentsCommandName = "run-agents"

func newOperationsCommand() *cobra.Command {
	o := newOptions()
	var names []string
	var agentWrapper string
	const summary = "Time each other kind of request, small and large, under background load"
	command := &cobra.Command{
		Use:     "operations",
		Short:   summary,
		Long:    summary + ".\n\nOperations (--scale multiplies the large size; a small one of a few ms is repeated, and its median is reported):\n" + operations.Describe(),
		Example: "  steadykv-bench operations --server steadykv --server etcd --write-rate 5000 --operations list,count",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			selected, findErr := operations.Find(names)
			self, err := os.Executable()
			if err := errors.Join(findErr, err); err != nil {
				return err
			}
			suite := operations.Suite{Operations: selected, Scale: o.scale, Warmup: o.timing.Warmup, AgentCommand: append(strings.Fields(agentWrapper),
				self, agentsCommandName, "--cacert="+o.tlsInfo.TrustedCAFile, "--cert="+o.tlsInfo.CertFile, "--key="+o.tlsInfo.KeyFile,
			)}
			return runAndReport(o, command, operations.FormatTable, suite.Run)
		},
	}
	flags := command.Flags()
	o.registerLocalCluster(flags)
	o.registerExternalCluster(flags)
	flags.StringSliceVar(&names, "operations", []string{"all"}, `operations to time, or "all"`)
	flags.StringVar(&agentWrapper, "agent-wrapper", "", `command that starts the processes with many connections, such as "taskset -c 16-31" to keep them off the members' CPUs`)
	o.register(flags)
	cobra.CheckErr(flags.MarkHidden("duration")) // Each measurement lasts as long as its operation.
	return command
}

// newAgentsCommand returns the child process of the operations that need more
// connections than one process may open.
func newAgentsCommand() *cobra.Command {
	o := newOptions()
	command := &cobra.Command{
		Use: agentsCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, tlsConfig, err := o.resolveEndpoints()
			if err != nil {
				return err
			}
			return operations.RunAgents(command.Context(), tlsConfig, command.InOrStdin(), command.OutOrStdout())
		},
	}
	o.registerExternalCluster(command.Flags())
	return command
}
