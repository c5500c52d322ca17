// Package raft is the consensus state machine. It has no I/O, clock or
// goroutine: the caller feeds it ticks, messages and sync completions, and
// executes its Output. docs/consensus.md describes the rules.
package raft

import (
	"cmp"
	"time"
)

// Core is one member's consensus state. It is not safe for concurrent use.
type Core struct {
	config Config

	// now is the caller's latest time. clock follows it, but skips most of any
	// interval in which this process did not run. All timers use clock.
	now   time.Duration
	clock time.Duration

	hardState HardState
	log       memoryLog
	disk      diskState
	// log.baseIndex <= deliveredIndex <= commitIndex <= log.getLastIndex().
	commitIndex    uint64
	deliveredIndex uint64
	// replicatedIndex is an index that every member had on disk.
	replicatedIndex uint64

	// configurations holds the committed configuration and then each later one in the log.
	configurations []indexedConfiguration
	// voterCount, isVoter and peers are derived from configurations.
	voterCount int
	isVoter    bool
	peers      []*peer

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

	senders senderTable
	// generations is the list of this member's disk. It is immutable.
	generations []uint64
	// failure, once set, ends all work of the core.
	failure error

	isPromoted bool
	// promotionIndex is the committed entry that names this incarnation, or 0.
	promotionIndex uint64
	// acceptDeadline ends the effect of AcceptUnverifiedDisks.
	acceptDeadline    time.Duration
	needsOperator     bool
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
	c := &Core{config: config.withDefaults(), now: now, hardState: restored.HardState, isImporting: restored.IsImporting}
	// The clock starts late enough for a zero timestamp to lie in the distant past.
	c.clock = 1000 * c.config.ElectionTimeout
	if config.FirstGeneration != 0 {
		c.generations = []uint64{config.FirstGeneration}
	}
	c.restoreLog(restored)
	c.restoreDiskStatus(restored.DiskStatus)
	if lastTerm := c.log.getLastTerm(); lastTerm > c.hardState.Term {
		c.hardState.Term, c.hardState.Vote = lastTerm, 0
	}
	c.disk.markHardStateChanged()

	c.election.reason = ReasonStartup
	c.election.leaderContactTime = c.clock
	if !c.isPromoted {
		// A running leader gets time to make itself known.
		c.election.refusalDeadline = c.clock + c.config.ElectionTimeout/2
	}
	c.resetElectionTimer()
	if c.voterCount == 1 && c.isVoter && c.canCampaign() {
		c.startCampaign(false)
	}
	return c
}

func (c *Core) restoreLog(restored Restored) {
	applied := restored.Applied
	c.log.restore(applied, restored.Entries)
	c.commitIndex, c.deliveredIndex = applied.Index, applied.Index
	c.disk.writtenIndex, c.disk.durableIndex = c.log.getLastIndex(), c.log.getLastIndex()
	configuration := cmp.Or(applied.Configuration, c.config.InitialConfiguration, &Configuration{})
	c.configurations = []indexedConfiguration{{applied.Index, configuration}}
	c.updatePeers()
	for _, entry := range c.log.getEntries(applied.Index, c.log.getLastIndex()) {
		c.trackConfiguration(entry)
	}
	c.isRemoved = configuration.IsRemoved(c.config.ID)
}

// advanceClock credits at most a quarter of an election timeout per call. After
// a pause of this process, silence from peers is thus not taken as their failure.
func (c *Core) advanceClock(now time.Duration) {
	if now > c.now {
		c.clock += min(now-c.now, max(c.config.ElectionTimeout/4, c.config.HeartbeatInterval))
		c.now = now
	}
}

// Tick advances time. Call it at least once per heartbeat interval; 5 to 10 ms is best.
func (c *Core) Tick(now time.Duration) {
	c.advanceClock(now)
	switch {
	case c.isRemoved, c.failure != nil:
	case c.role == RoleLeader:
		c.tickLeader()
	default:
		c.tickElection()
	}
}

// Step handles a message from a peer. The core takes ownership of its entries.
func (c *Core) Step(now time.Duration, message Message) {
	c.advanceClock(now)
	isForOtherIncarnation := message.ToIncarnation != 0 && message.ToIncarnation != c.config.Incarnation
	if c.isRemoved || message.To != c.config.ID || message.From == c.config.ID || isForOtherIncarnation || !c.observeSender(&message) {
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
	case MessageRemoved:
		c.handleRemoved()
	case MessageAcceptDisk:
		if c.leaderID == 0 || c.leaderID == message.From {
			c.acceptOwnDisk()
		}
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
	case message.Term > c.hardState.Term:
		if c.role == RoleLeader && isResponse {
			// The higher term may have no leader. Followers need not wait to find out.
			c.resign(ReasonElectionTimeout)
		}
		c.enterTerm(message.Term)
	case message.Term < c.hardState.Term:
		// A term that is not durable has asked for no vote yet and must depose nobody.
		if message.Type == MessageHeartbeat && c.disk.isHardStateSynced() {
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
	}
}

// enterTerm makes this member a follower with no leader and no vote in term.
func (c *Core) enterTerm(term uint64) {
	c.becomeFollower()
	c.hardState.Term, c.hardState.Vote = term, 0
	c.disk.markHardStateChanged()
	c.follower = followerState{}
	c.election.voteIncarnation, c.election.heldVote, c.election.hasDeferred = 0, nil, false
}

// becomeFollower ends any leadership or candidacy and forgets the leader.
func (c *Core) becomeFollower() {
	if c.role == RoleLeader {
		c.leader, c.needsOperator = leaderState{}, false
		c.lastLeaderContact, c.election.leaderContactTime = c.now, c.clock
		c.election.reason = ReasonElectionTimeout
		c.isRemoved = c.getCommittedConfiguration().IsRemoved(c.config.ID)
		c.resetElectionTimer()
	}
	c.role, c.leaderID = RoleFollower, 0
	c.election.isPolling, c.election.isCampaigning = false, false
}

// appendToLog adds entry, which follows the last one.
func (c *Core) appendToLog(entry *Entry) {
	c.log.append(entry)
	c.trackConfiguration(entry)
}

// truncateAfter drops the entries after index, which is at least commitIndex.
func (c *Core) truncateAfter(index uint64) {
	c.log.truncateAfter(index)
	c.disk.truncateAfter(index)
	for c.configurations[len(c.configurations)-1].index > index {
		c.configurations = c.configurations[:len(c.configurations)-1]
	}
	c.updatePeers()
}

// commitTo raises the commit index to index, which is in the log.
func (c *Core) commitTo(index uint64) {
	if index <= c.commitIndex {
		return
	}
	c.observeCommitIndex(index)
	c.commitIndex = index
	for len(c.configurations) > 1 && c.configurations[1].index <= index {
		previous := c.getCommittedConfiguration()
		c.configurations = c.configurations[1:]
		c.handleConfigurationCommit(previous)
	}
}

// drawDuration returns a random duration in [0, limit].
func (c *Core) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.config.Random.Int64N(int64(limit) + 1))
}
