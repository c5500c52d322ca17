package raft

// start follows the restoration of the log and the hard state.
func (e *elector) start() {
	e.reason = ReasonStartup
	e.leaderContactTime = e.clock
	if !e.trust.isPromoted {
		// A running leader gets time to make itself known.
		e.rejectionDeadline = e.clock + e.config.ElectionTimeout/2
	}
	e.resetTimer()
	if e.members.voterCount == 1 && e.members.isVoter && e.canCampaign() && !e.awaitsClock(false) && !e.awaitsVersionReports(false) {
		e.startCampaign(false)
	}
}

func (e *elector) becomeLeader() {
	e.becomeFollower()
	e.role, e.leaderID, e.changeReason, e.recovery.action = RoleLeader, e.config.ID, e.reason, RecoveryNone
	e.firstOwnEntry = LogEnd{e.log.getLastIndex() + 1, e.term}
	e.recordLeader(e.config.Incarnation)
	e.leader.beginTerm(e.isRecovery)
}

// recordLeader says that the process with incarnation leads the current term.
func (e *elector) recordLeader(incarnation uint64) {
	if e.stall.lastTerm.term != e.term {
		e.campaignCount = 0
		e.recordLeaderlessPeriod()
		e.stall.observeNewLeader(incarnation)
	}
}

// reconcileTerm adopts a higher term and reports whether message is of the current term.
func (e *elector) reconcileTerm(message *Message) bool {
	isResponse := message.Type == MessageHeartbeatResponse || message.Type == MessageAppendResponse
	switch {
	case message.Term > e.term:
		if e.role == RoleLeader && isResponse {
			// The higher term may have no leader. Followers need not wait to find out.
			e.resign(ReasonElectionTimeout)
		}
		e.enterTerm(message.Term)
	case message.Term < e.term:
		// A term that is not durable has asked for no vote yet and must depose nobody.
		if message.Type == MessageHeartbeat && e.log.disk.isHardStateSynced() {
			e.outbox.send(Message{Type: MessageHeartbeatResponse, To: message.From})
		}
		return false
	}
	return true
}

// enterTerm makes this member a follower with no leader and no vote in term.
func (e *elector) enterTerm(term uint64) {
	if e.follower.hasContactedLeader {
		e.detector.abandonLeader()
	}
	e.becomeFollower()
	e.term, e.vote = term, 0
	e.log.disk.markHardStateChanged()
	e.follower.forgetTerm()
	e.voteIncarnation, e.heldVote, e.hasDeferred = 0, nil, false
}

// becomeFollower ends any leadership or candidacy and forgets the leader.
func (e *elector) becomeFollower() {
	if e.role == RoleLeader {
		e.leader.endTerm()
		e.recovery.action = RecoveryNone
		e.lastLeaderContact, e.leaderContactTime = e.now, e.clock
		e.reason = ReasonElectionTimeout
		e.isRemoved = e.members.getCommitted().IsRemoved(e.config.ID)
		e.resetTimer()
	}
	e.role, e.leaderID = RoleFollower, 0
	e.isPolling, e.isCampaigning = false, false
}

// resign steps down within the term and tells the followers.
func (e *elector) resign(reason LeaderChangeReason) {
	e.config.Logger.Warn("stepping down as leader", "term", e.term, "reason", reason.String(),
		"commit_index", e.log.commitIndex, "last_index", e.log.getLastIndex(), "unsynced_bytes", e.log.getUnsyncedBytes())
	e.sendResignation(reason)
	e.becomeFollower()
	e.changeReason, e.reason = reason, reason
}

func (e *elector) sendResignation(reason LeaderChangeReason) {
	for _, peer := range e.peers {
		e.outbox.send(Message{Type: MessageResign, To: peer.id, Reason: reason, CommitIndex: e.log.commitIndex})
	}
}

// handleResign starts an election without waiting for the timeout.
func (e *elector) handleResign(message *Message) {
	if e.follower.hasLeaderResigned {
		return
	}
	e.follower.hasLeaderResigned = true
	e.stall.observeResignation(message)
	e.leaderID, e.reason = 0, message.Reason
	e.deadline = e.clock + e.drawDuration(e.config.ElectionTimeout/4)
}
