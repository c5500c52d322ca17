// Package raft is the consensus state machine. It has no I/O, clock or
// goroutine: the caller feeds it ticks, messages and sync completions, and
// executes its Output. docs/internals/consensus.md describes the rules.
package raft

import (
	"cmp"
	"time"
)

// Core is one member's consensus state. It is not safe for concurrent use.
type Core struct {
	timing

	// term and vote are those of HardState, and trust has its other fields.
	term, vote uint64
	trust      diskTrust
	log        raftLog

	members membership
	// peers is derived from members.
	peers []*peer

	role              Role
	leaderID          uint64
	leaderCommitIndex uint64
	lastLeaderContact time.Duration
	changeReason      LeaderChangeReason
	// round is the latest confirmation round. It ascends across terms.
	round uint64

	election electionState
	follower followerState
	leader   leaderState
	stall    commitStall

	source     feedSource
	subscriber feedSubscriber

	senders senderTable
	// failure, once set, ends all work of the core.
	failure error

	// recoveryAction is the result of the last poll, or of a leader's last tick.
	recoveryAction RecoveryAction
	acceptance     acceptance
	stop           stopState

	// quorumSyncDuration is the argument of SetQuorumSyncDuration.
	quorumSyncDuration time.Duration

	// importedEntry is the highest argument of ObserveImportedEntry in the current import.
	importedEntry LogEnd
	// comparedTerm is the latest term in which compareRecoveries had all recovery entries and found no conflict.
	comparedTerm uint64
	// importRecoveries is followerState.leaderRecoveries of the last leader. It outlasts terms and restarts, until a leader is heard.
	importRecoveries []RecoveryEntry

	isDegraded        bool
	isLeaderCongested bool
	isImporting       bool
	isRemoved         bool

	// messages is the next output; spareMessages is the previous one, for reuse.
	messages      []Message
	spareMessages []Message
	ballots       []ballot
}

// New returns a follower. A sole voter campaigns at once and leads as soon as
// its first write is synced.
func New(config Config, restored Restored, now time.Duration) *Core {
	c := &Core{timing: timing{config: config.WithDefaults(), now: now}, term: restored.HardState.Term, vote: restored.HardState.Vote, isImporting: restored.IsImporting}
	// The clock starts late enough for a zero timestamp to lie in the distant past.
	c.clock = 1000 * c.config.ElectionTimeout
	c.detector = newFailureDetector(&c.config, c.clock)
	c.members.id, c.trust = config.ID, newDiskTrust(&c.config, &restored, &c.log.disk)
	c.restoreLog(restored)
	c.distrustUnnamedDisk()
	if lastTerm := c.log.getLastTerm(); lastTerm > c.term {
		c.term, c.vote = lastTerm, 0
	}
	c.log.disk.markHardStateChanged()

	c.election.reason = ReasonStartup
	c.election.leaderContactTime = c.clock
	if !c.trust.isPromoted {
		// A running leader gets time to make itself known.
		c.election.refusalDeadline = c.clock + c.config.ElectionTimeout/2
	}
	c.election.resetTimer(&c.timing)
	if c.members.voterCount == 1 && c.members.isVoter && c.canCampaign() {
		c.startCampaign(false)
	}
	return c
}

func (c *Core) restoreLog(restored Restored) {
	applied := restored.Applied
	c.log.restore(applied, restored.Entries)
	c.log.restoreRecoveries(restored.Recoveries)
	if restored.IsImporting {
		c.importRecoveries = restored.ImportRecoveries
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
		c.tickStop()
	}
	if c.isRemoved || c.failure != nil || c.stop.isActive {
		return
	}
	c.tickAcceptance()
	c.offerToken()
	c.tickFeed()
	if c.role == RoleLeader {
		c.tickLeader()
	} else {
		c.tickElection()
	}
}

// Step handles a message from a peer. The core takes ownership of its entries, but copies their data.
func (c *Core) Step(now time.Duration, message Message) {
	c.advanceClock(now)
	isForOtherIncarnation := message.ToIncarnation != 0 && message.ToIncarnation != c.config.Incarnation
	if c.isRemoved || message.To != c.config.ID || message.From == c.config.ID || isForOtherIncarnation || !c.observeSender(&message) {
		return
	}
	c.detector.observeContact(c.clock)
	if c.stop.isActive && message.Type != MessageStopRequest && message.Type != MessageStopResponse {
		return
	}
	switch message.Type {
	case MessagePreVoteRequest:
		c.handlePreVoteRequest(&message)
	case MessagePreVoteResponse:
		c.handlePreVoteResponse(&message)
	case MessageVoteRequest:
		c.handleVoteRequest(&message)
	case MessageMembershipQuery:
		c.notifyIfRemoved(message.From)
	case MessageFeedRequest:
		c.handleFeedRequest(&message)
	case MessageFeed:
		c.handleFeed(&message)
	case MessageRemoved:
		c.handleRemoved()
	case MessageAcceptDisk:
		c.handleAcceptDisk(&message)
	case MessageStopRequest:
		c.handleStopRequest(&message)
	case MessageStopResponse:
		c.handleStopResponse(&message)
	case MessageRedeemRequest:
		c.handleRedeemRequest(&message)
	case MessageRedeemResponse:
		c.handleRedeemResponse(&message)
	default:
		if c.reconcileTerm(&message) {
			c.handleCurrentTermMessage(&message)
		}
	}
}

// reconcileTerm adopts a higher term and reports whether message is of the current term.
func (c *Core) reconcileTerm(message *Message) bool {
	isResponse := message.Type == MessageHeartbeatResponse || message.Type == MessageAppendResponse
	switch {
	case message.Term > c.term:
		if c.role == RoleLeader && isResponse {
			// The higher term may have no leader. Followers need not wait to find out.
			c.resign(ReasonElectionTimeout)
		}
		c.enterTerm(message.Term)
	case message.Term < c.term:
		// A term that is not durable has asked for no vote yet and must depose nobody.
		if message.Type == MessageHeartbeat && c.log.disk.isHardStateSynced() {
			c.send(Message{Type: MessageHeartbeatResponse, To: message.From})
		}
		return false
	}
	return true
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
		c.handleVoteResponse(message)
	case MessageHandoff:
		c.handleHandoff(message)
	case MessageTail:
		c.handleTail(message)
	case MessageResign:
		c.handleResign(message)
	case MessageForeignDisk:
		c.handleForeignDisk(message)
	}
}

// enterTerm makes this member a follower with no leader and no vote in term.
func (c *Core) enterTerm(term uint64) {
	if c.follower.hasHeardLeader {
		c.detector.abandonLeader()
	}
	c.becomeFollower()
	c.term, c.vote = term, 0
	c.log.disk.markHardStateChanged()
	c.follower = followerState{}
	c.election.voteIncarnation, c.election.heldVote, c.election.hasDeferred = 0, nil, false
}

// becomeFollower ends any leadership or candidacy and forgets the leader.
func (c *Core) becomeFollower() {
	if c.role == RoleLeader {
		c.leader, c.recoveryAction = leaderState{}, RecoveryNone
		c.lastLeaderContact, c.election.leaderContactTime = c.now, c.clock
		c.election.reason = ReasonElectionTimeout
		c.isRemoved = c.members.getCommitted().IsRemoved(c.config.ID)
		c.election.resetTimer(&c.timing)
	}
	c.role, c.leaderID = RoleFollower, 0
	c.election.isPolling, c.election.isCampaigning = false, false
}

// appendToLog adds entry, which follows the last one.
func (c *Core) appendToLog(entry *Entry) {
	c.log.appendCopy(entry)
	c.trackConfiguration(entry)
}

// truncateAfter drops the entries after index, which is at least commitIndex.
func (c *Core) truncateAfter(index uint64) {
	c.log.truncateAfter(index)
	c.members.truncateAfter(index)
	c.updatePeers()
}

// commitTo raises the commit index to index, which is in the log.
func (c *Core) commitTo(index uint64) {
	if index <= c.log.commitIndex {
		return
	}
	c.observeCommitIndex(index)
	c.log.commitIndex = index
	for c.members.commitNext(index) {
		c.handleConfigurationCommit()
	}
}
