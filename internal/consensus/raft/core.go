// Package raft is the consensus state machine. It has no I/O, clock or
// goroutine: the caller feeds it ticks, messages and sync completions, and
// executes its Output. docs/internals/consensus.md describes the rules.
package raft

import (
	"cmp"
	"time"
)

// Core is one member's consensus state. It is not safe for concurrent use.
//
// Core dispatches calls and messages to the protocols, and advances the commit index. Each protocol is a type that has
// its own state and calls only the protocols that precede it here. None calls Core: it returns its decision instead.
type Core struct {
	memberState
	outbox     outbox
	quorum     quorumCounter
	versions   versionTracker
	stop       cleanStop
	stall      stallTracker
	recovery   recoveryCoordinator
	follower   followerRole
	subscriber feedSubscriber
	source     feedSource
	leader     leaderRole
	election   elector
}

// New returns a follower. A single voter campaigns at once and leads as soon as
// its first write is synced.
func New(config Config, restored Restored, now time.Duration) *Core {
	c := &Core{}
	c.connectProtocols()
	c.config, c.now = config.WithDefaults(), now
	c.term, c.vote, c.isImporting = restored.HardState.Term, restored.HardState.Vote, restored.IsImporting
	// The clock starts late enough for a zero timestamp to lie in the distant past.
	c.clock = 1000 * c.config.ElectionTimeout
	c.detector = newFailureDetector(&c.config, c.clock)
	c.members.id, c.trust = config.ID, newDiskTrust(&c.config, &restored, &c.log.disk)
	c.restoreLog(restored)
	c.distrustUnnamedDisk()
	c.raiseCopyLimitAfterLostJump()
	if lastTerm := c.log.getLastTerm(); lastTerm > c.term {
		c.term, c.vote = lastTerm, 0
	}
	c.log.disk.markHardStateChanged()

	c.election.start()
	return c
}

// connectProtocols gives each protocol its dependencies. c must not be copied afterwards.
func (c *Core) connectProtocols() {
	state := &c.memberState
	c.outbox = outbox{memberState: state}
	c.quorum = quorumCounter{memberState: state, acceptance: &c.recovery.acceptance}
	c.versions = versionTracker{memberState: state}
	c.stop = cleanStop{memberState: state, outbox: &c.outbox}
	c.stall = stallTracker{memberState: state}
	c.recovery = recoveryCoordinator{memberState: state, outbox: &c.outbox, quorum: &c.quorum, stall: &c.stall, poll: &c.election.pollState}
	c.follower = followerRole{memberState: state, outbox: &c.outbox}
	c.subscriber = feedSubscriber{memberState: state, outbox: &c.outbox, follower: &c.follower}
	c.source = feedSource{memberState: state, outbox: &c.outbox, stall: &c.stall}
	c.leader = leaderRole{memberState: state, stall: &c.stall}
	c.election = elector{
		memberState: state, outbox: &c.outbox, quorum: &c.quorum, stall: &c.stall,
		recovery: &c.recovery, follower: &c.follower, leader: &c.leader, versions: &c.versions,
	}
	c.leader.rounds = confirmationRounds{memberState: state, quorum: &c.quorum}
	c.leader.monitor = leaderMonitor{memberState: state, quorum: &c.quorum, recovery: &c.recovery}
	c.leader.fences = fenceRequester{memberState: state, quorum: &c.quorum}
	c.leader.replication = replicator{memberState: state, outbox: &c.outbox, stall: &c.stall, rounds: &c.leader.rounds, monitor: &c.leader.monitor, fences: &c.leader.fences}
	c.leader.handoff = leaderHandoff{memberState: state, outbox: &c.outbox, monitor: &c.leader.monitor}
	c.leader.reconfigurer = reconfigurer{memberState: state, quorum: &c.quorum, versions: &c.versions, stall: &c.stall, monitor: &c.leader.monitor}
}

func (c *Core) restoreLog(restored Restored) {
	applied := restored.Applied
	c.log.restore(applied, restored.Entries)
	c.log.restoreRecoveries(restored.Recoveries)
	if restored.IsImporting {
		c.follower.importRecoveries = restored.ImportRecoveries
	}
	configuration := cmp.Or(applied.Configuration, c.config.InitialConfiguration, &Configuration{})
	c.members.reset(applied.Index, configuration)
	c.updatePeers()
	for _, entry := range c.log.getEntries(applied.Index, c.log.getLastIndex()) {
		c.trackConfiguration(entry)
	}
	c.isRemoved = configuration.IsRemoved(c.config.ID)
}

// Tick advances time. Call it at least once per heartbeat interval; 5 to 10 ms is best.
func (c *Core) Tick(now time.Duration) {
	c.advanceClock(now)
	c.updateRoundTrip()
	if c.stop.isActive {
		c.stop.tickStop()
	}
	if c.isRemoved || c.failure != nil || c.stop.isActive {
		return
	}
	c.recovery.tickAcceptance()
	c.follower.releaseFence()
	c.stop.offerToken()
	c.source.removeExpired()
	c.subscriber.tickSelection()
	if c.isFedLearner() && c.leaderID != 0 && c.subscriber.isReportDue() {
		c.sendHeartbeatResponse()
	}
	if c.role != RoleLeader {
		c.election.checkIdleDisk()
		c.election.tickElection()
		return
	}
	reason := c.leader.tickLeader()
	if reason != ReasonNone {
		c.election.resign(reason)
	}
}

// Step handles a message from a peer. The core takes ownership of its entries, but copies their data.
func (c *Core) Step(now time.Duration, message Message) {
	c.advanceClock(now)
	isForOtherIncarnation := message.ToIncarnation != 0 && message.ToIncarnation != c.config.Incarnation
	if c.isRemoved || message.To != c.config.ID || message.From == c.config.ID || isForOtherIncarnation || !c.versions.observeSender(&message) {
		return
	}
	c.detector.observeContact(c.clock)
	if c.stop.isActive && message.Type != MessageStopRequest && message.Type != MessageStopResponse {
		return
	}
	switch message.Type {
	case MessagePreVoteRequest:
		c.election.handlePreVoteRequest(&message)
	case MessagePreVoteResponse:
		c.election.handlePreVoteResponse(&message)
	case MessageVoteRequest:
		c.election.handleVoteRequest(&message)
	case MessageMembershipQuery:
		c.outbox.notifyIfRemoved(message.From)
	case MessageFeedRequest:
		c.source.handleFeedRequest(&message)
	case MessageFeed:
		c.handleFeed(&message)
	case MessageRemoved:
		c.handleRemoved()
	case MessageAcceptDisk:
		c.recovery.handleAcceptDisk(&message)
	case MessageStopRequest:
		c.stop.handleStopRequest(&message)
	case MessageStopResponse:
		c.stop.handleStopResponse(&message)
	case MessageRedeemRequest:
		c.stop.handleRedeemRequest(&message)
	case MessageRedeemResponse:
		c.stop.handleRedeemResponse(&message)
	default:
		if c.election.reconcileTerm(&message) {
			c.handleCurrentTermMessage(&message)
		}
	}
}

func (c *Core) handleCurrentTermMessage(message *Message) {
	if c.role == RoleLeader {
		if message.Type == MessageAppendResponse || message.Type == MessageHeartbeatResponse {
			c.handleResponse(message)
		}
		return
	}
	switch message.Type {
	case MessageAppend:
		c.handleAppend(message)
	case MessageHeartbeat:
		c.handleHeartbeat(message)
	case MessageVoteResponse:
		c.election.handleVoteResponse(message)
	case MessageHandoff:
		c.election.handleHandoff(message)
	case MessageTail:
		c.election.handleTail(message)
	case MessageResign:
		c.election.handleResign(message)
	case MessageMismatchedDisk:
		c.follower.handleMismatchedDisk(message)
	}
}

// commitTo raises the commit index to index, which is in the log.
func (c *Core) commitTo(index uint64) {
	if index <= c.log.commitIndex {
		return
	}
	c.stall.observeCommitIndex(index)
	c.log.commitIndex = index
	for c.members.commitNext(index) {
		c.handleConfigurationCommit()
	}
}
