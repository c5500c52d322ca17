package sim

import (
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
)

// defect is a bug in the simulator's wiring of a member, which a check must find. The zero value is none.
type defect int

const (
	// defectAcknowledgeBeforeSync reports entries as synced when they are appended.
	defectAcknowledgeBeforeSync defect = iota + 1
	// defectVoteBeforeSync does the same for the term and vote.
	defectVoteBeforeSync
	// defectSkipSync makes every sync of a file do nothing.
	defectSkipSync
	// defectTrustEveryDisk starts each disk as verified.
	defectTrustEveryDisk
	// defectForgetTerm starts without the persisted term and vote.
	defectForgetTerm
	// defectFormAlone makes each initial member ignore the others.
	defectFormAlone
	// defectReadWithoutConfirmation reads the local state without asking the leader.
	defectReadWithoutConfirmation
	// defectRedirectAfterTimeout reports an unknown outcome as a redirect.
	defectRedirectAfterTimeout
	// defectRetryAsNewProposal proposes a command again after an unknown outcome.
	defectRetryAsNewProposal
	// defectRenewLocally acknowledges a renewal without asking the leader.
	defectRenewLocally
	// defectFastClock runs the members' clocks at twice the rate.
	defectFastClock
	// defectResumeWatchFromNow resumes a watch without its revision.
	defectResumeWatchFromNow
	// defectReportGapAsCompacted treats history that is not backfilled as compacted.
	defectReportGapAsCompacted
	// defectHideRevisionGaps lets watches continue from skipped revisions.
	defectHideRevisionGaps
	// defectSkipMaintenance never checkpoints or cleans.
	defectSkipMaintenance
	// defectAbandonImport never continues an interrupted transfer.
	defectAbandonImport
	// defectClaimNamedGeneration adds the named generation to the list of every disk.
	defectClaimNamedGeneration
	// defectKeepMarkerBesideToken ignores the revocation of the marker at a clean stop.
	defectKeepMarkerBesideToken
	// defectIgnoreCallerDeadline proposes each direct write with the member's own timeout.
	defectIgnoreCallerDeadline
	// defectPassFirstRejection gives a proxy's client the rejection of one copy.
	defectPassFirstRejection
	// defectNewIDAfterFirstRejection repeats a write in a new session once one copy finds the old one evicted.
	defectNewIDAfterFirstRejection
	// defectLossIsRejection takes a lost connection as proof that a copy had no effect.
	defectLossIsRejection
	// defectReuseSequence gives the ID of an unanswered write to the next one, without a digest.
	defectReuseSequence
	// defectKeepFloor does not raise a proxy's fence when it abandons a write.
	defectKeepFloor
	// defectMoveWatchWithoutRevision creates a proxy's watches at the member's current revision.
	defectMoveWatchWithoutRevision
	// defectKeepOldRenewalResponses passes on the responses of a member that a keepalive stream has left.
	defectKeepOldRenewalResponses
)

func (d defect) needsProxies() bool {
	return defectPassFirstRejection <= d && d <= defectKeepOldRenewalResponses
}

type unsyncedFS struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (f unsyncedFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := f.FS.Open(path, flags)
	if err == nil && flags&vfs.Direct != 0 {
		file = unsyncedFile{file}
	}
	return file, err
}

func (unsyncedFile) Sync() error { return nil }

func (p *process) plantRestartDefect(restored *raft.Restored) {
	switch p.options.defect {
	case defectTrustEveryDisk:
		restored.DiskStatus, restored.HardState.DiskStatus = raft.DiskVerified, raft.DiskVerified
	case defectFormAlone:
		restored.Applied.Configuration = raft.NewConfiguration([]raft.Member{p.describeMember()})
	case defectClaimNamedGeneration:
		if member := p.oracle.configuration.FindMember(p.id); member != nil && member.Generation != 0 {
			restored.HardState.Generations = []uint64{readNonce(p.storage), member.Generation}
		}
	case defectForgetTerm:
		restored.HardState.Term, restored.HardState.Vote = 0, 0
	}
}

func (p *process) plantWriteDefect(request *write, err error) error {
	if !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		return err
	}
	switch p.options.defect {
	case defectRedirectAfterTimeout:
		return apierror.ErrRedirect
	case defectRetryAsNewProposal:
		p.replica.Propose(request.command, func(state.Result, error) {})
	}
	return err
}

func (p *process) getClockRate() time.Duration {
	if p.options.defect == defectFastClock {
		return 2
	}
	return 1
}

func (p *process) getWatchSource() watch.Source {
	if p.options.defect == defectReportGapAsCompacted {
		return gapAsCompactedSource{p.machine.Store()}
	}
	if p.options.defect == defectHideRevisionGaps {
		return gaplessSource{p.machine.Store()}
	}
	return p.machine.Store()
}

type gaplessSource struct{ *mvcc.Store }

func (gaplessSource) RevisionGaps() mvcc.RevisionGaps { return nil }

type gapAsCompactedSource struct{ *mvcc.Store }

func (s gapAsCompactedSource) CompactRevision() int64 {
	if !s.HasCompleteHistory() {
		return s.Revision()
	}
	return s.Store.CompactRevision()
}

func (s gapAsCompactedSource) ReadChanges(query mvcc.ChangeQuery) ([]*mvccpb.Event, int64, error) {
	events, nextRevision, err := s.Store.ReadChanges(query)
	if errors.Is(err, mvcc.ErrHistoryUnavailable) {
		err = rpctypes.ErrGRPCCompacted
	}
	return events, nextRevision, err
}

func (c *proxyCall) plantHealthStatusDefect(healthStatus hedging.Decision) hedging.Decision {
	isRejection := c.options.defect == defectPassFirstRejection && errors.Is(c.lastErr, apierror.ErrRedirect) ||
		c.options.defect == defectNewIDAfterFirstRejection && errors.Is(c.lastErr, requestid.ErrUnknownSession)
	if isRejection {
		return hedging.DecisionRejected
	}
	return healthStatus
}

func (x *proxy) plantOutcomeDefect(outcome hedging.Outcome) hedging.Outcome {
	if x.options.defect == defectLossIsRejection && outcome == hedging.OutcomeLoss {
		return hedging.OutcomeRejection
	}
	return outcome
}

func (x *proxy) plantDigestDefect(digest uint64) uint64 {
	if x.options.defect == defectReuseSequence {
		return 0
	}
	return digest
}

func (x *proxy) plantSequenceDefect(id requestid.ID, healthStatus hedging.Decision) requestid.ID {
	if x.options.defect == defectReuseSequence && healthStatus != hedging.DecisionResponded {
		id.Sequence--
	}
	return id
}
