package raft

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrCommittedConflict is wrapped by Status.Failure if this member and the leader have committed
// different entries at one index. The member may have the only copy of acknowledged writes.
var ErrCommittedConflict = errors.New("the leader's log conflicts with a committed entry")

// followerState is a follower's relation to the leader of the current term.
type followerState struct {
	// receivedIndex ends the prefix that is known to match the leader's log.
	receivedIndex uint64
	round         uint64
	// minSnapshotIndex is not 0 while the leader's log starts after this one ends.
	minSnapshotIndex uint64
	// minSnapshotTerm is the term of the entry that last set minSnapshotIndex.
	minSnapshotTerm uint64
	// hasHeardLeader stays set when the leader times out.
	hasHeardLeader, hasLeaderResigned bool
	// conflictIndex, unless 0, is a committed index at which the leader has another entry.
	conflictIndex uint64
	// leaderRecoveries has the recovery entries of the latest append with FlagLogStart.
	leaderRecoveries []RecoveryEntry

	// freezeDeadline is the time until which a handoff keeps the log unchanged.
	freezeDeadline time.Duration
	// sentTail identifies the latest request that was answered with a MessageTail.
	sentTail tailRequest

	// The remaining fields decide whether the next output has a response.
	needsResponse        bool
	reportedDurableIndex uint64
	unreportedBytes      int
	rejection            rejection
}

// rejection describes a refused append. Its epoch is 0 if there is none.
type rejection struct {
	epoch     uint64
	hintIndex uint64
	hintTerm  uint64
}

// getAcknowledgedIndex returns the index that the leader may count toward a commit.
func (f *followerState) getAcknowledgedIndex(log *raftLog) uint64 {
	if !log.disk.isHardStateSynced() {
		return f.reportedDurableIndex
	}
	return min(f.receivedIndex, log.disk.durableIndex)
}

func (f *followerState) newResponse(log *raftLog, config *Config, messageType MessageType, leaderID uint64) Message {
	windowBytes := log.getWindowBytes(config)
	return Message{
		Type: messageType, To: leaderID, Round: f.round,
		CommitIndex: log.commitIndex, ReceivedIndex: f.receivedIndex, DurableIndex: f.getAcknowledgedIndex(log),
		WindowBytes: windowBytes, Flags: FlagHasFreeBuffer.selectIf(windowBytes > uint64(config.MaxUnsyncedBytes/4*3)),
	}
}

// isResponseDue reports receipt alone only when the leader's window would otherwise close.
// A fed learner reports its progress only in answers.
func (f *followerState) isResponseDue(log *raftLog, config *Config, isFed bool) bool {
	hasProgress := f.getAcknowledgedIndex(log) > f.reportedDurableIndex || f.unreportedBytes > config.MaxInflightBytes/4
	return f.needsResponse || f.rejection.epoch != 0 || hasProgress && !isFed
}

func (f *followerState) takeAppendResponse(log *raftLog, config *Config, leaderID uint64) Message {
	response := f.newResponse(log, config, MessageAppendResponse, leaderID)
	if f.rejection.epoch != 0 {
		response.Flags, response.Epoch = response.Flags|FlagRejected, f.rejection.epoch
		response.Index, response.LogTerm = f.rejection.hintIndex, f.rejection.hintTerm
	}
	f.needsResponse, f.rejection = false, rejection{}
	f.reportedDurableIndex, f.unreportedBytes = response.DurableIndex, 0
	return response
}

// followLeader handles what all messages from the leader have in common. It
// reports whether the sender still leads.
func (c *Core) followLeader(message *Message) bool {
	if c.follower.hasLeaderResigned {
		return false
	}
	if c.leaderID != message.From {
		c.becomeFollower()
		c.leaderID, c.changeReason = message.From, message.Reason
		c.recoveryAction, c.acceptance = RecoveryNone, acceptance{}
		c.tickAcceptance()
		c.config.Logger.Info("following leader", "leader", formatID(c.leaderID), "term", message.Term, "reason", message.Reason.String())
	}
	c.lastLeaderContact, c.election.leaderContactTime = c.now, c.clock
	c.follower.hasHeardLeader, c.election.hasDeferred = true, false
	// This leader's log may lack the recovery entries of an earlier one.
	c.importRecoveries = c.follower.leaderRecoveries
	c.detector.observeLeader(c.clock, message.Incarnation)
	c.detectLostEntries(message.DurableIndex)
	c.trust.prepareGeneration()
	c.observeLeader(message.Incarnation)
	c.stall.observeFormerLeader(message)
	c.election.resetTimer(&c.timing)
	c.observeCommitIndex(message.CommitIndex)
	c.leaderCommitIndex = max(c.leaderCommitIndex, message.CommitIndex)
	c.log.replicatedIndex = message.ReplicatedIndex
	if message.Round > c.follower.round {
		c.follower.round = message.Round
		c.follower.needsResponse = true
	}
	return true
}

func (c *Core) followCommit(commitIndex uint64) {
	if index := c.follower.conflictIndex; index != 0 && index <= commitIndex {
		c.failure = fmt.Errorf("%w: leader %x of term %d has committed another entry at index %d, and this member's commit index is %d",
			ErrCommittedConflict, c.leaderID, c.term, index, max(c.log.commitIndex, c.importedEntry.Index))
		c.becomeFollower()
	} else if !c.isImporting {
		c.commitTo(min(commitIndex, c.follower.receivedIndex))
	}
}

func (c *Core) handleHeartbeat(message *Message) {
	if c.followLeader(message) {
		c.followCommit(message.CommitIndex)
		c.sendHeartbeatResponse()
	}
}

func (c *Core) sendHeartbeatResponse() {
	if c.leaderID != 0 {
		f := &c.subscriber
		f.reportedDisk, f.reportedTerm, f.reportTime = c.trust.getReport(), c.log.getTerm(c.log.commitIndex), c.clock
		c.send(c.follower.newResponse(&c.log, &c.config, MessageHeartbeatResponse, c.leaderID))
	}
}

func (c *Core) handleAppend(message *Message) {
	if !c.followLeader(message) {
		return
	}
	follower := &c.follower
	follower.needsResponse = follower.needsResponse || message.Flags.has(FlagProbe)
	if c.isImporting {
		c.compareRecoveries(message)
	} else if c.clock >= follower.freezeDeadline && !c.acceptEntries(message) {
		c.rejectAppend(message)
	}
	c.followCommit(message.CommitIndex)
}

// acceptEntries merges the leader's entries in message into the log. It reports
// whether the log has their predecessor. With a full buffer it drops the entries.
func (c *Core) acceptEntries(message *Message) bool {
	follower := &c.follower
	if message.Index > follower.receivedIndex && !c.log.contains(message.Index, message.LogTerm) {
		return false
	}
	if message.Index >= c.log.baseIndex && message.Index >= follower.minSnapshotIndex {
		follower.minSnapshotIndex = 0
	}
	follower.receivedIndex = max(follower.receivedIndex, message.Index)
	isFull := c.log.getUnsyncedBytes() >= c.config.MaxUnsyncedBytes
	for _, entry := range message.Entries {
		if entry.Index <= follower.receivedIndex {
			continue
		}
		if !c.log.contains(entry.Index, entry.Term) {
			if entry.Index <= c.log.commitIndex {
				c.detectConflict(entry.Index, entry.Term)
				return false
			}
			if isFull || c.log.disk.allowance.isExhausted() {
				break
			}
			if entry.Index <= c.log.getLastIndex() {
				c.truncateAfter(entry.Index - 1)
			}
			c.appendToLog(entry)
			c.log.disk.allowance.countEntry(entry.Data)
		}
		follower.receivedIndex = entry.Index
		follower.unreportedBytes += len(entry.Data) + entryOverheadBytes
	}
	return true
}

// rejectAppend prepares a rejection with the last entry that can match. The
// leader verifies that hint, because a deposed one may lack committed entries.
func (c *Core) rejectAppend(message *Message) {
	follower := &c.follower
	hintIndex := max(c.log.findLastPossibleMatch(message.Index, message.LogTerm), c.log.commitIndex)
	if message.Epoch >= follower.rejection.epoch {
		follower.rejection = rejection{message.Epoch, hintIndex, c.log.getTerm(hintIndex)}
	}
	if c.compareUnmatchedAppend(message) {
		follower.requireImport(message)
	}
}

// compareUnmatchedAppend detects conflicts with message, which acceptEntries has refused. It reports whether its sender has trimmed the next entry.
func (c *Core) compareUnmatchedAppend(message *Message) (isTrimmed bool) {
	c.detectConflict(message.Index, message.LogTerm)
	c.compareRecoveries(message)
	// After a conflict, an import would overwrite the only copy of the lost writes.
	return message.Flags.has(FlagLogStart) && message.Index > c.log.commitIndex && c.follower.conflictIndex == 0
}

// requireImport takes a message with FlagLogStart.
func (f *followerState) requireImport(message *Message) {
	f.minSnapshotIndex, f.minSnapshotTerm = max(f.minSnapshotIndex, message.Index), max(f.minSnapshotTerm, message.LogTerm)
}

// compareRecoveries compares the committed log and the import with the recovery entries in message, an append.
func (c *Core) compareRecoveries(message *Message) {
	recoveries := message.Extension.EarlierRecoveries
	if entry := message.Extension.RecoveryEntry; entry.Index != 0 {
		recoveries = append(slices.Clip(recoveries), entry)
	}
	for _, entry := range recoveries {
		c.detectAbandonedEntries(entry)
		c.detectAbandonedImport(entry)
	}
	if !message.Flags.has(FlagLogStart) {
		return
	}
	c.importRecoveries = recoveries
	c.follower.leaderRecoveries = recoveries
	if c.follower.conflictIndex == 0 {
		c.comparedTerm = c.term
	}
}

// detectAbandonedEntries compares the committed log with a recovery entry of the leader's log.
func (c *Core) detectAbandonedEntries(entry RecoveryEntry) {
	c.detectConflict(entry.Index, entry.Term)
	if c.log.commitIndex < entry.Index && c.log.getTerm(c.log.commitIndex) > entry.PreviousTerm {
		c.detectConflict(c.log.commitIndex, entry.PreviousTerm)
	}
}

// detectConflict compares the leader's entry with the committed log. A conflict breaks
// an invariant only once the leader commits that entry: a deposed one never does.
func (c *Core) detectConflict(index, term uint64) {
	isPossible := index > c.log.commitIndex || c.log.contains(index, term) || index < c.log.baseIndex && term <= c.log.baseTerm
	if !isPossible {
		c.recordConflict(index)
	}
}

func (c *Core) recordConflict(index uint64) {
	if c.follower.conflictIndex == 0 {
		c.follower.conflictIndex = index
		c.config.Logger.Error(ErrCommittedConflict.Error()+"; this member stops if the leader commits its own entry",
			"leader", formatID(c.leaderID), "term", c.term, "index", index, "commit_index", c.log.commitIndex)
	}
}

// handleResign starts an election without waiting for the timeout.
func (c *Core) handleResign(message *Message) {
	if c.follower.hasLeaderResigned {
		return
	}
	c.follower.hasLeaderResigned = true
	c.leaderID, c.election.reason = 0, message.Reason
	c.election.deadline = c.clock + c.drawDuration(c.config.ElectionTimeout/4)
}
