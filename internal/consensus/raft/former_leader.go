package raft

import "slices"

// getVoteLogEnd returns the log that a candidate needs for this member's vote. While a voter may be unverified, every quorum
// can include a faulty leader, whose log no other member can get. That leader then leaves out the entries of its own term
// that it has not committed. No other member can have counted its copy of them, so a crash before their sync has the same effect.
func (e *elector) getVoteLogEnd() LogEnd {
	first := e.firstOwnEntry
	// The addition of a second voter is answered before its commit.
	if first.Index == 0 || e.log.getLastTerm() != first.Term || e.members.getCommitted().CountVoters() <= 2 {
		return e.log.getEnd()
	}
	// A leader that has lost its quorum does not know which voters have rebooted since.
	hasLostQuorum := e.role != RoleLeader && e.changeReason == ReasonQuorumLost
	if !hasLostQuorum && !e.hasUnverifiedVoter() {
		return e.log.getEnd()
	}
	index := max(e.log.commitIndex, first.Index-1)
	return LogEnd{index, e.log.getTerm(index)}
}

// hasUnverifiedVoter uses the responses of this member's latest term as leader.
func (e *elector) hasUnverifiedVoter() bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.isVoter && p.incarnation != 0 && p.getQuorumStatus() == DiskUnverified })
}
