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
// headroom may be silent. It delays the replacement of one that fails then.
const congestionTimeouts = 2

// SetDegraded makes the member decline leadership, for a limited time per election.
func (c *Core) SetDegraded(isDegraded bool) { c.isDegraded = isDegraded }

// SetLeaderCongested reports whether the leader, which may be this member, is short of
// CPU. Its pauses are then expected, and an election would only add to the load.
func (c *Core) SetLeaderCongested(isCongested bool) { c.isLeaderCongested = isCongested }

// getCongestionMargin returns the extension of the timeouts that end a leadership.
func (c *Core) getCongestionMargin() time.Duration {
	if c.isLeaderCongested && c.leaderID != 0 {
		return congestionTimeouts * c.config.getMarginUnit()
	}
	return 0
}

func (c *Core) isUnhealthy() bool { return c.isDegraded || c.isStalledOrDemoted() }

func (c *Core) isStalledOrDemoted() bool {
	return c.isDiskStalled() || c.clock < c.election.demotionDeadline
}

func (c *Core) declinesLeadership() bool { return c.isUnhealthy() || c.stall.hasFailedAsLeader }

func (c *Core) getDeclineDuration() time.Duration {
	duration := c.getTimeout(1) + (declineTimeouts-1)*(c.config.getMarginUnit()+c.getTimeout(0))
	if c.stall.hasFailedAsLeader {
		duration += (failedLeaderDeclineTimeouts - declineTimeouts) * c.getTimeout(1)
	}
	return duration
}

// canCampaign includes a voter whose removal is uncommitted: its log may be
// the only one that can win, although its own vote does not count.
func (c *Core) canCampaign() bool {
	isVoter := c.members.isVoter || c.members.getCommitted().IsVoter(c.config.ID)
	return isVoter && !c.isImporting && c.getOwnVoteStatus() < DiskStale
}

// hasLiveLeader implements stickiness: a member that hears a leader helps no other to an election.
func (c *Core) hasLiveLeader() bool {
	return c.role == RoleLeader ||
		c.follower.hasHeardLeader && !c.follower.hasLeaderResigned && c.detector.getSilence() < c.getSilenceTimeout()*7/8
}

func (c *Core) tickElection() {
	election := &c.election
	if election.isPolling && election.isHandoff && c.clock >= election.handoffDeadline {
		election.isPolling = false
	}
	if c.isElectionDue() {
		c.handleElectionTimeout()
	} else if c.clock >= election.nextRequestTime {
		c.sendVoteRequests()
	}
}

// isElectionDue also holds on a member that hears nobody. It forgets its leader
// and polls, but stickiness protects that leader once the links return.
func (c *Core) isElectionDue() bool {
	if c.leaderID == 0 {
		return c.clock >= c.election.deadline+c.getTimeout(0)
	}
	if c.subscriber.isActive() {
		return c.clock-c.election.leaderContactTime >= c.getTimeout(fedLeaderTimeouts)
	}
	timeout := c.getSilenceTimeout()
	return c.detector.getSilence() >= timeout && !c.election.hasDeferred || c.clock >= c.election.deadline+max(0, timeout-c.config.ElectionTimeout)
}

func (c *Core) handleElectionTimeout() {
	c.election.resetTimer(&c.timing)
	if c.leaderID != 0 {
		c.config.Logger.Info("leader is silent", "leader", formatID(c.leaderID), "term", c.term,
			"silence", c.now-c.lastLeaderContact, "timeout", c.getSilenceTimeout())
		c.leaderID, c.election.reason = 0, ReasonElectionTimeout
	}
	if c.election.isPolling {
		c.recoveryAction = c.findRecoveryAction()
		if c.evaluatePoll(true) {
			return
		}
		c.endBlockingAcceptance()
	}
	isDeclining := c.declinesLeadership() && c.clock-c.election.leaderContactTime < c.getDeclineDuration()
	switch {
	case !c.canCampaign():
		for _, peer := range c.peers {
			c.send(Message{Type: MessageMembershipQuery, To: peer.id})
		}
		if c.members.isVoter && c.log.disk.isHardStateSynced() {
			c.startPoll(false)
		}
	case c.log.disk.isHardStateSynced() && !isDeclining:
		c.role, c.election.supportedID, c.election.supportTime = RolePreCandidate, c.config.ID, c.clock
		c.startPoll(false)
	}
}

func (c *Core) startPoll(isHandoff bool) {
	// After the operator's command, logs are compared, so only current answers count.
	c.election.pollID++
	if !c.election.isPolling || c.election.isHandoff || c.isAcceptanceActive() {
		c.election.firstPollID = c.election.pollID
	}
	c.election.previousPollTime, c.election.pollTime = c.election.pollTime, c.clock
	if !c.election.isPolling {
		c.election.previousPollTime = c.clock
	}
	c.election.isPolling, c.election.isHandoff = true, isHandoff
	for _, peer := range c.peers {
		peer.preVote = voteRecord{}
	}
	c.sendVoteRequests()
	c.evaluatePoll(false)
}

// sendVoteRequests asks each voter that has not granted the open poll or
// campaign. A handoff's poll is repeated to all, which keeps their logs frozen.
func (c *Core) sendVoteRequests() {
	election := &c.election
	election.nextRequestTime = c.clock + c.config.HeartbeatInterval
	// The voters find a leader silent a few milliseconds apart.
	if election.isHandoff || c.clock-election.leaderContactTime < c.config.ElectionTimeout {
		election.nextRequestTime = c.clock + c.config.HeartbeatInterval/4
	}
	request := Message{
		Index: c.log.getLastIndex(), LogTerm: c.log.getLastTerm(), Round: election.pollID,
		Extension: Extension{RecoveryEntry: c.findUnacknowledgedSuffix(), AccessDigest: election.accessDigest, ImportedEntry: c.importedEntry},
		Flags:     FlagHandoff.selectIf(election.isHandoff) | FlagTwoVoters.selectIf(c.members.voterCount == 2 && c.isAcceptanceActive()) | FlagCannotCampaign.selectIf(!c.canCampaign()),
	}
	for _, peer := range c.peers {
		request.To = peer.id
		if peer.isVoter && election.isPolling && (election.isHandoff || !peer.preVote.isVerifiedGrant()) {
			request.Type = MessagePreVoteRequest
			c.send(request)
		}
		if peer.isVoter && election.isCampaigning && election.isOwnVoteSynced && !peer.vote.isGranted {
			request.Type = MessageVoteRequest
			c.send(request)
		}
	}
}

// isAcceptableCandidate applies the election restriction. A stale log says
// nothing, and a stale member votes only as one of two voters, after the operator's command.
func (c *Core) isAcceptableCandidate(request *Message) bool {
	end := LogEnd{request.Index, request.LogTerm}
	if end.Compare(c.importedEntry) < 0 {
		return false
	}
	if c.trust.status == DiskStale && !c.trust.isAccepted {
		// An empty disk cannot prove a removal to the candidate, but need not elect it.
		return request.Flags.has(FlagTwoVoters) && !c.members.getLatest().IsRemoved(request.From)
	}
	return end.Compare(c.getVoteLogEnd()) >= 0 && c.hasRequiredLog(end)
}

func (c *Core) handlePreVoteRequest(request *Message) {
	if c.notifyIfRemoved(request.From) {
		return
	}
	c.observeLog(request)
	isHandoff := request.Flags.has(FlagHandoff) && request.Term == c.term
	if isHandoff {
		c.assistSuccessor(request)
	}
	hasLeader := !isHandoff && c.hasLiveLeader()
	if !c.log.disk.isHardStateSynced() {
		// The request is repeated. A member whose disk is stalled shows its log meanwhile, so that
		// no recovery gives up its writes, but does not spread a term that may never become durable.
		if c.isDiskStalled() {
			response := c.stampMessage(c.newPreVoteResponse(request, false, hasLeader))
			response.Term = min(response.Term, request.Term)
			c.messages = append(c.messages, response)
		}
		return
	}
	// A grant promises a prompt vote, which needs a working disk.
	canVote := !c.isDiskStalled() && (isHandoff || c.clock >= c.election.refusalDeadline)
	isGranted := !hasLeader && canVote && request.Term >= c.term && c.isAcceptableCandidate(request)
	if isGranted && !isHandoff && !request.Flags.has(FlagCannotCampaign) {
		if c.election.deferToCandidate(&c.log, &c.timing, request) {
			c.role = RoleFollower
		}
		if c.election.supportsOtherPoll(&c.timing, request.From) {
			return
		}
		c.recordGrantedPoll(request)
	}
	c.send(c.newPreVoteResponse(request, isGranted, hasLeader))
}

func (c *Core) newPreVoteResponse(request *Message, isGranted, hasLeader bool) Message {
	return Message{
		Type: MessagePreVoteResponse, To: request.From, ToIncarnation: request.Incarnation, Round: request.Round,
		Index: c.log.getLastIndex(), LogTerm: c.log.getLastTerm(), CommitIndex: c.log.commitIndex,
		Extension: Extension{Recovery: c.recoveryAction, RecoveryEntry: c.findUnacknowledgedSuffix(), AccessDigest: c.election.accessDigest, ImportedEntry: c.importedEntry},
		Flags:     FlagRejected.selectIf(!isGranted) | FlagHasLeader.selectIf(hasLeader),
	}
}

func (c *Core) handlePreVoteResponse(response *Message) {
	peer := c.findPeer(response.From)
	if peer == nil || !c.election.isPolling || response.Round < max(c.election.firstPollID, peer.preVote.pollID) || response.Round > c.election.pollID {
		return
	}
	if response.Term > c.term {
		c.enterTerm(response.Term)
		c.election.deadline = min(c.election.deadline, c.clock+c.config.HeartbeatInterval+c.drawDuration(c.config.ElectionTimeout/2))
		return
	}
	c.observeLog(response)
	c.forwardAcceptance(response.From, response.Incarnation)
	peer.preVote = newVoteRecord(response)
	// The importer cannot tell from the end of this log that it would never acknowledge an entry of it.
	peer.preVote.isGranted = peer.preVote.isGranted && !c.log.hasAbandoned(response.Extension.ImportedEntry)
	peer.preVote.pollID, peer.preVote.blocksOldDisks = response.Round, c.blocksOldDisks(response)
	peer.preVote.hasData = response.Index > 0 || response.DiskStatus != DiskStale
	peer.preVote.hasLongerLog, peer.preVote.recoveryAction = c.log.compareWith(response) > 0, response.Extension.Recovery
	peer.preVote.hasShorterLog = c.log.compareWith(response) < 0
	peer.preVote.hasLaterCommit = peer.preVote.hasLongerLog && response.CommitIndex > c.log.getLastIndex()
	c.evaluatePoll(false)
}

// evaluatePoll reports whether it started a campaign. isFinal says that the poll has timed out.
func (c *Core) evaluatePoll(isFinal bool) bool {
	getRecord := func(p *peer) *voteRecord { return &p.preVote }
	isRecovery := !c.hasElectionQuorum(getRecord, false)
	if !c.canCampaign() || isRecovery && (!c.hasElectionQuorum(getRecord, true) || !c.hasLongestLog(isFinal)) {
		return false
	}
	if isRecovery {
		c.skipTerms()
	} else if c.mayLackCommits(isFinal) {
		return false
	}
	c.election.isRecovery = isRecovery
	c.startCampaign(c.election.isHandoff)
	return true
}

// startCampaign votes for this member in the next term. releaseVotes continues after the sync.
func (c *Core) startCampaign(isHandoff bool) {
	c.revokePreVotes()
	c.enterTerm(c.term + 1)
	c.trust.prepareGeneration()
	c.election.campaignCount++
	c.role, c.vote = RoleCandidate, c.config.ID
	c.election.isCampaigning, c.election.isHandoff, c.election.isOwnVoteSynced = true, isHandoff, false
	for _, peer := range c.peers {
		peer.vote = voteRecord{}
	}
	c.election.resetTimer(&c.timing)
}

func (c *Core) handleVoteRequest(request *Message) {
	if c.notifyIfRemoved(request.From) || request.Term < c.term {
		return
	}
	if request.Term > c.term {
		if c.hasLiveLeader() && !request.Flags.has(FlagHandoff) && !c.election.hasPromisedVote(&c.timing, request.From) {
			return
		}
		c.enterTerm(request.Term)
	}
	isRepeated := c.vote == request.From && c.election.voteIncarnation == request.Incarnation
	isFirst := c.vote == 0 && c.leaderID == 0
	if (!isFirst && !isRepeated) || !c.isAcceptableCandidate(request) {
		return
	}
	if isFirst {
		c.becomeFollower()
		c.vote, c.election.voteIncarnation = request.From, request.Incarnation
		c.log.disk.markHardStateChanged()
		c.election.resetTimer(&c.timing)
	}
	c.trust.prepareGeneration()
	// The response is stamped now: it must carry the disk status under which the logs were compared.
	response := c.stampMessage(Message{Type: MessageVoteResponse, To: request.From, ToIncarnation: request.Incarnation, Round: c.readWallClock()})
	if c.log.disk.isHardStateSynced() {
		c.messages = append(c.messages, response)
	} else {
		// The generation is synced with the vote.
		response.Flags &^= FlagLacksGeneration.selectIf(!c.trust.needsGeneration())
		c.election.heldVote = &response
	}
}

// releaseVotes sends what waited for the sync of the hard state. Timers restart
// here, so that an election can finish on disks slower than the election timeout.
func (c *Core) releaseVotes() {
	election := &c.election
	if election.heldVote != nil {
		c.messages = append(c.messages, *election.heldVote)
		election.heldVote = nil
		election.refusalDeadline = c.clock + c.config.ElectionTimeout/2
		c.election.resetTimer(&c.timing)
	}
	if election.isCampaigning && !election.isOwnVoteSynced {
		election.isOwnVoteSynced = true
		c.election.resetTimer(&c.timing)
		c.sendVoteRequests()
		c.evaluateCampaign()
	}
}

func (c *Core) handleVoteResponse(response *Message) {
	if peer := c.findPeer(response.From); peer != nil && c.election.isCampaigning && c.election.isOwnVoteSynced {
		peer.vote = newVoteRecord(response)
		c.evaluateCampaign()
	}
}

func (c *Core) evaluateCampaign() {
	if c.hasElectionQuorum(func(p *peer) *voteRecord { return &p.vote }, c.election.isRecovery) {
		c.becomeLeader()
	}
}
