package main

import (
	"cmp"
	"fmt"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"steadykv/internal/api"
)

func newMemberCommand() *cobra.Command {
	var flags clientFlags
	accept := &cobra.Command{
		Use:   "accept-unverified-disks",
		Short: "Let a bare majority elect a leader after a reboot",
		Long: `After a reboot a member cannot verify that its disk is current, so an election needs
one more member than a majority. This command lets a bare majority elect a leader.

List every running member in --endpoints. Run it only if no data directory was replaced
by an older copy: otherwise acknowledged writes can be lost.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			flags.user = cmp.Or(flags.user, os.Getenv("ETCDCTL_USER"))
			client, err := flags.newHTTPClient()
			if err != nil {
				return err
			}
			failureCount := 0
			for _, answer := range flags.requestAll(command.Context(), client, http.MethodPost, api.AcceptUnverifiedDisksPath) {
				if answer.Status == nil {
					failureCount++
				}
				fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", escapeText(answer.Endpoint), escapeText(cmp.Or(answer.Error, "accepted")))
			}
			if failureCount > 0 {
				return fmt.Errorf("%d of %d endpoints failed", failureCount, len(flags.endpoints))
			}
			return nil
		},
	}
	flags.register(accept)
	accept.Flags().StringVar(&flags.user, "user", "", "NAME:PASSWORD of a user with the root role, if auth is enabled (ETCDCTL_USER)")
	command := &cobra.Command{
		Use:   "member",
		Short: "Recovery operations (use etcdctl to add, list and remove members)",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(accept)
	return command
}
