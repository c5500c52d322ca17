package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/consensus/raft"
)

func newDiskCopiesCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "disk-copies [COUNT|any]",
		Short: "Show or set how many members' disks may come from copies",
		Long: `After a reboot, a member cannot tell its disk from an older copy, such as a volume snapshot.
This cluster-wide setting declares how many members may start from copies. Unless a majority
has verified its disks, an election needs that many voters beyond a majority, or all voters.

  any  The default. Of five voters, all five recover from a power loss without the operator.
  1    Four of five recover. Two copies can lose acknowledged writes.
  0    Any majority recovers, as in etcd. One copy can lose acknowledged writes.

A higher count covers the copies that are taken after every voter shows it. Setting it needs a leader.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runDiskCopies(command.Context(), &flags, arguments, command.OutOrStdout())
		},
	}
	flags.register(command)
	flags.registerCredentials(command)
	return command
}

// runDiskCopies sets the count in arguments. Without one it prints the value of each endpoint, because a member that lags can have an earlier one.
func runDiskCopies(ctx context.Context, flags *clientFlags, arguments []string, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	running, err := findRunningEndpoints(ctx, flags, client)
	if err != nil {
		return err
	}
	if len(arguments) == 0 {
		for _, response := range running {
			fmt.Fprintf(output, "%s: %s\n", escapeText(response.Endpoint), escapeText(response.Status.DiskCopies))
		}
		return nil
	}
	limit, err := raft.ParseCopyLimit(arguments[0])
	if err != nil {
		return err
	}
	path := fmt.Sprintf("%s?%s=%v", api.DiskCopiesPath, api.CopyCountParameter, limit)
	if err := commitThroughAny(ctx, flags, client, running, path); err != nil {
		return fmt.Errorf("%v as the number of disk copies: %w", limit, err)
	}
	fmt.Fprintf(output, "disk copies: %v\n", limit)
	return nil
}
