package replica

import (
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/state"
)

// A member receives no entries after its removal. It still knows the outcome of its batches, by two invariants:
//
//   - No log has a member's batch after the entry that removes it. Leaders of 0.4.0 append such batches, so this holds from cluster version 4.
//   - A member that has applied its removal has therefore completed each of its batches that will ever commit.

// isProposerRemoved reports whether the leader must drop the batch with header. If the
// removal is lost with this term, the proposer sends the batch to the next leader.
func (l *leaderRole) isProposerRemoved(header state.BatchHeader) bool {
	// l.status lacks a removal that this Step has appended.
	return l.core.IsRemovalAppended(header.Member)
}

// redirectAfterRemoval ends the sent batches with ErrRedirect once this member has applied its removal.
func (r *Replica) redirectAfterRemoval() {
	// An import skips entries, which may include those batches.
	if r.importState.isActive {
		return
	}
	if applied := r.config.Machine.Applied().Configuration; applied.IsRemoved(r.id) && applied.GetVersion() >= version.Cluster4 {
		r.proposals.failSent(func(*batch) bool { return true }, apierror.ErrRedirect)
	}
}
