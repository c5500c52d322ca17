package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv/internal/api"
	"steadykv/internal/raft"
	"steadykv/internal/wait"
)

const acceptPollInterval = 100 * time.Millisecond

func newMemberCommand() *cobra.Command {
	var flags clientFlags
	var leaderTimeout time.Duration
	accept := &cobra.Command{
		Use:   "accept-unverified-disks",
		Short: "Let a majority that cannot verify its disks elect a leader",
		Long: `A member cannot verify that its disk is current after a power loss, or if the disk is an
older copy or was replaced. If status names this command, it lets the running members
compare their logs and elect a leader. Otherwise it changes nothing.

Start every member that you can, and list them in --endpoints. If a data directory was
replaced by an older one, acknowledged writes that no running voter has are lost.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			flags.user = cmp.Or(flags.user, os.Getenv("ETCDCTL_USER"))
			return acceptDisks(command.Context(), &flags, leaderTimeout, command.OutOrStdout())
		},
	}
	flags.register(accept)
	accept.Flags().StringVar(&flags.user, "user", "", "NAME:PASSWORD of a user with the root role, if auth is enabled (ETCDCTL_USER)")
	accept.Flags().DurationVar(&leaderTimeout, "leader-timeout", 15*time.Second, "how long to wait for a leader")
	command := &cobra.Command{
		Use:   "member",
		Short: "Recovery operations (use etcdctl to add, list and remove members)",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(accept)
	return command
}

// acceptDisks sends the command and waits for a leader. It repeats the command until
// a member needs it, because one that has just started has not polled its peers yet.
func acceptDisks(ctx context.Context, flags *clientFlags, leaderTimeout time.Duration, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(leaderTimeout)
	requestUntil := func(method, path string, isDone func([]endpointStatus) bool) []endpointStatus {
		for {
			answers := flags.requestAll(ctx, client, method, path)
			if isDone(answers) || time.Now().After(deadline) || wait.Sleep(ctx, acceptPollInterval) != nil {
				return answers
			}
		}
	}
	answers := requestUntil(http.MethodPost, api.AcceptUnverifiedDisksPath, func(answers []endpointStatus) bool {
		return countFailures(answers) == len(answers) || hasQuorum(answers) || slices.ContainsFunc(answers, needsAcceptance)
	})
	for _, answer := range answers {
		result := "did not ask for this command"
		if needsAcceptance(answer) {
			result = "accepted"
		}
		fmt.Fprintf(output, "%s: %s\n", escapeText(answer.Endpoint), escapeText(cmp.Or(answer.Error, result)))
	}
	if failureCount := countFailures(answers); failureCount == len(answers) {
		return fmt.Errorf("all %d endpoints failed", failureCount)
	}
	if answers = requestUntil(http.MethodGet, api.StatusPath, hasQuorum); !hasQuorum(answers) {
		return fmt.Errorf("no leader within --leader-timeout=%v%s", leaderTimeout, formatStatusErrors(answers))
	}
	fmt.Fprintln(output, "the cluster has a leader")
	return nil
}

func needsAcceptance(answer endpointStatus) bool {
	status := answer.Status
	return status != nil && (status.Recovery == raft.RecoveryAcceptUnverified.String() || status.Recovery == raft.RecoveryAcceptOld.String())
}

// hasQuorum reports whether a member has a leader, and none asks for the command.
func hasQuorum(answers []endpointStatus) bool {
	hasLeader := func(answer endpointStatus) bool { return answer.Status != nil && answer.Status.Leader != 0 }
	return slices.ContainsFunc(answers, hasLeader) && !slices.ContainsFunc(answers, needsAcceptance)
}

func countFailures(answers []endpointStatus) (failureCount int) {
	for _, answer := range answers {
		if answer.Status == nil {
			failureCount++
		}
	}
	return failureCount
}

func formatStatusErrors(answers []endpointStatus) string {
	var text strings.Builder
	for _, answer := range answers {
		if answer.Status != nil && len(answer.Status.Errors) > 0 {
			fmt.Fprintf(&text, "\n%s: %s", escapeText(answer.Endpoint), escapeText(strings.Join(answer.Status.Errors, "; ")))
		}
	}
	return text.String()
}
