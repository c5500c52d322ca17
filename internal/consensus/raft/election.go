package raft

import "time"

// declineTimeouts is how many election timeouts an unhealthy member lets pass
// without a leader before it campaigns, since it may be the only one that can win.
// All but the first are in Config.getMarginUnit.
const declineTimeouts = 4

// failedLeaderDeclineTimeouts applies instead to a member that has led without a
// commit. It exceeds declineTimeouts by more than the period of the election timer.
const failedLeaderDeclineTimeouts = declineTimeouts + 2

// congestionTimeouts is for how many more Config.getMarginUnit a leader without CPU
// headroom may be unresponsive. It delays the replacement of one that fails then.
const congestionTimeouts = 2

// SetDegraded makes the member decline leadership, for a limited time per election.
func (c *Core) SetDegraded(isDegraded bool) { c.isDegraded = isDegraded }

// SetCordoned makes the member decline leadership as SetDegraded does, but only while another voter can win.
func (c *Core) SetCordoned(isCordoned bool) { c.isCordoned = isCordoned }

// SetLeaderCongested reports whether the leader, which may be this member, is short of
// CPU. Its pauses are then expected, and an election would only add to the load.
func (c *Core) SetLeaderCongested(isCongested bool) { c.isLeaderCongested = isCongested }

func (e *elector) declinesLeadership() bool { return e.isUnhealthy() || e.stall.hasFailedAsLeader }

// isNeededAsCandidate reports whether this member declines only for its cordon, and the election waits for its log:
// a voter with a shorter one has polled for a heartbeat interval and two round trips, and none with this log has.
func (e *elector) isNeededAsCandidate() bool {
	return e.isCordoned && !e.isDegraded && !e.isStalledOrDemoted() && !e.stall.hasFailedAsLeader && !e.hasDeferred &&
		e.shorterPollTime > e.leaderContactTime && e.clock-e.shorterPollTime >= e.config.HeartbeatInterval+e.getTimeout(0)
}

func (e *elector) getDeclineDuration() time.Duration {
	duration := e.getTimeout(1) + (declineTimeouts-1)*(e.config.getMarginUnit()+e.getTimeout(0))
	if e.stall.hasFailedAsLeader {
		extension := (failedLeaderDeclineTimeouts - declineTimeouts) * e.getTimeout(1)
		// Another voter can have failed as leader under a fault that has ended, and have the longest log of a healthy majority.
		if e.isDegraded {
			extension *= 2
		}
		duration += extension
	}
	return duration
}

// canCampaign includes a voter whose removal is uncommitted: its log may be
// the only one that can win, although its own vote does not count.
func (e *elector) canCampaign() bool {
	isVoter := e.members.isVoter || e.members.getCommitted().IsVoter(e.config.ID)
	return isVoter && !e.isImporting && e.getOwnVoteStatus() < DiskStale
}

// hasLiveLeader implements stickiness: a member that hears a leader helps no other to an election.
func (e *elector) hasLiveLeader() bool {
	return e.role == RoleLeader ||
		e.follower.hasContactedLeader && !e.follower.hasLeaderResigned && e.detector.getInactivity() < e.getInactivityTimeout()*7/8
}

func (e *elector) tickElection() {
	if e.isPolling && e.isHandoff && e.clock >= e.handoffDeadline {
		e.isPolling = false
	}
	if e.isElectionDue() || e.leaderID == 0 && !e.isPolling && !e.isCampaigning && e.isNeededAsCandidate() && e.canCampaign() {
		e.handleElectionTimeout()
	} else if e.clock >= e.nextRequestTime {
		e.sendVoteRequests()
	}
}

// isElectionDue also holds on a member that hears nobody. It forgets its leader
// and polls, but stickiness protects that leader once the links return.
func (e *elector) isElectionDue() bool {
	if e.leaderID == 0 {
		return e.clock >= e.deadline+e.getTimeout(0)
	}
	if e.isFedLearner() {
		return e.clock-e.leaderContactTime >= e.getTimeout(fedLeaderTimeouts)
	}
	timeout := e.getInactivityTimeout()
	return e.detector.getInactivity() >= timeout && !e.hasDeferred || e.clock >= e.deadline+max(0, timeout-e.config.ElectionTimeout)
}

func (e *elector) handleElectionTimeout() {
	e.resetTimer()
	if e.leaderID != 0 {
		e.config.Logger.Info("leader is silent", "leader", formatID(e.leaderID), "term", e.term,
			"silence", e.now-e.lastLeaderContact, "timeout", e.getInactivityTimeout())
		e.leaderID, e.reason = 0, ReasonElectionTimeout
	}
	if e.isPolling {
		e.recovery.action = e.recovery.findRecoveryAction()
		if e.evaluatePoll(true) {
			return
		}
		e.recovery.endBlockingAcceptance()
	}
	isDeclining := e.declinesLeadership() && e.clock-e.leaderContactTime < e.getDeclineDuration() && !e.isNeededAsCandidate()
	switch {
	case !e.canCampaign():
		for _, peer := range e.peers {
			e.outbox.send(Message{Type: MessageMembershipQuery, To: peer.id})
		}
		if e.members.isVoter && e.log.disk.isHardStateSynced() {
			e.startPoll(false)
		}
	case e.log.disk.isHardStateSynced() && !isDeclining:
		e.role, e.supportedID, e.supportTime = RolePreCandidate, e.config.ID, e.clock
		e.startPoll(false)
	}
}

func (e *elector) startPoll(isHandoff bool) {
	// After the operator's command, logs are compared, so only current responses count.
	e.pollID++
	if !e.isPolling || e.isHandoff || e.quorum.isAcceptanceActive() {
		e.firstPollID = e.pollID
	}
	e.previousPollTime, e.pollTime = e.pollTime, e.clock
	if !e.isPolling {
		e.previousPollTime = e.clock
	}
	e.isPolling, e.isHandoff = true, isHandoff
	for _, peer := range e.peers {
		peer.preVote = voteRecord{}
	}
	e.sendVoteRequests()
	e.evaluatePoll(false)
}

// sendVoteRequests asks each voter that has not granted the open poll or
// campaign. A handoff's poll is repeated to all, which keeps their logs frozen.
func (e *elector) sendVoteRequests() {
	e.nextRequestTime = e.clock + e.config.HeartbeatInterval
	// The voters find a leader unresponsive a few milliseconds apart.
	if e.isHandoff || e.clock-e.leaderContactTime < e.config.ElectionTimeout {
		e.nextRequestTime = e.clock + e.config.HeartbeatInterval/4
	}
	request := Message{
		Index: e.log.getLastIndex(), LogTerm: e.log.getLastTerm(), Round: e.pollID,
		Extension: Extension{RecoveryEntry: e.stall.findUnacknowledgedSuffix(), AccessDigest: e.recovery.accessDigest, ImportedEntry: e.importedEntry},
		Flags:     FlagHandoff.selectIf(e.isHandoff) | FlagTwoVoters.selectIf(e.members.voterCount == 2 && e.quorum.isAcceptanceActive()) | FlagCannotCampaign.selectIf(!e.canCampaign()),
	}
	// The links that lost the quorum lost the resignation too. They repeat this member's
	// appends once they heal, which would make it the live leader of its former followers.
	if e.firstOwnEntry.Term == e.term && e.changeReason == ReasonQuorumLost {
		e.sendResignation(ReasonQuorumLost)
	}
	for _, peer := range e.peers {
		request.To = peer.id
		if peer.isVoter && e.isPolling && (e.isHandoff || !peer.preVote.isVerifiedGrant()) {
			request.Type = MessagePreVoteRequest
			e.outbox.send(request)
		}
		if peer.isVoter && e.isCampaigning && e.isOwnVoteSynced && !peer.vote.isGranted {
			request.Type = MessageVoteRequest
			e.outbox.send(request)
		}
	}
}

// isAcceptableCandidate applies the election restriction. A stale log says
// nothing, and a stale member votes only as one of two voters, after the operator's command.
func (e *elector) isAcceptableCandidate(request *Message) bool {
	end := LogEnd{request.Index, request.LogTerm}
	if end.Compare(e.importedEntry) < 0 {
		return false
	}
	if e.trust.status == DiskStale && !e.trust.isAccepted {
		// An empty disk cannot prove a removal to the candidate, but need not elect it.
		return request.Flags.has(FlagTwoVoters) && !e.members.getLatest().IsRemoved(request.From)
	}
	return end.Compare(e.getVoteLogEnd()) >= 0 && e.recovery.hasRequiredLog(end)
}

func (e *elector) handlePreVoteRequest(request *Message) {
	if e.outbox.notifyIfRemoved(request.From) {
		return
	}
	e.recovery.observeLog(request)
	isHandoff := request.Flags.has(FlagHandoff) && request.Term == e.term
	if isHandoff {
		e.follower.assistSuccessor(request)
	}
	hasLeader := !isHandoff && e.hasLiveLeader()
	if !e.log.disk.isHardStateSynced() {
		// The request is repeated. A member whose disk is stalled shows its log meanwhile, so that
		// no recovery gives up its writes, but does not spread a term that may never become durable.
		if e.isDiskStalled() {
			response := e.outbox.stampVote(e.newPreVoteResponse(request, false, hasLeader), request)
			response.Term = min(response.Term, request.Term)
			e.outbox.sendStamped(response)
		}
		return
	}
	// A grant promises a prompt vote, which needs a working disk.
	canVote := !e.isDiskStalled() && (isHandoff || e.clock >= e.rejectionDeadline)
	isGranted := !hasLeader && canVote && request.Term >= e.term && e.isAcceptableCandidate(request) && (isHandoff || !e.delaysEarlierRelease(request))
	if !hasLeader && e.shorterPollTime <= e.leaderContactTime && e.log.compareWith(request) < 0 {
		e.shorterPollTime = e.clock
	}
	if isGranted && !isHandoff && !request.Flags.has(FlagCannotCampaign) {
		if e.deferToCandidate(request) {
			e.role = RoleFollower
		}
		if e.supportsOtherPoll(request.From) {
			return
		}
		e.recordGrantedPoll(request)
	}
	e.outbox.sendStamped(e.outbox.stampVote(e.newPreVoteResponse(request, isGranted, hasLeader), request))
}

func (e *elector) newPreVoteResponse(request *Message, isGranted, hasLeader bool) Message {
	return Message{
		Type: MessagePreVoteResponse, To: request.From, ToIncarnation: request.Incarnation, Round: request.Round,
		Index: e.log.getLastIndex(), LogTerm: e.log.getLastTerm(), CommitIndex: e.log.commitIndex,
		Extension: Extension{Recovery: e.recovery.action, RecoveryEntry: e.stall.findUnacknowledgedSuffix(), AccessDigest: e.recovery.accessDigest, ImportedEntry: e.importedEntry},
		Flags:     FlagRejected.selectIf(!isGranted) | FlagHasLeader.selectIf(hasLeader),
	}
}

func (e *elector) handlePreVoteResponse(response *Message) {
	peer := e.findPeer(response.From)
	if peer == nil || !e.isPolling || response.Round < max(e.firstPollID, peer.preVote.pollID) || response.Round > e.pollID {
		return
	}
	if response.Term > e.term {
		e.enterTerm(response.Term)
		e.deadline = min(e.deadline, e.clock+e.config.HeartbeatInterval+e.drawDuration(e.config.ElectionTimeout/2))
		return
	}
	e.recovery.observeLog(response)
	e.recovery.forwardAcceptance(response.From, response.Incarnation)
	peer.preVote = newVoteRecord(response)
	// The importer cannot tell from the end of this log that it would never acknowledge an entry of it.
	peer.preVote.isGranted = peer.preVote.isGranted && !e.log.hasAbandoned(response.Extension.ImportedEntry)
	peer.preVote.pollID, peer.preVote.blocksOldDisks = response.Round, e.recovery.blocksOldDisks(response)
	peer.preVote.hasData = response.Index > 0 || response.DiskStatus != DiskStale
	peer.preVote.hasLongerLog, peer.preVote.recoveryAction = e.log.compareWith(response) > 0, response.Extension.Recovery
	peer.preVote.hasShorterLog = e.log.compareWith(response) < 0
	peer.preVote.hasLaterCommit = peer.preVote.hasLongerLog && response.CommitIndex > e.log.getLastIndex()
	e.evaluatePoll(false)
}

// evaluatePoll reports whether it started a campaign. isFinal says that the poll has timed out.
func (e *elector) evaluatePoll(isFinal bool) bool {
	getRecord := func(p *peer) *voteRecord { return &p.preVote }
	isRecovery := !e.hasElectionQuorum(getRecord, false)
	if !e.canCampaign() || isRecovery && (!e.hasElectionQuorum(getRecord, true) || !e.recovery.hasLongestLog(isFinal)) {
		return false
	}
	if !isRecovery && e.mayLackCommits(isFinal) || e.awaitsClock(isRecovery) || e.awaitsVersionReports(isRecovery) {
		return false
	}
	e.isRecovery = isRecovery
	e.startCampaign(e.isHandoff)
	return true
}

// startCampaign votes for this member in the next term. releaseVotes continues after the sync.
func (e *elector) startCampaign(isHandoff bool) {
	e.revokePreVotes()
	e.hasSkippedTerms = e.mustSkipTerms(e.isRecovery)
	if e.hasSkippedTerms {
		e.skipTerms()
	}
	e.enterTerm(e.term + 1)
	e.trust.prepareGeneration()
	e.campaignCount++
	e.role, e.vote = RoleCandidate, e.config.ID
	e.isCampaigning, e.isHandoff, e.isOwnVoteSynced = true, isHandoff, false
	for _, peer := range e.peers {
		peer.vote = voteRecord{}
	}
	e.resetTimer()
}

func (e *elector) handleVoteRequest(request *Message) {
	if e.outbox.notifyIfRemoved(request.From) || request.Term < e.term {
		return
	}
	if request.Term > e.term {
		if e.hasLiveLeader() && !request.Flags.has(FlagHandoff) && !e.hasPromisedVote(request.From) {
			return
		}
		e.enterTerm(request.Term)
	}
	isRepeated := e.vote == request.From && e.voteIncarnation == request.Incarnation
	isFirst := e.vote == 0 && e.leaderID == 0
	if (!isFirst && !isRepeated) || !e.isAcceptableCandidate(request) {
		return
	}
	if isFirst {
		if !request.Flags.has(FlagHandoff) && e.delaysEarlierRelease(request) {
			return
		}
		e.becomeFollower()
		e.vote, e.voteIncarnation = request.From, request.Incarnation
		e.log.disk.markHardStateChanged()
		e.resetTimer()
	}
	e.trust.prepareGeneration()
	// The response is stamped now: it must carry the disk status under which the logs were compared.
	response := e.outbox.stampVote(Message{Type: MessageVoteResponse, To: request.From, ToIncarnation: request.Incarnation, Round: e.config.readRevisionClock()}, request)
	response.Epoch, response.Index = e.config.getRecordedRevision(), e.config.findCommitMissingFrom(LogEnd{request.Index, request.LogTerm})
	if e.log.disk.isHardStateSynced() {
		e.outbox.sendStamped(response)
	} else {
		// The generation is synced with the vote.
		response.Flags &^= FlagLacksGeneration.selectIf(!e.trust.needsGeneration())
		e.heldVote = &response
	}
}

// releaseVotes sends what waited for the sync of the hard state. Timers restart
// here, so that an election can finish on disks slower than the election timeout.
func (e *elector) releaseVotes() {
	if e.heldVote != nil {
		e.outbox.sendStamped(*e.heldVote)
		e.heldVote = nil
		e.rejectionDeadline = e.clock + e.config.ElectionTimeout/2
		e.resetTimer()
	}
	if e.isCampaigning && !e.isOwnVoteSynced {
		e.isOwnVoteSynced = true
		e.resetTimer()
		e.sendVoteRequests()
		e.evaluateCampaign()
	}
}

func (e *elector) handleVoteResponse(response *Message) {
	if peer := e.findPeer(response.From); peer != nil && e.isCampaigning && e.isOwnVoteSynced {
		peer.vote = newVoteRecord(response)
		e.evaluateCampaign()
	}
}

func (e *elector) evaluateCampaign() {
	getRecord := func(p *peer) *voteRecord { return &p.vote }
	// A disk that was verified in the poll may have been replaced by a copy since.
	if e.hasElectionQuorum(getRecord, e.isRecovery) && (e.hasSkippedTerms || e.quorum.hasVerifiedMajority(getRecord)) {
		e.becomeLeader()
	}
}
