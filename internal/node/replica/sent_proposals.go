package replica

// HasSentProposals reports whether a write of this member may have committed and has no response yet.
func (r *Replica) HasSentProposals() bool {
	r.proposals.mutex.Lock()
	defer r.proposals.mutex.Unlock()
	return len(r.proposals.sent) > 0
}
