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

// followerRole merges the leader's entries into the log, and acknowledges them. The invariants are:
//
//   - The log matches the leader's up to receivedIndex. The member commits no further on the leader's word.
//   - An entry is acknowledged as durable only after the sync of both the entry and the term.
//   - A committed entry is never overwritten. A conflict with one prevents imports, and stops the member if the leader commits its own.
type followerRole struct {
	*memberState
	outbox *outbox

	followerState
	// comparedRecoveries is from the latest append in which compareRecoveries had all recovery entries and found no conflict.
	comparedRecoveries RecoveryList
	// importRecoveries is leaderRecoveries of the last leader. It outlasts terms and restarts, until a leader is heard.
	importRecoveries []RecoveryEntry
	// fenceTime is when a leader last requested a fence.
	fenceTime time.Duration
	// removalDeadline, unless 0, is when a notice of this member's removal takes effect without the entry.
	removalDeadline time.Duration
}

// followerState is a follower's relation to the leader of the current term.
type followerState struct {
	// receivedIndex ends the prefix that is known to match the leader's log.
	receivedIndex uint64
	round         uint64
	// announcedCommitIndex is the highest commit index that this leader has announced.
	announcedCommitIndex uint64
	// fenceIndex is the highest fence that the leader has requested, or 0.
	fenceIndex uint64
	// linkStallTime is when SetLeaderLinkStalled began to report a stall, or 0.
	linkStallTime time.Duration
	// hasContactedLeader stays set when the leader times out.
	hasContactedLeader, hasLeaderResigned bool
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

// rejection describes a rejected append. Its epoch is 0 if there is none.
type rejection struct {
	epoch     uint64
	hintIndex uint64
	hintTerm  uint64
}

// getAcknowledgedIndex returns the index that the leader may count toward a commit.
func (f *followerRole) getAcknowledgedIndex() uint64 {
	if !f.log.disk.isHardStateSynced() {
		return f.reportedDurableIndex
	}
	return min(f.receivedIndex, f.log.disk.durableIndex)
}

func (f *followerRole) newResponse(messageType MessageType, leaderID uint64) Message {
	windowBytes := f.log.getWindowBytes(&f.config)
	isLinkStalled := f.linkStallTime != 0 && f.clock-f.linkStallTime > f.getTimeout(blockedCommitTimeouts)
	return Message{
		Type: messageType, To: leaderID, Round: f.round,
		CommitIndex: f.log.commitIndex, ReceivedIndex: f.receivedIndex, DurableIndex: f.getAcknowledgedIndex(),
		WindowBytes: windowBytes, Flags: FlagHasFreeBuffer.selectIf(windowBytes > uint64(f.config.MaxUnsyncedBytes/4*3)) | FlagStalledLink.selectIf(isLinkStalled),
	}
}

// SetLeaderLinkStalled says whether this follower's sequenced messages wait for the leader, which receives no part of them.
func (c *Core) SetLeaderLinkStalled(isStalled bool) {
	if !isStalled {
		c.follower.linkStallTime = 0
	} else if c.follower.linkStallTime == 0 {
		c.follower.linkStallTime = c.clock
	}
}

// isResponseDue reports receipt alone only when the leader's window would otherwise close.
// A fed learner reports its progress only in answers.
func (f *followerRole) isResponseDue(isFed bool) bool {
	hasProgress := f.getAcknowledgedIndex() > f.reportedDurableIndex || f.unreportedBytes > f.config.MaxInflightBytes/4
	return f.needsResponse || f.rejection.epoch != 0 || hasProgress && !isFed
}

func (f *followerRole) takeAppendResponse(leaderID uint64) Message {
	response := f.newResponse(MessageAppendResponse, leaderID)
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
		c.election.becomeFollower()
		c.leaderID, c.changeReason = message.From, message.Reason
		c.recovery.action, c.recovery.acceptance = RecoveryNone, acceptance{}
		c.recovery.tickAcceptance()
		c.config.Logger.Info("following leader", "leader", formatID(c.leaderID), "term", message.Term, "reason", message.Reason.String())
	}
	c.follower.hasContactedLeader, c.election.hasDeferred = true, false
	// This leader's log may lack the recovery entries of an earlier one.
	c.follower.importRecoveries = c.follower.leaderRecoveries
	c.detector.observeLeader(c.clock, message.Incarnation)
	c.follower.detectLostEntries(message.DurableIndex)
	c.trust.prepareGeneration()
	c.election.recordLeader(message.Incarnation)
	c.lastLeaderContact, c.leaderContactTime = c.now, c.clock
	c.stall.observeFormerLeader(message)
	c.election.resetTimer()
	c.stall.observeCommitIndex(message.CommitIndex)
	c.leaderCommitIndex = max(c.leaderCommitIndex, message.CommitIndex)
	c.follower.announcedCommitIndex = max(c.follower.announcedCommitIndex, message.CommitIndex)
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
		c.election.becomeFollower()
	} else if !c.isImporting {
		c.commitTo(min(commitIndex, c.follower.receivedIndex))
	}
}

func (c *Core) handleHeartbeat(message *Message) {
	if c.followLeader(message) {
		c.follower.acceptFence(message.Index)
		c.followCommit(message.CommitIndex)
		c.sendHeartbeatResponse()
	}
}

func (c *Core) sendHeartbeatResponse() {
	if c.leaderID != 0 {
		c.subscriber.markReported()
		response := c.follower.newResponse(MessageHeartbeatResponse, c.leaderID)
		response.Index = c.follower.getConfirmedFence()
		response.Epoch, response.LogTerm = c.countLinkedVoters()
		c.outbox.send(response)
	}
}

// countLinkedVoters returns the number of peers, except the leader, that are voters and exchange probes with this member.
// stalledDiskCount of them have a stalled disk, and so grant no pre-vote.
func (c *Core) countLinkedVoters() (voterCount, stalledDiskCount uint64) {
	for _, peer := range c.peers {
		if peer.id != c.leaderID && c.hasRecentProbe(peer) && !peer.link.isOneWay {
			voterCount++
			if peer.link.isDiskStalled {
				stalledDiskCount++
			}
		}
	}
	return voterCount, stalledDiskCount
}

func (c *Core) handleAppend(message *Message) {
	if !c.followLeader(message) {
		return
	}
	c.follower.needsResponse = c.follower.needsResponse || message.Flags.has(FlagProbe)
	if c.isImporting {
		c.follower.compareRecoveries(message)
	} else if c.clock >= c.follower.freezeDeadline && !c.follower.acceptEntries(message) {
		c.follower.rejectAppend(message)
	}
	c.followCommit(message.CommitIndex)
}

// acceptEntries merges the leader's entries in message into the log. It reports
// whether the log has their predecessor. With a full buffer it drops the entries.
func (f *followerRole) acceptEntries(message *Message) bool {
	if message.Index > f.receivedIndex && !f.log.contains(message.Index, message.LogTerm) {
		return false
	}
	if message.Index >= f.log.baseIndex && message.Index >= f.minSnapshotIndex {
		f.minSnapshotIndex = 0
	}
	f.receivedIndex = max(f.receivedIndex, message.Index)
	isFull := f.log.getUnsyncedBytes() >= f.config.MaxUnsyncedBytes
	for _, entry := range message.Entries {
		if entry.Index <= f.receivedIndex {
			continue
		}
		if !f.log.contains(entry.Index, entry.Term) {
			if entry.Index <= f.log.commitIndex {
				f.detectConflict(entry.Index, entry.Term)
				return false
			}
			if isFull || f.log.disk.budget.isExhausted() {
				break
			}
			if entry.Index <= f.log.getLastIndex() {
				f.truncateAfter(entry.Index - 1)
			}
			f.appendToLog(entry)
			f.log.disk.budget.countEntry(entry.Data)
		}
		f.receivedIndex = entry.Index
		f.unreportedBytes += len(entry.Data) + entryOverheadBytes
	}
	return true
}

// rejectAppend prepares a rejection with the last entry that can match. The
// leader verifies that hint, because a deposed one may lack committed entries.
func (f *followerRole) rejectAppend(message *Message) {
	hintIndex := max(f.log.findLastPossibleMatch(message.Index, message.LogTerm), f.log.commitIndex)
	if message.Epoch >= f.rejection.epoch {
		f.rejection = rejection{message.Epoch, hintIndex, f.log.getTerm(hintIndex)}
	}
	if f.compareUnmatchedAppend(message) {
		f.requireImport(message)
	}
}

// compareUnmatchedAppend detects conflicts with message, which acceptEntries has rejected. It reports whether its sender has trimmed the next entry.
func (f *followerRole) compareUnmatchedAppend(message *Message) (isTrimmed bool) {
	f.detectConflict(message.Index, message.LogTerm)
	f.compareRecoveries(message)
	// After a conflict, an import would overwrite the only copy of the lost writes.
	return message.Flags.has(FlagLogStart) && message.Index > f.log.commitIndex && f.conflictIndex == 0
}

// requireImport takes a message with FlagLogStart.
func (f *followerRole) requireImport(message *Message) {
	f.minSnapshotIndex, f.minSnapshotTerm = max(f.minSnapshotIndex, message.Index), max(f.minSnapshotTerm, message.LogTerm)
}

// compareRecoveries compares the committed log and the import with the recovery entries in message, an append.
func (f *followerRole) compareRecoveries(message *Message) {
	recoveries := message.Extension.EarlierRecoveries
	if entry := message.Extension.RecoveryEntry; entry.Index != 0 {
		recoveries = append(slices.Clip(recoveries), entry)
	}
	for _, entry := range recoveries {
		f.detectAbandonedEntries(entry)
		f.detectAbandonedImport(entry)
	}
	if !message.Flags.has(FlagLogStart) {
		return
	}
	f.importRecoveries = recoveries
	f.leaderRecoveries = recoveries
	if f.conflictIndex == 0 {
		f.comparedRecoveries = RecoveryList{f.term, recoveries}
	}
}

// detectAbandonedEntries compares the committed log with a recovery entry of the leader's log.
func (f *followerRole) detectAbandonedEntries(entry RecoveryEntry) {
	f.detectConflict(entry.Index, entry.Term)
	if f.log.commitIndex < entry.Index && f.log.getTerm(f.log.commitIndex) > entry.PreviousTerm {
		f.detectConflict(f.log.commitIndex, entry.PreviousTerm)
	}
}

// detectConflict compares the leader's entry with the committed log. A conflict breaks
// an invariant only once the leader commits that entry: a deposed one never does.
func (f *followerRole) detectConflict(index, term uint64) {
	isPossible := index > f.log.commitIndex || f.log.contains(index, term) || index < f.log.baseIndex && term <= f.log.baseTerm
	if !isPossible {
		f.recordConflict(index)
	}
}

func (f *followerRole) recordConflict(index uint64) {
	if f.conflictIndex == 0 {
		f.conflictIndex = index
		f.config.Logger.Error(ErrCommittedConflict.Error()+"; this member stops if the leader commits its own entry",
			"leader", formatID(f.leaderID), "term", f.term, "index", index, "commit_index", f.log.commitIndex)
	}
}

// forgetTerm precedes a new term.
func (f *followerRole) forgetTerm() {
	f.followerState = followerState{}
	f.minSnapshotIndex, f.minSnapshotTerm = 0, 0
}
