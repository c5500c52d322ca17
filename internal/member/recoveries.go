package member

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"steadykv/internal/wait"
)

// recordRecoveries writes the recovery entries that no configuration records. It repeats a failed write, which is no reason to stop serving.
func (n *node) recordRecoveries(ctx context.Context) error {
	recorded, err := n.storage.ReadRecoveries()
	failureLog := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, housekeepingInterval) == nil {
		current := n.replica.ListUnrecordedRecoveries()
		if err == nil && slices.Equal(current, recorded) {
			continue
		}
		if recorded, err = current, n.storage.WriteRecoveries(current); err != nil {
			failureLog.Do(func() { n.logger.Warn("cannot record the recovery entries", "error", err) })
		}
	}
	return nil
}
