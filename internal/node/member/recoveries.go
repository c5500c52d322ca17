package member

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

// recordRecoveries writes the recovery entries that no configuration records.
func (n *node) recordRecoveries(ctx context.Context) error {
	return n.updateRecoveryFile(ctx, storage.LogRecoveryFile, n.replica.ListUnrecordedRecoveries)
}

// recordImportRecoveries writes the recovery entries by which an import rejects sources.
func (n *node) recordImportRecoveries(ctx context.Context) error {
	return n.updateRecoveryFile(ctx, storage.ImportRecoveryFile, n.replica.ListImportRecoveries)
}

// updateRecoveryFile keeps file equal to the result of listRecoveries. It repeats a failed write, which is no reason to stop serving.
func (n *node) updateRecoveryFile(ctx context.Context, file storage.RecoveryFile, listRecoveries func() []raft.RecoveryEntry) error {
	recorded, err := n.storage.ReadRecoveries(file)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, housekeepingInterval) == nil {
		current := listRecoveries()
		if err == nil && slices.Equal(current, recorded) {
			continue
		}
		if recorded, err = current, n.storage.WriteRecoveries(file, current); err != nil {
			failureLog.Do(func() { n.logger.Warn("cannot record the recovery entries", "error", err) })
		}
	}
	return nil
}
