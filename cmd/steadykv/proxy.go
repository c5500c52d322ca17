package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/app/proxy"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/processors"
)

// maxProxyHeadroomBytes is small, because a proxy shares its machine with its clients.
const maxProxyHeadroomBytes = 32 << 20

const proxyHelp = `Serve the etcd API on this machine, and hide members that hang, die or are unreachable.

Usage:
  steadykv proxy --endpoints HOST1:2379,HOST2:2379,HOST3:2379 [flags]

Flags:
`

func newProxyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve the etcd API on this machine, and hide members that fail",
		// The flags have the member's syntax.
		DisableFlagParsing: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.LoadProxy(arguments)
			if errors.Is(err, flag.ErrHelp) {
				return command.Help()
			} else if err != nil {
				return err
			}
			return runProxy(command.Context(), settings)
		},
	}
	command.SetHelpFunc(func(command *cobra.Command, _ []string) {
		fmt.Fprint(command.OutOrStdout(), proxyHelp)
		config.WriteProxyUsage(command.OutOrStdout())
	})
	return command
}

func runProxy(ctx context.Context, settings *config.Proxy) error {
	limits := admission.ReadLimits()
	limits.StoreBytes = 0
	defer runtime.KeepAlive(tuneRuntime(ctx, limits, min(computeHeapHeadroom(uint64(limits.TotalBytes)), maxProxyHeadroomBytes), processors.ProxyMinCount))
	return runService(ctx, &settings.Config, func(logger *slog.Logger, notify func(state string)) error {
		return proxy.Run(ctx, settings, logger, notify)
	})
}
