package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
)

const (
	acceptPollInterval = 100 * time.Millisecond
	// acceptRepeatInterval paces the repetitions of the command, which release the log of a member that stopped just before it.
	acceptRepeatInterval = 3 * time.Second
)

func newMemberCommand() *cobra.Command {
	var flags acceptOptions
	accept := &cobra.Command{
		Use:   "accept-unverified-disks",
		Short: "Let a majority that cannot verify its disks elect a leader",
		Long: `A member cannot verify that its disk is current after a power loss, or if the disk is an
older copy or was replaced. If status names this command, it lets the running members
compare their logs and elect a leader. Otherwise it changes nothing.

Start every member that you can, and list them in --endpoints. If a data directory was
replaced by an older one, acknowledged writes that no running voter has are lost. The command
fails while a running member's log is unknown, or the member with the longest log cannot lead,
as a replica cannot. It asks the members outside --endpoints at their advertised client URLs.
A member whose machine does not answer may still run, so name it in --ignore-members.
A recovery skips revisions. Watches that have seen lost writes end as compacted, and in
cluster version 3 all others do too.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return acceptDisks(command.Context(), &flags, command.OutOrStdout())
		},
	}
	flags.register(accept)
	flags.registerCredentials(accept)
	accept.Flags().DurationVar(&flags.leaderTimeout, "leader-timeout", 15*time.Second, "how long to wait for a leader")
	accept.Flags().StringSliceVar(&flags.ignoredMembers, "ignore-members", nil, "names of unreachable members or members outside --endpoints that count as stopped, which gives up the writes that only they have")
	command := &cobra.Command{
		Use:   "member",
		Short: "Maintenance and recovery (use etcdctl to add, list and remove members)",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(accept, newDiskCopiesCommand(), newMemberSetCommand(), newCordonCommand(true), newCordonCommand(false), newCanStopCommand())
	return command
}

// acceptDisks sends the command and waits for a leader. It repeats the command until
// a member needs it, because one that has just started has not polled its peers yet.
func acceptDisks(ctx context.Context, flags *acceptOptions, output io.Writer) error {
	client, err := flags.newHTTPClient()
	if err != nil {
		return err
	}
	deadline := time.Now().Add(flags.leaderTimeout)
	repeatUntil := func(isDone func() bool) {
		for !isDone() && time.Now().Before(deadline) {
			if wait.Sleep(ctx, acceptPollInterval) != nil {
				return
			}
		}
	}
	var responses []endpointStatus
	var minLog voterLog
	repeatUntil(func() bool {
		if responses, err = sendAcceptance(ctx, flags, client, &minLog, output); err != nil {
			return false
		}
		hasFailed := countFailures(responses) == len(responses) && !slices.ContainsFunc(responses, func(response endpointStatus) bool { return response.isRejected })
		return hasFailed || hasQuorum(responses) && !slices.ContainsFunc(responses, awaitsVerification) || slices.ContainsFunc(responses, needsAcceptance)
	})
	if err != nil {
		return fmt.Errorf("no disk was accepted: %w", err)
	}
	for _, response := range responses {
		result := "did not ask for this command"
		if needsAcceptance(response) {
			result = "accepted"
		}
		fmt.Fprintf(output, "%s: %s\n", escapeText(response.Endpoint), escapeText(cmp.Or(response.Error, result)))
	}
	if failureCount := countFailures(responses); failureCount == len(responses) {
		return fmt.Errorf("all %d endpoints failed", failureCount)
	}
	if slices.ContainsFunc(responses, needsAcceptance) {
		deadline = time.Now().Add(flags.leaderTimeout)
	}
	sentAt := time.Now()
	repeatUntil(func() bool {
		if time.Since(sentAt) >= acceptRepeatInterval {
			_, _ = sendAcceptance(ctx, flags, client, &minLog, output) // After an error, the earlier command stays in effect.
			sentAt = time.Now()
		}
		responses = flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
		return hasQuorum(responses)
	})
	if !hasQuorum(responses) {
		return fmt.Errorf("no leader within --leader-timeout=%v; only the running voter with the longest log may win, which is %s%s",
			flags.leaderTimeout, escapeText(cmp.Or(minLog.endpoint, "unknown")), formatStatusErrors(responses))
	}
	fmt.Fprintln(output, "the cluster has a leader")
	return nil
}

// sendAcceptance raises minLog to the longest log of the running voters, and sends the command with it. After an error it has sent nothing.
func sendAcceptance(ctx context.Context, flags *acceptOptions, client *http.Client, minLog *voterLog, output io.Writer) ([]endpointStatus, error) {
	responses := flags.requestAll(ctx, client, http.MethodGet, api.StatusPath)
	if countFailures(responses) == len(responses) {
		return responses, nil
	}
	if err := checkSingleCluster(responses); err != nil {
		return nil, err
	}
	running, unlisted := flags.findUnlistedMembers(ctx, client, responses)
	running = slices.Concat(responses, running)
	longest, err := findLongestLog(running, *minLog)
	err = cmp.Or(err, flags.checkSilentVoters(running, slices.Concat(responses, unlisted)))
	if err != nil && hasQuorum(responses) {
		return responses, nil
	} else if err != nil {
		return nil, err
	}
	*minLog = longest
	flags.reportAbsentMembers(output, running)
	path := fmt.Sprintf("%s?%s=%d&%s=%d", api.AcceptUnverifiedDisksPath, api.MinLogTermParameter, minLog.Term, api.MinLogIndexParameter, minLog.Index)
	return flags.requestAll(ctx, client, http.MethodPost, path), nil
}

// awaitsVerification reports whether no leader has promoted the member since its reboot. A leader that has just lost its quorum never does.
func awaitsVerification(response endpointStatus) bool {
	return response.Status != nil && response.Status.IsLearner && response.Status.DiskStatus == raft.DiskUnverified.String()
}

func needsAcceptance(response endpointStatus) bool {
	status := response.Status
	return status != nil && (status.Recovery == raft.RecoveryAcceptUnverified.String() || status.Recovery == raft.RecoveryAcceptOld.String())
}

// hasQuorum reports whether a member has a leader, and none asks for the command.
func hasQuorum(responses []endpointStatus) bool {
	hasLeader := func(response endpointStatus) bool { return response.Status != nil && response.Status.Leader != 0 }
	return slices.ContainsFunc(responses, hasLeader) && !slices.ContainsFunc(responses, needsAcceptance)
}

func countFailures(responses []endpointStatus) (failureCount int) {
	for _, response := range responses {
		if response.Status == nil {
			failureCount++
		}
	}
	return failureCount
}

func formatStatusErrors(responses []endpointStatus) string {
	var text strings.Builder
	for _, response := range responses {
		if response.Status != nil && len(response.Status.Errors) > 0 {
			fmt.Fprintf(&text, "\n%s: %s", escapeText(response.Endpoint), escapeText(strings.Join(response.Status.Errors, "; ")))
		}
	}
	return text.String()
}
