package member

import (
	"context"
	"errors"
	"time"

	"steadykv/internal/raft"
	"steadykv/internal/wait"
)

// historyReportTimeout covers the time from the end of a peer's backfill to its report.
const historyReportTimeout = 500 * time.Millisecond

var errBackfilling = errors.New("steadykv: this member is still copying history from a peer; replace no other member yet")

// CheckHistory returns an error while this member lacks history that a peer can
// send. Every readiness signal includes it, so that a rolling replacement waits.
func (m *Member) CheckHistory() error {
	if n := m.node.Load(); n != nil && !n.machine.Store().HasCompleteHistory() && !n.replica.IsHistoryUnreachable() {
		return errBackfilling
	}
	return nil
}

// checkChangeKeepsHistory is Replica.CheckChangeKeepsHistory, with time for an outdated report to be replaced.
func (n *node) checkChangeKeepsHistory(ctx context.Context, change raft.Change) (refusal error) {
	_ = wait.Until(ctx, historyReportTimeout, "the change keeps the history", func() bool {
		refusal = n.replica.CheckChangeKeepsHistory(change)
		return refusal == nil
	})
	return refusal
}
