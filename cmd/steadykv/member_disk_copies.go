package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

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

// findDiskCopiesEndpoints returns the answers of the running members, whose status has the setting. It fails if there is none.
func findDiskCopiesEndpoints(ctx context.Context, flags *clientFlags, client *http.Client) (running []endpointStatus, err error) {
	answers := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	var problems strings.Builder
	for _, answer := range answers {
		problem := answer.Error
		switch {
		case answer.Status == nil:
		case isStarting(answer):
			problem = "still " + answer.Status.Phase
		case answer.Status.DiskCopies == "":
			problem = "release " + answer.Status.Release + " has no such setting"
		default:
			running = append(running, answer)
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(answer.Endpoint), escapeText(problem))
	}
	if len(running) == 0 {
		return nil, fmt.Errorf("no endpoint has the number of disk copies:%s", &problems)
	}
	return running, checkSingleCluster(answers)
}

// runDiskCopies sets the count in arguments. Without one it prints the value of each endpoint, because a member that lags can have an earlier one.
func runDiskCopies(ctx context.Context, flags *clientFlags, arguments []string, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	running, err := findDiskCopiesEndpoints(ctx, flags, client)
	if err != nil {
		return err
	}
	if len(arguments) == 0 {
		for _, answer := range running {
			fmt.Fprintf(output, "%s: %s\n", escapeText(answer.Endpoint), escapeText(answer.Status.DiskCopies))
		}
		return nil
	}
	limit, err := raft.ParseCopyLimit(arguments[0])
	if err != nil {
		return err
	}
	if err := setDiskCopies(ctx, flags, client, running, limit); err != nil {
		return err
	}
	fmt.Fprintf(output, "disk copies: %v\n", limit)
	return nil
}

// setDiskCopies asks one of running after the other, until one has committed limit.
func setDiskCopies(ctx context.Context, flags *clientFlags, client *http.Client, running []endpointStatus, limit raft.CopyLimit) error {
	path := fmt.Sprintf("%s?%s=%v", api.DiskCopiesPath, api.CopyCountParameter, limit)
	var problems strings.Builder
	for _, candidate := range running {
		single := *flags
		single.endpoints = []string{candidate.Endpoint}
		answer := single.requestAll(ctx, client, http.MethodPost, path)[0]
		if answer.Status != nil {
			return nil
		}
		fmt.Fprintf(&problems, "\n%s: %s", escapeText(answer.Endpoint), escapeText(answer.Error))
	}
	return fmt.Errorf("no endpoint confirmed %v as the number of disk copies:%s", limit, &problems)
}
