package member

import (
	"context"
	"errors"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// historyReportTimeout covers the time from the end of a peer's backfill to its report.
const historyReportTimeout = 500 * time.Millisecond

var errBackfilling = errors.New("steadykv: this member is still copying history from a peer; replace no other member yet")

var errCatchingUp = errors.New("steadykv: this member's disk has not caught up with the cluster; stop or replace no other member yet")

var errFirstCheckpoint = errors.New("the member is writing its first checkpoint after a restore, without which an earlier release cannot open its data")

// CheckHistory returns an error until this member is promoted, its disk is verified and it has the
// history that a peer can send. Every readiness signal includes it, so that a rolling replacement waits.
func (m *Member) CheckHistory() error {
	n := m.node.Load()
	if n == nil {
		return errCatchingUp
	}
	// This check comes first, because any prefix of the log has complete history.
	if status := n.replica.GetRaftStatus(); !status.IsPromoted || status.DiskStatus != raft.DiskVerified || status.IsImporting {
		return errCatchingUp
	}
	if m.IsBackfilling() {
		return errBackfilling
	}
	if n.storage.HasPendingJump() && n.machine.ClusterVersion() < version.MaxCluster {
		return errFirstCheckpoint
	}
	return nil
}

// IsBackfilling reports whether this member's state lacks history that a peer can send.
func (m *Member) IsBackfilling() bool {
	n := m.node.Load()
	return n != nil && !n.machine.Store().HasCompleteHistory() && !n.replica.IsHistoryUnreachable()
}

// checkChangeKeepsHistory is Replica.CheckChangeKeepsHistory, with time for an outdated report to be replaced.
func (n *node) checkChangeKeepsHistory(ctx context.Context, change raft.Change) (rejection error) {
	_ = wait.Until(ctx, historyReportTimeout, "the change keeps the history", func() bool {
		rejection = n.replica.CheckChangeKeepsHistory(change)
		return rejection == nil
	})
	return rejection
}
