package member

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/storage"
)

// recordImportRecoveries writes the recovery entries by which an import rejects sources.
// It repeats a failed write, which is no reason to stop serving.
func (n *node) recordImportRecoveries(ctx context.Context) error {
	recorded, err := n.storage.ReadRecoveries(storage.ImportRecoveryFile)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, housekeepingInterval) == nil {
		current := n.replica.ListImportRecoveries()
		if err == nil && slices.Equal(current, recorded) {
			continue
		}
		recorded = current
		err = n.storage.WriteRecoveries(storage.ImportRecoveryFile, current)
		if err != nil {
			failureLog.Do(func() { n.logger.Warn("cannot record the recovery entries", "error", err) })
		}
	}
	return nil
}
