package raft

import (
	"cmp"
	"time"
)

// declineTimeouts is how many election timeouts an unhealthy member lets pass
// without a leader before it campaigns, since it may be the only one that can win.
const declineTimeouts = 4

// failedLeaderDeclineTimeouts applies instead to a member that has led without a
// commit. It exceeds declineTimeouts by more than the period of the election timer.
const failedLeaderDeclineTimeouts = declineTimeouts + 2

// congestionTimeouts is how many more election timeouts a leader without CPU
// headroom may be silent. It delays the replacement of one that fails then.
const congestionTimeouts = 2

// maxCampaignDoublings bounds the backoff of the election timer after campaigns that elected nobody.
const maxCampaignDoublings = 2

// electionState is the state of pre-votes (a poll) and votes (a campaign). A
// campaign stays open during later polls, so votes from slow disks still count.
type electionState struct {
	deadline          time.Duration
	leaderContactTime time.Duration
	// refusalDeadline is the time until which pre-votes are refused.
	refusalDeadline time.Duration
	// demotionDeadline is the time until which a leader that stepped down for
	// lack of progress regards itself as unhealthy.
	demotionDeadline time.Duration
	// hasDeferred is set once the member has postponed its own poll in favor of
	// another's. It does so once per leader loss, in case the other cannot win.
	hasDeferred bool
	// supportedID is the member whose poll this one deferred to, or began itself, at supportTime.
	supportedID uint64
	supportTime time.Duration
	// longerLog is the latest report of a log that was longer than this member's.
	longerLog      observedLog
	recoverySuffix recoverySuffix
	// commandTime is when the operator last ran AcceptUnverifiedDisks, on this member or on one that passed it on.
	commandTime time.Duration
	// reason is what this member announces if it wins.
	reason LeaderChangeReason

	isPolling bool
	// The polls from firstPollID to pollID followed each other without a pause.
	firstPollID, pollID uint64
	// campaignCount counts this member's campaigns since it last knew a leader.
	campaignCount int
	// isHandoff marks a poll or campaign that the leader asked for. Such a poll
	// runs in the follower role and ends at handoffDeadline.
	isHandoff       bool
	handoffDeadline time.Duration
	isCampaigning   bool
	isOwnVoteSynced bool
	nextRequestTime time.Duration

	// voteIncarnation is the incarnation that received hardState.Vote, or 0 after
	// a restart. Another incarnation may have forgotten that it led this term.
	voteIncarnation uint64
	// heldVote is a granted vote that awaits the sync of the hard state.
	heldVote *Message
}

// voteRecord is a peer's answer to a poll or a campaign.
type voteRecord struct {
	diskReport
	isAnswered bool
	isGranted  bool
	// The remaining fields are set only for a poll. hasData and blocksOldDisks are results of the Core methods.
	hasData, hasLongerLog, blocksOldDisks bool
	recoveryAction                        RecoveryAction
	pollID                                uint64
}

func newVoteRecord(response *Message) voteRecord {
	return voteRecord{diskReport: newDiskReport(response), isAnswered: !response.Flags.has(FlagHasLeader), isGranted: !response.Flags.has(FlagRejected)}
}

// SetDegraded makes the member decline leadership, for a limited time per election.
func (c *Core) SetDegraded(isDegraded bool) { c.isDegraded = isDegraded }

// SetLeaderCongested reports whether the leader, which may be this member, is short of
// CPU. Its pauses are then expected, and an election would only add to the load.
func (c *Core) SetLeaderCongested(isCongested bool) { c.isLeaderCongested = isCongested }

// getCongestionMargin returns the extension of the timeouts that end a leadership.
func (c *Core) getCongestionMargin() time.Duration {
	if c.isLeaderCongested && c.leaderID != 0 {
		return congestionTimeouts * c.config.ElectionTimeout
	}
	return 0
}

func (c *Core) isUnhealthy() bool {
	return c.isDegraded || c.isDiskStalled() || c.clock < c.election.demotionDeadline
}

func (c *Core) declinesLeadership() bool { return c.isUnhealthy() || c.stall.hasFailedAsLeader }

func (c *Core) getDeclineDuration() time.Duration {
	if c.stall.hasFailedAsLeader {
		return failedLeaderDeclineTimeouts * c.getTimeout(1)
	}
	return declineTimeouts * c.getTimeout(1)
}

func (c *Core) resetElectionTimer() {
	timeout := c.config.ElectionTimeout << min(max(c.election.campaignCount-1, 0), maxCampaignDoublings)
	c.election.deadline = c.clock + timeout + c.drawDuration(timeout/2)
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
	timeout := c.getSilenceTimeout()
	return c.detector.getSilence() >= timeout && !c.election.hasDeferred || c.clock >= c.election.deadline+max(0, timeout-c.config.ElectionTimeout)
}

func (c *Core) handleElectionTimeout() {
	c.resetElectionTimer()
	if c.leaderID != 0 {
		c.config.Logger.Info("leader is silent", "leader", formatID(c.leaderID), "term", c.term,
			"silence", c.now-c.lastLeaderContact, "timeout", c.getSilenceTimeout())
		c.leaderID, c.election.reason = 0, ReasonElectionTimeout
	}
	if c.election.isPolling {
		if c.recoveryAction = c.findRecoveryAction(); c.evaluatePoll(true) {
			return
		}
	}
	isDeclining := c.declinesLeadership() && c.clock-c.election.leaderContactTime < c.getDeclineDuration()
	switch {
	case !c.canCampaign():
		for _, peer := range c.peers {
			c.send(Message{Type: MessageMembershipQuery, To: peer.id})
		}
		if c.members.isVoter && c.disk.isHardStateSynced() {
			c.startPoll(false)
		}
	case c.disk.isHardStateSynced() && !isDeclining:
		c.role, c.election.supportedID, c.election.supportTime = RolePreCandidate, c.config.ID, c.clock
		c.startPoll(false)
	}
}

func (c *Core) startPoll(isHandoff bool) {
	// After the operator's command, logs are compared, so only current answers count.
	if c.election.pollID++; !c.election.isPolling || c.election.isHandoff || c.clock < c.acceptance.deadline {
		c.election.firstPollID = c.election.pollID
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
		Index: c.log.getLastIndex(), LogTerm: c.log.getLastTerm(), Round: election.pollID, Extension: Extension{RecoveryEntry: c.getUncommittedRecovery()},
		Flags: FlagHandoff.selectIf(election.isHandoff) | FlagTwoVoters.selectIf(c.members.voterCount == 2) | FlagCannotCampaign.selectIf(!c.canCampaign()),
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

func (r voteRecord) isVerifiedGrant() bool { return r.isGranted && r.diskStatus == DiskVerified }

// compareLogs returns a positive value if the requester's log is more recent than this member's.
func (c *Core) compareLogs(request *Message) int {
	return cmp.Or(cmp.Compare(request.LogTerm, c.log.getLastTerm()), cmp.Compare(request.Index, c.log.getLastIndex()))
}

// isAcceptableCandidate applies the election restriction. A stale log says
// nothing, and a stale member's vote matters only to hasTwoVoterQuorum.
func (c *Core) isAcceptableCandidate(request *Message) bool {
	if c.trust.status == DiskStale && !c.trust.isAccepted {
		// An empty disk cannot prove a removal to the candidate, but need not elect it.
		return request.Flags.has(FlagTwoVoters) && !c.members.getLatest().IsRemoved(request.From)
	}
	return c.compareLogs(request) >= 0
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
	if !c.disk.isHardStateSynced() {
		// A response would spread a term that may never become durable. The request is repeated.
		return
	}
	hasLeader := !isHandoff && c.hasLiveLeader()
	// A grant promises a prompt vote, which needs a working disk.
	canVote := !c.isDiskStalled() && (isHandoff || c.clock >= c.election.refusalDeadline)
	isGranted := !hasLeader && canVote && request.Term >= c.term && c.isAcceptableCandidate(request)
	if isGranted && !isHandoff && !request.Flags.has(FlagCannotCampaign) {
		// Voters time out together. Supporting one poll at a time keeps two from succeeding and splitting the vote.
		if c.deferToCandidate(request); request.From != c.election.supportedID && c.clock-c.election.supportTime < c.config.HeartbeatInterval*2/5+c.roundTrip {
			return
		}
	}
	c.send(Message{
		Type: MessagePreVoteResponse, To: request.From, ToIncarnation: request.Incarnation, Round: request.Round,
		Index: c.log.getLastIndex(), LogTerm: c.log.getLastTerm(), Extension: Extension{Recovery: c.recoveryAction, RecoveryEntry: c.getUncommittedRecovery()},
		Flags: FlagRejected.selectIf(!isGranted) | FlagHasLeader.selectIf(hasLeader),
	})
}

// deferToCandidate postpones this member's own poll, which avoids most split
// votes. Of two concurrent polls with equal logs, the lower ID proceeds.
func (c *Core) deferToCandidate(request *Message) {
	election := &c.election
	if election.hasDeferred || (election.isPolling && c.compareLogs(request) <= 0 && request.From > c.config.ID) {
		return
	}
	election.hasDeferred, election.supportedID, election.supportTime = true, request.From, c.clock
	deadline := c.clock + c.config.ElectionTimeout/2 + c.drawDuration(c.config.ElectionTimeout/4)
	if election.isPolling {
		c.role, election.isPolling, election.deadline = RoleFollower, false, deadline
	}
	election.deadline = max(election.deadline, deadline)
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
	peer.preVote.pollID, peer.preVote.blocksOldDisks = response.Round, c.blocksOldDisks(response)
	peer.preVote.hasData = response.Index > 0 || response.DiskStatus != DiskStale
	peer.preVote.hasLongerLog, peer.preVote.recoveryAction = c.compareLogs(response) > 0, response.Extension.Recovery
	c.evaluatePoll(false)
}

// evaluatePoll reports whether it started a campaign. isFinal says that the poll has timed out.
func (c *Core) evaluatePoll(isFinal bool) bool {
	votes := c.countVoters(c.getOwnVoteStatus(), func(p *peer) (DiskStatus, bool) {
		return p.preVote.getCountedStatus(p.namedGeneration), p.preVote.isGranted
	})
	hasOldDisks, mayWin := c.inspectPollForOldDisks(isFinal)
	if !c.hasQuorum(votes) || !c.canCampaign() || !mayWin {
		return false
	}
	if hasOldDisks {
		c.skipTerms()
	}
	c.startCampaign(c.election.isHandoff)
	return true
}

// startCampaign votes for this member in the next term. releaseVotes continues after the sync.
func (c *Core) startCampaign(isHandoff bool) {
	c.enterTerm(c.term + 1)
	c.trust.prepareGeneration()
	c.election.campaignCount++
	c.role, c.vote = RoleCandidate, c.config.ID
	c.election.isCampaigning, c.election.isHandoff, c.election.isOwnVoteSynced = true, isHandoff, false
	for _, peer := range c.peers {
		peer.vote = voteRecord{}
	}
	c.resetElectionTimer()
}

func (c *Core) handleVoteRequest(request *Message) {
	if c.notifyIfRemoved(request.From) || request.Term < c.term {
		return
	}
	if request.Term > c.term {
		// The candidate's term will depose a leader that has returned since the poll.
		isPromised := request.From == c.election.supportedID && c.clock-c.election.supportTime < c.getTimeout(0.5)
		if c.hasLiveLeader() && !request.Flags.has(FlagHandoff) && !isPromised {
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
		c.disk.markHardStateChanged()
		c.resetElectionTimer()
	}
	c.trust.prepareGeneration()
	// The response is stamped now: it must carry the disk status under which the logs were compared.
	response := c.stampMessage(Message{Type: MessageVoteResponse, To: request.From, ToIncarnation: request.Incarnation})
	if c.disk.isHardStateSynced() {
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
		c.resetElectionTimer()
	}
	if election.isCampaigning && !election.isOwnVoteSynced {
		election.isOwnVoteSynced = true
		c.resetElectionTimer()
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
	votes := c.countVoters(c.getOwnVoteStatus(), func(p *peer) (DiskStatus, bool) { return p.vote.getCountedStatus(p.namedGeneration), p.vote.isGranted })
	if c.hasQuorum(votes) {
		c.becomeLeader()
	}
}
