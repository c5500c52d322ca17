package member

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/node/worker"
	"steadykv.example/steadykv/internal/storage"
)

// recordImportRecoveries writes the recovery entries by which an import rejects sources.
// It repeats a failed write, which is no reason to stop serving.
func (n *node) recordImportRecoveries(ctx context.Context) error {
	var record worker.RecoveryRecord
	record.Entries, record.Err = n.storage.ReadRecoveries(storage.ImportRecoveryFile)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, housekeepingInterval) == nil {
		record = n.steps.RecordImportRecoveries(record)
		if record.Err != nil {
			failureLog.Do(func() { n.logger.Warn("cannot record the recovery entries", "error", record.Err) })
		}
	}
	return nil
}
