package replica

import "slices"

// HasSentProposals reports whether a write of this member may have committed and has no response yet.
func (r *Replica) HasSentProposals() bool {
	r.proposals.mutex.Lock()
	defer r.proposals.mutex.Unlock()
	return len(r.proposals.sent) > 0
}

// HasUncommittedProposals reports whether the response to such a write needs further messages from the leader. Only the caller of Step may use it.
func (r *Replica) HasUncommittedProposals() bool {
	r.proposals.mutex.Lock()
	defer r.proposals.mutex.Unlock()
	return slices.ContainsFunc(r.proposals.sent, func(pending *batch) bool {
		return pending.appendedTerm == 0 || pending.appendedIndex > r.status.CommitIndex || r.core.FindEntry(pending.appendedIndex, pending.appendedTerm) == nil
	})
}
