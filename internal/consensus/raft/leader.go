package raft

import (
	"strconv"
	"time"
)

// leaderState is the zero value on a member that does not lead.
type leaderState struct {
	// firstIndex is the first entry of this term.
	firstIndex        uint64
	startTime         time.Duration
	nextHeartbeatTime time.Duration
	// fedHeartbeatTime is that of the last heartbeats to the fed learners.
	fedHeartbeatTime time.Duration
	retention        logRetention
	// isRoundUnsent is true until an output carries Core.round.
	isRoundUnsent  bool
	confirmedRound uint64
	// progressTime is the last time at which the commit index advanced, a voter
	// advanced toward it, or no other leader could have done better.
	progressTime time.Duration
	// commitTime is the last time at which the commit index advanced or was the last index.
	commitTime time.Duration
	// unblockedTime is the last time at which no commit was waiting only because of unverified disks.
	unblockedTime time.Duration
	// backlogIndex was the last index at backlogTime. isBacklogDelayingPromotions sets both.
	backlogIndex uint64
	backlogTime  time.Duration
	// resizeDeadline is when an unused Configuration.IsResizing is withdrawn.
	resizeDeadline time.Duration
	// voterChangeTime is when the voters last changed. The new quorum has a full timeout from then.
	voterChangeTime time.Duration
	// quorumTime is when checkQuorum last had a quorum's answers. quorumConnectedTime is the same on the connectedClock.
	quorumTime, quorumConnectedTime time.Duration
	handoff                         handoffState
}

func formatID(id uint64) string { return strconv.FormatUint(id, 16) }

func (c *Core) becomeLeader() {
	c.becomeFollower()
	c.role, c.leaderID, c.changeReason, c.recoveryAction = RoleLeader, c.config.ID, c.election.reason, RecoveryNone
	c.leader = leaderState{firstIndex: c.log.getLastIndex() + 1, startTime: c.clock, progressTime: c.clock, commitTime: c.clock, unblockedTime: c.clock, confirmedRound: c.round}
	c.leader.quorumTime, c.leader.quorumConnectedTime = c.clock, c.detector.connected.now
	c.election.firstOwnEntry = LogEnd{c.leader.firstIndex, c.term}
	c.observeLeader(c.config.Incarnation)
	for _, peer := range c.peers {
		peer.resetProgress(&c.log, &c.timing)
		if vote := peer.vote; vote.isGranted {
			peer.diskReport, peer.contactTime = vote.diskReport, c.clock
		}
	}
	c.config.Logger.Info("became leader", "term", c.term, "reason", c.changeReason.String(), "last_index", c.log.getLastIndex())

	// Winning promotes the winner and its voters. The first entry of a new
	// cluster gives the state machine the initial configuration.
	promoted := c.buildPromotion(func(p *peer) bool { return p.vote.isGranted && p.getCountedStatus(p.namedGeneration) < DiskStale })
	promoted = c.migrateConfiguration(promoted)
	if c.election.isRecovery {
		promoted = c.recordRecovery(promoted)
	}
	promoted = c.recordRevisionJump(promoted)
	if promoted != nil {
		c.appendConfiguration(promoted)
	} else if c.members.getLatest() == c.config.InitialConfiguration {
		c.appendConfiguration(c.members.getLatest())
	} else {
		c.appendEntry(EntryNoop, nil)
	}
	c.sendHeartbeats()
}

func (c *Core) appendEntry(entryType EntryType, data []byte) {
	c.appendToLog(&Entry{Index: c.log.getLastIndex() + 1, Term: c.term, Type: entryType, Data: data})
}

// Propose appends a command entry with a copy of data. It returns ErrNotLeader, ErrBusy or nil.
func (c *Core) Propose(data []byte) error {
	if err := c.checkCanAppend(); err != nil {
		return err
	} else if c.log.disk.allowance.isExhausted() {
		return ErrBusy
	}
	c.log.disk.allowance.countEntry(data)
	c.appendEntry(EntryCommand, data)
	return nil
}

func (c *Core) checkCanAppend() error {
	switch {
	case c.role != RoleLeader:
		return ErrNotLeader
	case c.leader.handoff.isActive(), c.getUncommittedRecovery().Index != 0,
		c.log.getBytesAfter(min(c.log.disk.durableIndex, c.log.commitIndex)) >= c.config.MaxUnsyncedBytes:
		return ErrBusy
	default:
		return nil
	}
}

// advanceLeaderCommit commits the highest entry of this term that is durable
// on a quorum. The leader need not be part of that quorum.
func (c *Core) advanceLeaderCommit() {
	index := c.getQuorumValue(c.log.disk.durableIndex, func(p *peer) uint64 { return p.durableIndex })
	if index > c.log.commitIndex && index >= c.leader.firstIndex {
		c.leader.progressTime, c.leader.commitTime, c.leader.unblockedTime = c.clock, c.clock, c.clock
		// The operator's command has had its effect. It does not cover the disks of a later outage.
		c.acceptance.forwardedAction = RecoveryNone
		c.commitTo(index)
	}
}

// RequestConfirmation returns a round that starts after this call, or 0 unless
// this member leads. Rounds ascend over the life of a core, and a round is
// confirmed only in the term that returned it: drop waiters when the term or role changes.
func (c *Core) RequestConfirmation() (round uint64) {
	if c.role != RoleLeader {
		return 0
	}
	if !c.leader.isRoundUnsent {
		c.leader.isRoundUnsent = true
		c.round++
	}
	return c.round
}

// GetConfirmation returns the latest round in which a quorum confirmed this
// leader, and an index that is at least every index committed before that round
// started. Both are 0 until an entry of the leader's term is committed.
func (c *Core) GetConfirmation() (round, index uint64) {
	leader := &c.leader
	if c.role != RoleLeader || c.log.commitIndex < leader.firstIndex {
		return 0, 0
	}
	if leader.confirmedRound < c.round {
		leader.confirmedRound = max(leader.confirmedRound, c.getQuorumValue(c.round, func(p *peer) uint64 { return p.round }))
	}
	return leader.confirmedRound, c.log.commitIndex
}

func (c *Core) tickLeader() {
	if !c.leader.checkQuorum(&c.timing, c.getQuorumContactTime(), c.getQuorumTimeout()) {
		c.resign(ReasonQuorumLost)
		return
	}
	for _, peer := range c.peers {
		peer.tickProgress(&c.log, &c.timing)
	}
	c.detectUnverifiedCommit()
	if c.clock >= c.leader.nextHeartbeatTime && !c.isIsolated() {
		c.sendHeartbeats()
	}
	if c.leader.handoff.isActive() {
		c.tickHandoff()
		return
	}
	c.maintainConfiguration()
	if reason := c.findDemotionReason(); reason != ReasonNone {
		c.election.demotionDeadline = c.clock + declineTimeouts*c.getTimeout(1)
		c.stall.hasFailedAsLeader = reason == ReasonNoCommitProgress
		c.stall.hasFailedToReplicate = c.stall.hasFailedAsLeader && !c.isTermOnMajority()
		if !c.startHandoff(nil, reason) {
			c.resign(reason)
		}
	}
}

// findDemotionReason says why this leader must step down. Heartbeats do not
// wait for the disk or the sequenced channel, so they do not prove it useful.
func (c *Core) findDemotionReason() LeaderChangeReason {
	if c.members.getCommitted().IsRemoved(c.config.ID) {
		return ReasonLeaderRemoved
	}
	if c.log.commitIndex == c.log.getLastIndex() {
		c.leader.progressTime, c.leader.commitTime = c.clock, c.clock
	}
	delaysPromotions := c.isBacklogDelayingPromotions()
	// A restarted peer counts although it takes no handoff: its promotion needs a commit.
	replacementCount, successorCount := 0, 0
	for _, peer := range c.peers {
		if c.canReplaceLeader(peer) && c.hasFreeBuffer(peer) {
			replacementCount++
			if c.canSucceed(peer) {
				successorCount++
			}
		}
	}
	switch {
	case c.isBlockedByAllowance():
		return ReasonBufferFull
	case replacementCount <= c.members.voterCount/2:
		c.leader.progressTime = c.clock
		return ReasonNone
	case successorCount > c.members.voterCount/2 && c.log.getUnsyncedBytes() > c.config.MaxUnsyncedBytes/2 && c.isDiskBehindQuorum():
		// health.Monitor.DecideHandoff has a similar rule, and neither implies the other.
		// That one needs only one successor, but it must serve clients, request no drain
		// and have sent a recent probe. This one needs a quorum, and none of those.
		return ReasonBufferFull
	case c.clock-c.leader.progressTime > c.getTimeout(2)+c.getCongestionMargin(), delaysPromotions:
		return ReasonNoCommitProgress
	default:
		return ReasonNone
	}
}

// hasFreeBuffer reports whether three quarters of peer's buffer of unsynced entries are free. Its limit may be below this member's.
func (c *Core) hasFreeBuffer(peer *peer) bool {
	if peer.flags.has(FlagHasFreeBuffer) {
		return true
	}
	// Only responses to appends and heartbeats have that flag, and an allowance can clear it, so the limit is also estimated.
	unsyncedBytes := c.log.getBytesAfter(max(peer.durableIndex, c.log.baseIndex)) - c.log.getBytesAfter(max(peer.receivedIndex, c.log.baseIndex))
	return peer.freeBufferBytes > min(c.config.MaxUnsyncedBytes*3/4, max(c.getUnrestrictedBytes(), 3*unsyncedBytes))
}

func (c *Core) sendHeartbeats() {
	// Keeping the phase prevents a tick period near the interval from halving the rate.
	interval := min(c.config.HeartbeatInterval, maxHeartbeatGap)
	c.leader.nextHeartbeatTime = max(c.leader.nextHeartbeatTime+interval, c.clock+interval/2)
	c.log.replicatedIndex = c.log.disk.durableIndex
	retainedIndex := c.leader.retention.advance(&c.timing, c.log.commitIndex)
	for _, peer := range c.peers {
		if peer.isFedLearner {
			c.log.replicatedIndex = min(c.log.replicatedIndex, retainedIndex)
		} else {
			c.log.replicatedIndex = min(c.log.replicatedIndex, peer.durableIndex)
		}
	}
	includesFed := c.clock-c.leader.fedHeartbeatTime >= c.config.getMarginUnit()
	if includesFed {
		c.leader.fedHeartbeatTime = c.clock
	}
	for _, peer := range c.peers {
		if peer.isFed() && !includesFed {
			continue
		}
		c.send(c.newLeaderMessage(MessageHeartbeat, peer))
		c.notifyIfForeign(peer)
		c.sendRecoveriesToImporter(peer)
	}
}

func (c *Core) newLeaderMessage(messageType MessageType, peer *peer) Message {
	message := Message{
		Type: messageType, To: peer.id, Reason: c.changeReason,
		CommitIndex: c.log.commitIndex, DurableIndex: peer.highestDurableIndex, ReplicatedIndex: c.log.replicatedIndex,
	}
	if !peer.isFed() {
		message.Round = c.round
	}
	return message
}

// resign steps down within the term and tells the followers.
func (c *Core) resign(reason LeaderChangeReason) {
	c.config.Logger.Warn("stepping down as leader", "term", c.term, "reason", reason.String(),
		"commit_index", c.log.commitIndex, "last_index", c.log.getLastIndex(), "unsynced_bytes", c.log.getUnsyncedBytes())
	for _, peer := range c.peers {
		c.send(Message{Type: MessageResign, To: peer.id, Reason: reason})
	}
	c.becomeFollower()
	c.changeReason, c.election.reason = reason, reason
}
