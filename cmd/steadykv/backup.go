package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/storage/archive"
)

const locationHelp = "LOCATION is a directory or s3://BUCKET/PREFIX."

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Back up continuously, and restore any time or revision", Args: cobra.NoArgs,
		Long: "Back up continuously, and restore any time or revision.\n\n" + locationHelp,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newBackupRunCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupExtractCommand(), newBackupRestoreKeysCommand())
	return command
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list LOCATION", Short: "Show the times and revisions that can be restored", Args: requireArguments(1)}
	var flags storeFlags
	var format outputFormat
	flags.register(command)
	format.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := flags.openStore(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		timelines, err := archive.ListTimelines(command.Context(), store)
		if err != nil {
			return err
		}
		if format.isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(timelines)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "TIMELINE\tFROM\tTO\tFULL\tINCREMENTS\tSIZE")
		for _, timeline := range timelines {
			first, last := timeline.First.String(), timeline.Last.String()
			if timeline.FullCount == 0 {
				first, last = "no full backup yet", "-"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n", timeline.Name, first, last, timeline.FullCount, timeline.IncrementCount, humanize.Bytes(uint64(timeline.ByteCount)))
		}
		return table.Flush()
	}
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{Use: "verify LOCATION", Short: "Replay all backups, and compare them with the cluster's hashes", Args: requireArguments(1)}
	var flags storeFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := flags.openStore(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		isCorrupted := false
		intactCount, err := archive.Verify(command.Context(), store, newProgressPrinter(command.ErrOrStderr()), func(fault error) {
			isCorrupted = true
			fmt.Fprintln(command.ErrOrStderr(), getFaultLabel(fault)+":", fault)
		})
		if err != nil {
			return err
		} else if isCorrupted {
			return errors.New("the states from each unusable or missing backup up to the next full one cannot be restored, unless other backups lead to them")
		}
		fmt.Fprintf(command.OutOrStdout(), "Verified %d backups.\n", intactCount)
		return nil
	}
	return command
}

func newBackupExtractCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "extract LOCATION FILE", Short: "Write the whole state at a time or revision to a file, for snapshot restore", Args: requireArguments(2),
		Long: "Write the keys, history, leases, users, roles and limits at a time or revision to a new file.\n\n" +
			"Restore each member from it with \"steadykv snapshot restore FILE\". " + locationHelp,
	}
	var flags targetFlags
	flags.register(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := flags.makePlan(command, arguments[0])
		if err != nil {
			return err
		}
		path, result := arguments[1], fmt.Sprintf("Wrote %q. Restore each member from it with \"steadykv snapshot restore\".", arguments[1])
		if flags.isDryRun {
			path, result = "", "Dry run: that state is intact. Nothing was written. To write exactly that state, select it with:\n  "+plan.FormatFlags()
		} else if path == "" {
			return errors.New("FILE is empty")
		}
		plan.ReportWarning = func(warning string) { fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning) }
		if err := archive.Extract(command.Context(), plan, path, newProgressPrinter(command.ErrOrStderr())); err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), result)
		return nil
	}
	return command
}

func newBackupRestoreKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "restore-keys LOCATION --prefix PREFIX", Short: "Return the keys with a prefix to a time or revision, in a running cluster", Args: requireArguments(1),
		Long: "Return the keys with a prefix to a time or revision, in a running cluster.\n\n" +
			"Keys that did not exist then are deleted, and those whose lease has ended are skipped. The changes are ordinary writes, one " +
			"for each key, so stop the writers of the prefix first. " + locationHelp,
	}
	var flags targetFlags
	var client clientFlags
	flags.register(command)
	client.register(command)
	client.registerCredentials(command)
	prefix := command.Flags().String("prefix", "", "prefix of the keys to restore (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *prefix == "" {
			return errors.New("--prefix is empty; to restore all keys, use \"steadykv backup extract\"")
		}
		plan, err := flags.makePlan(command, arguments[0])
		if err != nil {
			return err
		}
		etcdClient, err := client.newEtcdClient(command.Context())
		if err != nil {
			return err
		}
		defer etcdClient.Close()
		counts := map[archive.KeyAction]int{}
		err = archive.RestoreKeys(command.Context(), plan, archive.KeyRestoreOptions{
			Client: etcdClient, Prefix: *prefix, IsDryRun: flags.isDryRun, ReportProgress: newProgressPrinter(command.ErrOrStderr()),
			ReportKey: func(action archive.KeyAction, key string) {
				counts[action]++
				if action == archive.KeySkipped || flags.isDryRun && action != archive.KeyUnchanged {
					fmt.Fprintf(command.OutOrStdout(), "%s %q\n", action, key)
				}
			},
		})
		if err != nil {
			return err
		}
		result := "Restored"
		if flags.isDryRun {
			result = "Dry run, nothing was written"
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %d keys created, %d updated, %d deleted, %d unchanged, and %d skipped because their lease has ended.\n", result,
			counts[archive.KeyCreated], counts[archive.KeyUpdated], counts[archive.KeyDeleted], counts[archive.KeyUnchanged], counts[archive.KeySkipped])
		if flags.isDryRun {
			fmt.Fprintf(command.OutOrStdout(), "To restore exactly that state, select it with:\n  %s\n", plan.FormatFlags())
		}
		return nil
	}
	return command
}
