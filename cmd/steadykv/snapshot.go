package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/backup"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "snapshot", Short: "Save, inspect, convert and restore backups", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newSnapshotSaveCommand(), newSnapshotConvertCommand(), newSnapshotRestoreCommand(), newSnapshotStatusCommand(), newSnapshotExportCommand())
	return command
}

func addSourceFlags(command *cobra.Command, source *backup.Source) {
	command.Flags().BoolVar(&source.SkipHashCheck, "skip-hash-check", false, "Accept a database copied from an etcd data directory, which has no checksum.")
}

func newSnapshotRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var marksCompacted bool
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create a member's data directory from a backup or an etcd snapshot",
		Long: "Create a member's data directory from a backup or an etcd snapshot.\n\n" +
			"Restore every member from the same file with the same --bump-revision and --mark-compacted, and start each with --initial-cluster.",
		Args: requireArguments(1),
	}
	flags := command.Flags()
	addSourceFlags(command, &options.Source)
	flags.Uint64Var(&options.BumpRevision, "bump-revision", 0,
		"Amount to add to the revision before the new cluster raises it to its clock. Above 1000000000, it must not exceed that clock. "+
			"An explicit 0 keeps revisions and history, and is safe only if no write followed the backup.")
	flags.BoolVar(&marksCompacted, "mark-compacted", true,
		"End all watches as compacted. False keeps the history, and is safe only if the file is a backup of the cluster that the clients used last.")
	// These are parsed as the server parses them.
	memberFlags := [][2]string{
		{"data-dir", "Directory in which to create the subdirectory member (default ETCD_DATA_DIR, or NAME.etcd)."},
		{"name", "Name of the member (default ETCD_NAME, or \"default\")."},
		{"initial-cluster", "NAME=PEER_URL of every member of the new cluster, comma-separated (default ETCD_INITIAL_CLUSTER)."},
		{"initial-cluster-token", "Accepted as in etcdutl. The value given to the server applies."},
		{"initial-advertise-peer-urls", "Accepted as in etcdutl. The value given to the server applies."},
		{"wal-dir", "Accepted as in etcdutl. The log is in the data directory."},
	}
	for _, flag := range memberFlags {
		flags.String(flag[0], "", flag[1])
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch hasBump := flags.Changed("bump-revision"); {
		case hasBump && flags.Changed("mark-compacted") && marksCompacted != (options.BumpRevision > 0):
			return fmt.Errorf("--mark-compacted=%t contradicts --bump-revision=%d: history is compacted exactly if the bump is not 0", marksCompacted, options.BumpRevision)
		case hasBump && options.BumpRevision == 0:
			options.Jump = state.JumpNone
		case marksCompacted:
			options.Jump = state.JumpCompactingHistory
		default:
			options.Jump = state.JumpKeepingHistory
		}
		var memberArguments []string
		for _, flag := range memberFlags {
			if flags.Changed(flag[0]) {
				memberArguments = append(memberArguments, "--"+flag[0], flags.Lookup(flag[0]).Value.String())
			}
		}
		settings, err := config.LoadMembership(memberArguments, os.Environ())
		if err != nil {
			return err
		}
		options.Directory, options.Name, options.ClusterToken = settings.DataDirectory, settings.Name, settings.InitialClusterToken
		for _, peer := range settings.InitialCluster {
			options.Peers = append(options.Peers, formation.Peer(peer))
		}
		options.Source.Path, options.Source.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		summary, err := backup.Restore(command.Context(), options)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored %q into %q.\n", arguments[0], options.Directory)
		if options.Jump != state.JumpNone {
			fmt.Fprintln(command.OutOrStdout(), "The revision jumps past those of the lost writes when the new cluster starts.")
		}
		return printSummary(command.OutOrStdout(), summary)
	}
	return command
}

func newSnapshotStatusCommand() *cobra.Command {
	var source backup.Source
	command := &cobra.Command{Use: "status FILE", Short: "Verify a backup or an etcd snapshot and describe it", Args: requireArguments(1)}
	addSourceFlags(command, &source)
	var format outputFormat
	format.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source.Path, source.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		summary, err := backup.Inspect(command.Context(), source)
		if err != nil {
			return err
		}
		if format.isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(summary)
		}
		return printSummary(command.OutOrStdout(), summary)
	}
	return command
}

func newSnapshotConvertCommand() *cobra.Command {
	var source backup.Source
	command := &cobra.Command{Use: "convert BACKUP FILE", Short: "Write a compact backup again in etcd's format, for etcdutl", Args: requireArguments(2)}
	addSourceFlags(command, &source)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source.Path, source.ReportProgress = arguments[0], newProgressPrinter(command.ErrOrStderr())
		if info, err := os.Stat(source.Path); err == nil && info.IsDir() {
			return fmt.Errorf("%q is a directory: use steadykv snapshot export, which also writes etcd's format", source.Path)
		}
		summary, err := backup.Convert(command.Context(), source, arguments[1])
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Converted revision %d with %d keys to %q.\n", summary.Revision, summary.KeyCount, arguments[1])
		}
		return err
	}
	return command
}

func newSnapshotExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export DATA_DIRECTORY FILE", Short: "Write a backup in etcd's format from a stopped member", Args: requireArguments(2),
		Long: "Write a backup from a stopped member's data directory, or from a quarantine in it, without changing it.\n\n" +
			"Export every surviving member, and restore the file with the highest term and then the highest index.",
	}
	var options backup.ExportOptions
	command.Flags().BoolVar(&options.AllowsIncomplete, "allow-incomplete", false, "Write the backup even if it lacks data, for example because of damage.")
	command.Flags().BoolVar(&options.IsCommittedOnly, "committed-only", false,
		"Leave out the log entries whose commit the member had not recorded. They can hold acknowledged writes.")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.Directory, options.Path = arguments[0], arguments[1]
		printProgress := newProgressPrinter(command.ErrOrStderr())
		options.ReportProgress = func(fraction float64) { printProgress("writing", fraction) }
		report, err := backup.Export(command.Context(), options)
		for _, note := range report.Notes {
			fmt.Fprintln(command.ErrOrStderr(), note)
		}
		for _, loss := range report.Losses {
			fmt.Fprintln(command.ErrOrStderr(), "Missing:", loss)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Exported revision %d to %q. Its last log entry has term %d and index %d.\n",
				report.Revision, options.Path, report.Position.Term, report.Position.Index)
		}
		return err
	}
	return command
}

// newProgressPrinter returns a function that prints at most one line a second.
func newProgressPrinter(output io.Writer) func(phase string, fraction float64) {
	printTime := time.Now()
	return func(phase string, fraction float64) {
		if time.Since(printTime) >= time.Second {
			printTime = time.Now()
			fmt.Fprintf(output, "%s: %.0f%%\n", phase, 100*fraction)
		}
	}
}

func printSummary(output io.Writer, summary backup.Summary) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "format\t%s\nSHA-256\t%s\nfile bytes\t%d\n", summary.Format, summary.SHA256, summary.FileBytes)
	fmt.Fprintf(table, "revision\t%d\ncompact revision\t%d\n", summary.Revision, max(0, summary.CompactRevision))
	fmt.Fprintf(table, "keys\t%d\nversions\t%d\nleases\t%d\n", summary.KeyCount, summary.VersionCount, summary.LeaseCount)
	fmt.Fprintf(table, "users\t%d\nauth enabled\t%t\n", summary.UserCount, summary.IsAuthEnabled)
	return table.Flush()
}
