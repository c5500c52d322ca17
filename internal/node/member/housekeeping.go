package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

const (
	housekeepingInterval = 100 * time.Millisecond
	hashCheckInterval    = 5 * time.Second
	// removalGracePeriod lets the responses to a member's own removal reach their clients.
	removalGracePeriod = time.Second
)

// runHousekeeping does the periodic work that is not urgent.
func (n *node) runHousekeeping(ctx context.Context) error {
	compactor := newCompactor(n.config.AutoCompactionPeriod, n.config.AutoCompactionRevisions)
	var hashCheckedAt time.Duration
	var hashedRevision int64
	var backlog backlogSample
	var removedIDs []uint64
	discardLog := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, housekeepingInterval) == nil {
		status, store := n.replica.GetRaftStatus(), n.machine.Store()
		if status.Failure != nil {
			return storage.ClassifyError(status.Failure)
		}
		if err := n.replica.GetCorruptedEntryError(); err != nil {
			return err
		}
		if status.IsRemoved {
			_ = wait.Sleep(ctx, removalGracePeriod)
			return ErrRemoved
		}
		// Only a committed removal may end a member's sessions.
		if applied := n.machine.Applied().Configuration; applied != nil && !slices.Equal(applied.RemovedIDs, removedIDs) {
			removedIDs = applied.RemovedIDs
			time.AfterFunc(removalGracePeriod, func() { n.network.removePeers(applied.RemovedIDs) })
		}
		n.steps.ReportHistory()
		if err := n.storage.DiscardQuarantinesIfRepaired(status); err != nil {
			discardLog.Do(func() { n.logger.Warn("cannot delete the quarantined data", "error", err) })
		}
		now, revision := n.getTime(), store.Revision()
		compactor.observe(now, revision)
		backlog = n.observeBacklog(backlog)
		if status.Leader != n.identity.ID {
			continue
		}
		n.compactHistory(ctx, compactor.chooseRevision(now, revision, store.RevisionGaps()), "retention")
		if now-hashCheckedAt >= hashCheckInterval && revision != hashedRevision && len(status.Configuration.Members) > 1 {
			hashCheckedAt, hashedRevision = now, revision
			n.proposeInternal(ctx, state.NewHashCheckCommand())
		}
	}
	return nil
}

// compactHistory compacts at revision, unless that is compacted already.
func (n *node) compactHistory(ctx context.Context, revision int64, cause string) {
	if revision > max(n.machine.Store().CompactRevision(), 0) {
		n.logger.Info("compacting history", "revision", revision, "cause", cause)
		n.proposeInternal(ctx, state.NewCompactCommand(revision))
	}
}

// proposeInternal proposes a command that a later round repeats if it fails.
func (n *node) proposeInternal(ctx context.Context, command state.Command) (isApplied bool) {
	_, err := n.member.Propose(ctx, command)
	if err != nil && ctx.Err() == nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		n.logger.Info("a maintenance command failed and will be repeated", "error", err)
	}
	return err == nil
}

// handleHashOutcome publishes this member's state hash, and returns an error if
// a majority has reported another one.
func (n *node) handleHashOutcome(outcome state.Outcome) error {
	n.steps.ReportHash(outcome)
	mismatch := outcome.Mismatch
	if mismatch == nil {
		return nil
	}
	n.observations.hashMismatches.Inc()
	n.logger.Error("a peer has a different state hash", "peer", replica.FormatID(mismatch.Member), "index", mismatch.Local.Index,
		"local_hash", mismatch.Local.Hash, "peer_hash", mismatch.ReportedHash)
	if mismatch.IsLocalOutvoted {
		return fmt.Errorf("%w: %w: its hash at index %d is %x, expected %x",
			storage.ErrBrokenInvariant, errHashOutvoted, mismatch.Local.Index, mismatch.Local.Hash, mismatch.ReportedHash)
	}
	return nil
}
