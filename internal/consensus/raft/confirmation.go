package raft

// confirmationRounds proves for linearizable reads that this member still led after they arrived. The invariants are:
//
//   - A request joins only a round that no output has carried, so every response to that round follows the request.
//   - A round is confirmed once a quorum has echoed it, or a later one, in the current term.
//   - confirmedRound <= round, and round ascends across terms.
type confirmationRounds struct {
	*memberState
	quorum *quorumCounter

	round, confirmedRound uint64
	// isRoundUnsent is true until an output carries round.
	isRoundUnsent bool
}

// requestRound returns the round that no output has carried yet, and starts it if necessary.
func (r *confirmationRounds) requestRound() uint64 {
	if !r.isRoundUnsent {
		r.isRoundUnsent = true
		r.round++
	}
	return r.round
}

func (r *confirmationRounds) updateConfirmedRound() uint64 {
	if r.confirmedRound < r.round {
		r.confirmedRound = max(r.confirmedRound, r.quorum.getQuorumValue(r.round, func(p *peer) uint64 { return p.round }))
	}
	return r.confirmedRound
}

// RequestConfirmation returns a round that starts after this call, or 0 unless
// this member leads. Rounds ascend over the life of a core, and a round is
// confirmed only in the term that returned it: drop waiters when the term or role changes.
func (c *Core) RequestConfirmation() (round uint64) {
	if c.role != RoleLeader {
		return 0
	}
	return c.leader.rounds.requestRound()
}

// GetConfirmation returns the latest round in which a quorum confirmed this
// leader, and an index that is at least every index committed before that round
// started. Both are 0 until an entry of the leader's term is committed.
func (c *Core) GetConfirmation() (round, index uint64) {
	if c.role != RoleLeader || c.log.commitIndex < c.leadership.firstIndex {
		return 0, 0
	}
	return c.leader.rounds.updateConfirmedRound(), c.log.commitIndex
}
