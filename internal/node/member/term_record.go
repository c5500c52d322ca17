package member

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

// getTermRecordName returns the name of the record of raft.Status.TermStarts for this member's peer URLs.
func (h *hostRecords) getTermRecordName() string {
	return "terms-" + strings.TrimPrefix(h.membershipName, "membership-")
}

// readTermStarts returns the first valid copy of the record of clusterID, or nil.
func (h *hostRecords) readTermStarts(clusterID uint64) []raft.RecoveryEntry {
	for _, directory := range h.directories {
		// termRecorder reports a directory that cannot be used.
		content, _ := storage.ReadHostRecord(filepath.Join(directory, h.getTermRecordName()))
		if record, err := formation.DecodeTermRecord(content); err == nil && record.ClusterID == clusterID {
			return record.TermStarts
		}
	}
	return nil
}

// termRecorder writes the record of one node.
type termRecorder struct{ node *node }

// run keeps the record until ctx ends. No commit waits for it, and a failure only loses evidence.
func (r termRecorder) run(ctx context.Context) error {
	n := r.node
	written, failureLog := n.startStatus.TermStarts, rate.Sometimes{First: 1}
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, hostRecordPollInterval) == nil
		status := n.replica.GetRaftStatus()
		if slices.Equal(status.TermStarts, written) {
			continue
		}
		written = status.TermStarts
		content := formation.AppendTermRecord(nil, formation.TermRecord{ClusterID: n.identity.ClusterID, TermStarts: written})
		if err := n.hostRecords.writeRecord(n.hostRecords.getTermRecordName(), content); err != nil {
			failureLog.Do(func() {
				n.logger.Warn("cannot record the committed terms in --host-record-dir or --marker-dir, so a rollback may reuse revisions", "error", err)
			})
		}
	}
	return nil
}
