package raft

import "time"

// fedLeaderTimeouts is how many election timeouts a fed learner keeps a leader of which it hears nothing.
const fedLeaderTimeouts = 3

// feedSubscriber is a member's state as a fed learner. feed_source.go describes the protocol.
type feedSubscriber struct {
	// configuration is the latest known one, or nil unless that makes this member a fed learner.
	configuration *Configuration
	selector      sourceSelector
	// sourceID, unless 0, has the subscription with epoch. Each new epoch restarts the stream after the commit index.
	sourceID, epoch uint64
	requestTime     time.Duration
	unreportedBytes int
	// term is the latest one in which a source was heard.
	term uint64
	// sourceRound is the Round of the source's last message plus one, or 0 before the first. routeCount counts its changes.
	sourceRound, routeCount uint64
	// hasTrimmedSource is set while one source has lacked the next entry. A second one starts an import.
	hasTrimmedSource bool
	isApplierFull    bool

	// reportedDisk was sent to the leader at reportTime, when the last committed entry had reportedTerm.
	reportedTerm uint64
	reportedDisk diskReport
	reportTime   time.Duration
}

func (f *feedSubscriber) isActive() bool { return f.configuration != nil }

func (f *feedSubscriber) restartStream() { f.epoch, f.requestTime = f.epoch+1, 0 }

// updateConfiguration follows each change of the log's latest configuration. A member that joined as
// a fed learner first replays older ones, which lack it or precede cluster version 4.
func (f *feedSubscriber) updateConfiguration(config *Config, latest *Configuration) {
	switch {
	case latest.IsFedLearner(config.ID):
		f.configuration = latest
	case !latest.IsVoter(config.ID) && !latest.IsRemoved(config.ID) && config.InitialConfiguration.IsFedLearner(config.ID):
		f.configuration = config.InitialConfiguration
	default:
		f.configuration = nil
	}
}

// SetApplierFull closes a fed learner's window while the caller takes no further entries.
func (c *Core) SetApplierFull(isFull bool) { c.subscriber.isApplierFull = isFull }

// ReportUnansweredQuery says that this learner's source has not answered a query for age.
func (c *Core) ReportUnansweredQuery(age time.Duration) {
	// An answer also takes a round trip to the leader, and one from there to a quorum.
	if selector := &c.subscriber.selector; selector.current != nil && age > selector.getTimeout(&c.timing, sourceSilenceTimeouts)+c.getTimeout(0) {
		selector.markSlow(&c.timing)
	}
}

// IsCoveredByReadIndex reports whether this learner's committed entries are all in the log of the
// leader that has confirmed a read index. No recovery may lie between that leader's term and sourceTerm.
func (c *Core) IsCoveredByReadIndex(sourceTerm uint64) bool {
	return !c.isImporting && !MaySpanRecovery(c.term, sourceTerm) && !c.mayHaveAbandonedEntries()
}

func (c *Core) tickFeed() {
	f := &c.subscriber
	c.source.removeExpired(&c.timing)
	if !f.isActive() || c.isImporting {
		f.selector.clearPenalties()
		f.selector.current = nil
		c.changeSource(0)
	} else {
		f.selector.updateCandidates(&c.timing, f.configuration, c.leaderID)
		f.selector.isJoining = !c.trust.isPromoted
		if f.selector.current != nil {
			f.selector.witnessIndex = max(f.selector.witnessIndex, c.leaderCommitIndex)
			f.selector.detectFaults(&c.timing, c.log.commitIndex)
		}
		c.updateSource()
	}
	if f.isActive() && c.leaderID != 0 && c.isReportDue() {
		c.sendHeartbeatResponse()
	}
}

// isReportDue reports whether the leader needs a response without a heartbeat: to promote this learner without delay, or to learn of a relay.
func (c *Core) isReportDue() bool {
	f, disk := &c.subscriber, c.trust.getReport()
	age := c.clock - f.reportTime
	awaitsPromotion := !c.trust.isPromoted && !c.isImporting && c.log.commitIndex >= c.leaderCommitIndex
	return disk.diskStatus != f.reportedDisk.diskStatus || disk.flags != f.reportedDisk.flags || c.log.getTerm(c.log.commitIndex) != f.reportedTerm ||
		awaitsPromotion && age >= c.config.getFeedInterval() || age > c.config.getMarginUnit()*3/2
}

func (c *Core) updateSource() {
	f := &c.subscriber
	hasLostSource := f.selector.current == nil
	c.changeSource(f.selector.selectSource(&c.timing))
	if hasLostSource {
		f.restartStream()
	}
}

func (c *Core) changeSource(id uint64) {
	f := &c.subscriber
	if id == f.sourceID {
		return
	}
	if f.sourceID != 0 {
		c.send(Message{Type: MessageFeedRequest, To: f.sourceID, Epoch: f.epoch, Flags: FlagRejected})
	}
	c.config.Logger.Info("source of entries changed", "from", formatID(f.sourceID), "to", formatID(id), "commit_index", c.log.commitIndex)
	f.sourceID, f.sourceRound = id, 0
	f.restartStream()
}

// sendFeedRequest starts, acknowledges and prolongs the subscription.
func (c *Core) sendFeedRequest() {
	f := &c.subscriber
	acknowledgementBytes := min(c.config.MaxAppendBytes, c.config.MaxInflightBytes) / acknowledgementsPerAppend
	if f.sourceID == 0 || c.clock-f.requestTime < c.config.getFeedInterval() && f.unreportedBytes <= acknowledgementBytes {
		return
	}
	request := Message{Type: MessageFeedRequest, To: f.sourceID, Epoch: f.epoch, Index: c.log.commitIndex}
	// A learner that knows no leader may have selected it.
	if !f.isApplierFull && c.leaderID != 0 {
		request.WindowBytes = c.log.getWindowBytes(&c.config)
	}
	f.requestTime, f.unreportedBytes = c.clock, 0
	c.send(request)
}

func (c *Core) handleFeed(message *Message) {
	f := &c.subscriber
	if !f.isActive() || c.isImporting || c.role == RoleLeader || message.LeaderID == c.config.ID {
		return
	}
	isCurrent := f.selector.current != nil && message.From == f.sourceID && message.Epoch == f.epoch
	if message.Flags.has(FlagRejected) {
		if isCurrent {
			f.selector.markFailed(&c.timing)
		}
		return
	}
	sourceRound := message.Round + 1
	message.From, message.Incarnation, message.Round = message.LeaderID, message.LeaderIncarnation, 0
	if !c.reconcileTerm(message) || !c.followLeader(message) {
		return
	}
	if f.term != c.term {
		f.term = c.term
		f.selector.clearPenalties()
	}
	if isCurrent {
		f.selector.contactTime, f.selector.sourceIndex, f.selector.doublingCount = c.clock, message.CommitIndex, 0
	}
	if isCurrent && sourceRound != f.sourceRound {
		f.sourceRound, f.routeCount = sourceRound, f.routeCount+1
	}
	previousIndex := c.log.commitIndex
	if c.acceptEntries(message) {
		f.hasTrimmedSource = false
	} else {
		c.handleFeedMismatch(message, isCurrent)
	}
	c.followCommit(message.CommitIndex)
	f.unreportedBytes += c.log.getOffset(c.log.commitIndex) - c.log.getOffset(previousIndex)
}

// handleFeedMismatch takes a message whose predecessor the log lacks.
func (c *Core) handleFeedMismatch(message *Message, isCurrent bool) {
	f := &c.subscriber
	isTrimmed := c.compareUnmatchedAppend(message)
	switch {
	case !isCurrent || message.Index <= c.log.commitIndex:
	case !isTrimmed:
		f.restartStream()
	case f.hasTrimmedSource:
		f.hasTrimmedSource = false
		c.follower.requireImport(message)
	default:
		// A source that has just restarted or imported has a shorter log than the others.
		f.hasTrimmedSource = true
		f.selector.markFailed(&c.timing)
	}
}
