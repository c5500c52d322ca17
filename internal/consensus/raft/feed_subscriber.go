package raft

import (
	"cmp"
	"time"
)

// fedLeaderTimeouts is how many election timeouts a fed learner keeps a leader of which it hears nothing.
const fedLeaderTimeouts = 3

// feedSubscriber is a member's state as a fed learner. feed_source.go describes the protocol.
type feedSubscriber struct {
	*memberState
	outbox   *outbox
	follower *followerRole

	selector sourceSelector
	// sourceID, unless 0, has the subscription with epoch. Each new epoch restarts the stream after the commit index.
	sourceID, epoch uint64
	requestTime     time.Duration
	unreportedBytes int
	// trialID, unless 0, has a subscription without a window, which began with trialEpoch.
	trialID, trialEpoch uint64
	// sourceRound is the Round of the source's last message plus one, or 0 before the first. routeCount counts its changes.
	sourceRound, routeCount uint64
	// hasTrimmedSource is set while one source has lacked the next entry. A second one starts an import.
	hasTrimmedSource bool

	// reportedDisk was sent to the leader at reportTime, when the last committed entry had reportedTerm.
	reportedTerm uint64
	reportedDisk diskReport
	reportTime   time.Duration
}

func (f *feedSubscriber) restartStream() { f.epoch, f.requestTime = f.epoch+1, 0 }

// SetApplierFull closes a fed learner's window while the caller takes no further entries.
func (c *Core) SetApplierFull(isFull bool) { c.subscriber.selector.isApplierFull = isFull }

// ReportPartialFeed says that bytes of a message from this learner's source are arriving, so that it is not silent.
func (c *Core) ReportPartialFeed() { c.subscriber.selector.contactTime = c.clock }

// SetQueryAge says for how long this member's source or leader has not answered a query, or 0.
func (c *Core) SetQueryAge(age time.Duration) { c.queryAge = age }

// SetCPUCongested says whether this learner's goroutines wait for a processor, so that a source seems slower than it is.
func (c *Core) SetCPUCongested(isCongested bool) { c.subscriber.selector.isCPUCongested = isCongested }

// IsCoveredByReadIndex reports whether this learner's committed entries are all in the log of the
// leader that has confirmed a read index, which a source has relayed in sourceTerm.
func (c *Core) IsCoveredByReadIndex(sourceTerm uint64) bool {
	if c.isImporting {
		return false
	}
	if !MaySpanRecovery(0, max(c.term, sourceTerm)) {
		return true
	}
	// An abandoned term can be ahead of the clock, and so close to the terms of a later recovery, or above them.
	return sourceTerm == c.term && (c.follower.receivedIndex >= c.log.commitIndex || c.log.getTerm(c.log.commitIndex) == c.term)
}

// tickSelection selects the source, or none unless this member is a fed learner that takes entries.
func (f *feedSubscriber) tickSelection() {
	f.selector.skipPause(&f.timing)
	if !f.isFedLearner() || f.isImporting {
		f.selector.clearPenalties()
		f.selector.current, f.selector.trial = nil, nil
		f.changeSource(0)
	} else {
		f.selector.updateCandidates(&f.timing, f.feedConfiguration, f.leaderID)
		f.selector.isJoining = !f.trust.isPromoted
		if f.selector.current != nil {
			f.selector.witnessIndex = max(f.selector.witnessIndex, f.leaderCommitIndex)
			f.selector.detectFaults(&f.timing, f.log.commitIndex, f.queryAge)
		}
		f.updateSource()
	}
	f.updateTrial()
}

// updateTrial starts and ends the subscription for the selector's trial. A lost request only fails that trial.
func (f *feedSubscriber) updateTrial() {
	id := f.selector.getTrialID()
	if id == f.trialID {
		return
	}
	if f.trialID != 0 && f.trialID != f.sourceID {
		f.outbox.send(Message{Type: MessageFeedRequest, To: f.trialID, Epoch: f.trialEpoch, Flags: FlagRejected})
	}
	f.trialID, f.trialEpoch = id, f.epoch
	if id != 0 {
		f.outbox.send(f.newFeedRequest(id))
	}
}

// newFeedRequest returns a request without a window.
func (f *feedSubscriber) newFeedRequest(sourceID uint64) Message {
	flags := FlagIsolatedFromGroup.selectIf(f.selector.isIsolatedFromGroup(&f.timing))
	return Message{Type: MessageFeedRequest, To: sourceID, Epoch: f.epoch, Index: f.log.commitIndex, Flags: flags}
}

// handleTrialResponse ignores a message that does not belong to the trial.
func (f *feedSubscriber) handleTrialResponse(message *Message) {
	selector := &f.selector
	switch {
	case message.From != selector.getTrialID() || message.Epoch != f.trialEpoch:
	case message.Flags.has(FlagRejected):
		selector.failTrial(&f.timing)
	case selector.current != nil && !selector.isWorthSwitching(&f.timing, selector.trial):
		selector.trial = nil
	case message.CommitIndex >= selector.trialIndex:
		selector.setCurrent(&f.timing, selector.trial)
		f.changeSource(message.From)
		f.updateTrial()
	}
}

// isReportDue reports whether the leader needs a response without a heartbeat: to promote this learner without delay, or to learn of a relay.
func (f *feedSubscriber) isReportDue() bool {
	disk := f.trust.getReport()
	age := f.clock - f.reportTime
	awaitsPromotion := !f.trust.isPromoted && !f.isImporting && f.log.commitIndex >= f.leaderCommitIndex
	return disk.diskStatus != f.reportedDisk.diskStatus || disk.flags != f.reportedDisk.flags || f.log.getTerm(f.log.commitIndex) != f.reportedTerm ||
		awaitsPromotion && age >= f.config.getFeedInterval() || age > f.config.getMarginUnit()*3/2
}

func (f *feedSubscriber) updateSource() {
	hasLostSource := f.selector.current == nil
	f.changeSource(f.selector.selectSource(&f.timing))
	if hasLostSource {
		f.restartStream()
	}
}

func (f *feedSubscriber) changeSource(id uint64) {
	if id == f.sourceID {
		return
	}
	if f.sourceID != 0 {
		f.outbox.send(Message{Type: MessageFeedRequest, To: f.sourceID, Epoch: f.epoch, Flags: FlagRejected})
	}
	f.config.Logger.Info("source of entries changed", "from", formatID(f.sourceID), "to", formatID(id),
		"reason", cmp.Or(f.selector.reason, "plan"), "commit_index", f.log.commitIndex)
	f.sourceID, f.sourceRound, f.selector.reason = id, 0, ""
	f.restartStream()
}

// sendFeedRequest starts, acknowledges and prolongs the subscription.
func (f *feedSubscriber) sendFeedRequest() {
	acknowledgementBytes := min(f.config.MaxAppendBytes, f.config.MaxInflightBytes) / acknowledgementsPerAppend
	if f.sourceID == 0 || f.clock-f.requestTime < f.config.getFeedInterval() && f.unreportedBytes <= acknowledgementBytes {
		return
	}
	request := f.newFeedRequest(f.sourceID)
	// A learner that knows no leader may have selected it.
	if !f.selector.isApplierFull && f.leaderID != 0 {
		request.WindowBytes = f.log.getWindowBytes(&f.config)
	}
	f.requestTime, f.unreportedBytes = f.clock, 0
	f.outbox.send(request)
}

func (c *Core) handleFeed(message *Message) {
	if !c.isFedLearner() || c.isImporting || c.role == RoleLeader || message.LeaderID == c.config.ID {
		return
	}
	c.subscriber.handleTrialResponse(message)
	isCurrent := c.subscriber.selector.current != nil && message.From == c.subscriber.sourceID && message.Epoch == c.subscriber.epoch
	if message.Flags.has(FlagRejected) {
		if isCurrent {
			c.subscriber.selector.markFailed(&c.timing, "rejection")
		}
		return
	}
	sourceRound := message.Round + 1
	message.From, message.Incarnation, message.Round = message.LeaderID, message.LeaderIncarnation, 0
	if !c.election.reconcileTerm(message) || !c.followLeader(message) {
		return
	}
	c.subscriber.observeSource(message, isCurrent, sourceRound)
	previousIndex, wasCovered := c.log.commitIndex, c.IsCoveredByReadIndex(c.term)
	c.subscriber.acceptFeed(message, isCurrent)
	if !wasCovered && c.IsCoveredByReadIndex(c.term) {
		// The responses that this learner has dropped so far must be requested again.
		c.subscriber.routeCount++
	}
	c.followCommit(message.CommitIndex)
	c.subscriber.unreportedBytes += c.log.getOffset(c.log.commitIndex) - c.log.getOffset(previousIndex)
}

// handleFeedMismatch takes a message whose predecessor the log lacks.
func (f *feedSubscriber) handleFeedMismatch(message *Message, isCurrent bool) {
	isTrimmed := f.follower.compareUnmatchedAppend(message)
	switch {
	case !isCurrent || message.Index <= f.log.commitIndex:
	case !isTrimmed:
		f.restartStream()
	case f.hasTrimmedSource:
		f.hasTrimmedSource = false
		f.follower.requireImport(message)
	default:
		// A source that has just restarted or imported has a shorter log than the others.
		f.hasTrimmedSource = true
		f.selector.markFailed(&f.timing, "trimmed log")
	}
}

// observeSource takes a feed of the current term. isCurrent says that it belongs to the current subscription.
func (f *feedSubscriber) observeSource(message *Message, isCurrent bool, sourceRound uint64) {
	if f.selector.sourceTerm != f.term {
		f.selector.sourceTerm = f.term
		f.selector.clearPenalties()
	}
	if isCurrent {
		f.selector.contactTime, f.selector.sourceIndex, f.selector.doublingCount = f.clock, message.CommitIndex, 0
	}
	if isCurrent && sourceRound != f.sourceRound {
		f.sourceRound, f.routeCount = sourceRound, f.routeCount+1
	}
}

func (f *feedSubscriber) acceptFeed(message *Message, isCurrent bool) {
	if f.follower.acceptEntries(message) {
		f.hasTrimmedSource = false
	} else {
		f.handleFeedMismatch(message, isCurrent)
	}
}

// markReported precedes each heartbeat response.
func (f *feedSubscriber) markReported() {
	f.reportedDisk, f.reportedTerm, f.reportTime = f.trust.getReport(), f.log.getTerm(f.log.commitIndex), f.clock
}
