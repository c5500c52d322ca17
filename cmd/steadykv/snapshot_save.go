package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/storage/backup"
)

// A member without a quorum cannot know who may read its data, so only its files give a backup.
const lostQuorumAdvice = "if `steadykv status` shows that the quorum is lost for good, stop the remaining members and run `steadykv snapshot export` on each"

// maxLostValueRetries bounds the downloads after one that has ended at a lost value.
const maxLostValueRetries = 8

func newSnapshotSaveCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use: "save FILE", Short: "Save a compact backup of a running cluster", Args: requireArguments(1),
		Long: "Save a compact backup of a running cluster in a new file.\n\n" +
			"It is compressed, and only steadykv reads it. etcdctl snapshot save writes a larger file, which etcd's tools read too.",
	}
	flags.register(command)
	flags.registerCredentials(command)
	command.Flags().Bool("without-quorum", false, "")
	_ = command.Flags().MarkDeprecated("without-quorum", "and has no effect; "+lostQuorumAdvice) // The flag exists.
	command.RunE = func(command *cobra.Command, arguments []string) error {
		client, err := flags.newEtcdClient(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		omission, err := downloadToFile(command, client, arguments[0])
		// Each attempt goes to the next endpoint.
		for range len(flags.endpoints) - 1 {
			if status.Code(err) == codes.Unavailable {
				fmt.Fprintf(command.ErrOrStderr(), "trying another member after: %v\n", err)
				omission, err = downloadToFile(command, client, arguments[0])
			}
		}
		// A member omits only the lost values that it has already tried to read.
		for retryCount := 0; retryCount < maxLostValueRetries && status.Code(err) == codes.DataLoss; retryCount++ {
			fmt.Fprintf(command.ErrOrStderr(), "trying again without a lost value after: %v\n", err)
			omission, err = downloadToFile(command, client, arguments[0])
		}
		if err == nil && omission != nil {
			return moveIncompleteBackup(arguments[0], omission)
		}
		if status.Code(err) == codes.Unavailable {
			return fmt.Errorf("%w; %s", err, lostQuorumAdvice)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Saved %q.\n", arguments[0])
		}
		return err
	}
	return command
}

// downloadToFile is backup.Download into a new file at path.
func downloadToFile(command *cobra.Command, client *clientv3.Client, path string) (omission, err error) {
	progress := rate.Sometimes{Interval: time.Second}
	progress.Do(func() {}) // The first line follows after the interval.
	err = backup.CreateFile(command.Context(), path, func(file io.Writer) (err error) {
		omission, err = backup.Download(command.Context(), client.ActiveConnection(), file, func(byteCount int64) {
			progress.Do(func() { fmt.Fprintf(command.ErrOrStderr(), "saving: %d MB\n", byteCount/1e6) })
		})
		return err
	})
	return omission, err
}

// moveIncompleteBackup renames the file at path, so that no script takes it for a complete backup, and always fails.
func moveIncompleteBackup(path string, omission error) error {
	incompletePath := path + ".incomplete"
	if err := (vfs.OS{}).Rename(path, incompletePath); err != nil {
		return errors.Join(omission, err, os.Remove(path))
	}
	return errors.Join(fmt.Errorf("%w; the other keys are saved in %q", omission, incompletePath), vfs.OS{}.SyncDirectory(filepath.Dir(path)))
}
