package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/fleet"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

func newFleetAuthorityCommand() *cobra.Command {
	return &cobra.Command{
		Use: "fleet-authority DIRECTORY", Args: cobra.ExactArgs(1),
		Short: "Create the certificate authority for a fleet on several machines",
		Long: `Create the certificate authority for a fleet on several machines.

Copy DIRECTORY to each machine, and pass it to fleet-member and fleet as --authority.
They issue their own certificates from it. It is valid for 24 hours.`,
		RunE: func(_ *cobra.Command, arguments []string) error { return fleet.CreateAuthority(arguments[0]) },
	}
}

func newFleetMemberCommand() *cobra.Command {
	var member testbed.SingleMember
	var config testbed.Config
	var server, authorityDirectory, echoAddress string
	const summary = "Run one member of a temporary cluster for a fleet on several machines"
	command := &cobra.Command{
		Use: "fleet-member", Short: summary, Args: cobra.NoArgs,
		Long: summary + `.

The member requires mutual TLS, accepts injected faults, and is restarted whenever
it exits. Its data is deleted when this command ends. For a server other than
steadykv, give fleet --baseline-fsync=false: this command still adds the delay.`,
		Example: "  steadykv-bench fleet-member --authority ca --index 0 --client-address $HOST0:2379 --peer-addresses $HOST0:2380,$HOST1:2380,$HOST2:2380",
		RunE: func(command *cobra.Command, _ []string) error {
			var serverErr, authorityErr error
			config.Server, serverErr = testbed.ParseServer(server, 1)
			config.Authority, authorityErr = fleet.ReadAuthority(authorityDirectory)
			if err := errors.Join(serverErr, authorityErr); err != nil {
				return err
			}
			if echoAddress != "" {
				if _, err := fleet.StartEchoServer(command.Context(), echoAddress); err != nil {
					return err
				}
			}
			return member.Run(command.Context(), config, command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&server, "server", "steadykv", `server to start, as "[KEY=VALUE ...] EXECUTABLE [FLAG ...]"`)
	flags.StringVar(&authorityDirectory, "authority", "", "directory that fleet-authority wrote")
	flags.IntVar(&member.Index, "index", 0, "this member's index in --peer-addresses")
	flags.StringVar(&member.ClientAddress, "client-address", "", "HOST:PORT at which clients reach this member")
	flags.StringSliceVar(&member.PeerAddresses, "peer-addresses", nil, "peer HOST:PORT of all members")
	flags.StringSliceVar(&member.JoinEndpoints, "join", nil, "https:// client URLs of a cluster that this member joins as a replica; --index and --peer-addresses then refer to the replicas")
	flags.StringVar(&echoAddress, "echo-address", "", "[HOST]:PORT on which to serve TCP echo")
	flags.BoolVar(&config.HasBaselineFsync, "baseline-fsync", true, "add p50 2 ms, p99 8 ms to the member's syncs")
	flags.StringVar(&config.DataRoot, "data-root", os.TempDir(), "parent of the temporary data directory")
	flags.StringVar(&config.LogDirectory, "log-dir", "", "directory that retains the member's log")
	flags.StringVar(&member.PIDPath, "pid-file", "", "file that holds the server's process ID while it is ready")
	flags.DurationVar(&member.RestartDelay, "restart-delay", 0, "time from the server's exit until its restart")
	for _, name := range []string{"authority", "client-address", "peer-addresses"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
