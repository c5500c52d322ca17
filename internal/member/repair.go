package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"steadykv/internal/replica"
	"steadykv/internal/storage"
	"steadykv/internal/wait"
)

// repairError is a failure after which the local data cannot be trusted.
type repairError struct{ error }

func (e repairError) Unwrap() []error { return []error{ErrRestart, e.error} }

// fail stops the member. Damaged data makes it restart and catch up from its peers.
func (n *node) fail(err error) {
	if errors.Is(err, storage.ErrCorrupt) {
		err = repairError{err}
	}
	if errors.Is(err, ErrRestart) && n.replica.GetRaftStatus().Configuration.CountVoters() == 1 && !n.Status().IsLearner {
		// The only copy is worth more than an empty directory.
		err = fmt.Errorf("the data is damaged and no other voter can repair it: %s", err.Error())
	}
	n.cancel(err)
}

// awaitRepair follows a failed write or sync, after which the member acknowledges nothing.
func (n *node) awaitRepair(ctx context.Context, cause error) error {
	n.logger.Error("the disk failed; waiting for the other members to commit without this one", "error", cause)
	n.hasDiskFailed.Store(true)
	// The first delay lets the last report of a sync reach the status.
	for failedAt := time.Now(); wait.Sleep(ctx, noSpaceRetryInterval) == nil; {
		switch n.replica.ChooseDiskFailureAction(time.Since(failedAt)) {
		case replica.ActionRepair:
			return repairError{cause}
		case replica.ActionExit:
			return cause
		}
	}
	return cause
}
