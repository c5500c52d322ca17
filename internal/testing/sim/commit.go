package sim

import "steadykv.example/steadykv/internal/consensus/raft"

// checkLeaderCommit checks that a leader's commit index advances only to an entry
// of its own term, or to one that a member has applied. A later leader can overwrite
// any other, although a majority has it, but random faults rarely get that far.
func (p *process) checkLeaderCommit(previous raft.Status) {
	index, term := p.status.CommitIndex, p.status.Term
	isSameLeadership := previous.Role == raft.RoleLeader && term == previous.Term
	if isSameLeadership && index > max(previous.CommitIndex, p.oracle.getLastIndex()) && p.oracle.appended[entryID{index, term}] == nil {
		p.fail("commit in own term", "member %d, the leader of term %d, committed up to index %d, which is of an earlier term", p.id, term, index)
	}
}
