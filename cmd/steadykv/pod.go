package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/app/statefulset"
	"steadykv.example/steadykv/internal/base/config"
)

func newPodCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "pod [-- MEMBER_FLAGS]",
		Short: "Run a member in a Kubernetes StatefulSet, as the Helm chart does",
		Long: `Run a member whose cluster follows the replica count of its StatefulSet.

--name is the pod's name, and begins the hosts of its advertised URLs. The service account must be
able to get the StatefulSet's scale and to list claims. The flags before -- are for the calls that add and remove members.`,
		RunE: func(command *cobra.Command, memberFlags []string) error {
			settings, err := config.Load(memberFlags, os.Environ())
			if err != nil {
				return err
			}
			newClient := func(ctx context.Context, endpoint string) (*clientv3.Client, error) {
				flags.endpoints = []string{endpoint}
				return flags.newEtcdClient(ctx)
			}
			return runServer(command.Context(), settings, func(ctx context.Context, settings *config.Config, logger *slog.Logger, notify func(string)) error {
				return statefulset.Run(ctx, statefulset.Options{Settings: settings, Logger: logger, Notify: notify, NewClient: newClient})
			})
		},
	}
	flags.register(command)
	flags.registerCredentials(command)
	_ = command.Flags().MarkHidden("endpoints") // The flag exists.
	return command
}
