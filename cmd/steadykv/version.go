package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/base/version"
)

// printVersion starts with etcd's first line, which deployment tools parse.
func printVersion(output io.Writer) {
	fmt.Fprintf(output, "etcd Version: %s\nsteadykv Version: %s\nGo Version: %s\nGo OS/Arch: %s/%s\n",
		version.Etcd, version.Release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run:   func(command *cobra.Command, _ []string) { printVersion(command.OutOrStdout()) },
	}
}
