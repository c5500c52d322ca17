package raft

import (
	"slices"
	"time"
)

// From cluster version 4, a permanent learner subscribes to one source, which is a follower, another learner, or
// the leader if no other works. The leader sends it only a heartbeat per margin unit. The invariants are:
//
//   - A source sends only committed entries, and only while its committed log ends in its current term. That log
//     is then a prefix of the leader's, and has all of the leader's recovery entries.
//   - So a MessageFeed is an append that the leader of its term could have sent, and the learner compares it with its
//     own log by the same rules. It may accept one from any source, at any time.
//   - A subscriber never delays its source: it holds back no trimming, and has at most one window in transit.
//   - A source bounds its subscriptions (findExcess), and the bytes that it sends to them (feedPacer).

const (
	// feedIntervalsPerTimeout is the minimum number of messages per margin unit, in each direction of a subscription.
	feedIntervalsPerTimeout = 5
	// subscriptionTimeouts is how many margin units a subscription outlasts its latest request.
	subscriptionTimeouts = 5
	// acknowledgementsPerAppend is the number of requests with which a learner acknowledges MaxAppendBytes.
	acknowledgementsPerAppend = 8
	// retentionTimeouts is for how many margin units, at least, members keep committed entries for the learners.
	retentionTimeouts = 3
)

func (c *Config) getFeedInterval() time.Duration { return c.getMarginUnit() / feedIntervalsPerTimeout }

// subscription is a source's knowledge of one learner.
type subscription struct {
	id, incarnation, epoch uint64
	// receivedIndex <= sentIndex. Both can lie outside the source's log.
	receivedIndex, sentIndex uint64
	windowBytes              int
	// targetIndex was the commit index at targetTime. Both advance once receivedIndex has reached it.
	targetIndex uint64
	targetTime  time.Duration
	// isAdmitted is false while a trial gets no answer, because this source would be no faster than the learner's current one.
	isAdmitted bool
	// isIsolatedFromGroup is FlagIsolatedFromGroup of the latest request.
	isIsolatedFromGroup bool
	// creditBytes is what has committed during the subscription, and has not been sent.
	creditBytes           int
	requestTime, sendTime time.Duration
	diskStream            diskStream
}

// feedSource is a member's state as a source.
type feedSource struct {
	*memberState
	outbox *outbox
	stall  *stallTracker

	subscriptions []*subscription
	// resetCount counts the calls of ReportUpstreamReset.
	resetCount uint64
	// firstOffset rotates the order in which subscriptions get entries.
	firstOffset int
	pacer       feedPacer
	plan        sourcePlan
}

// updateSubscription starts, prolongs or ends the subscription of request.
func (f *feedSource) updateSubscription(request *Message) {
	index := slices.IndexFunc(f.subscriptions, func(s *subscription) bool { return s.id == request.From })
	if index < 0 {
		index, f.subscriptions = len(f.subscriptions), append(f.subscriptions, &subscription{})
	}
	s := f.subscriptions[index]
	switch {
	case s.incarnation == request.Incarnation && request.Epoch < s.epoch:
		return
	case request.Flags.has(FlagRejected):
		f.subscriptions = slices.Delete(f.subscriptions, index, index+1)
		return
	case s.incarnation != request.Incarnation || request.Epoch > s.epoch:
		*s = subscription{id: request.From, incarnation: request.Incarnation, epoch: request.Epoch}
	}
	s.receivedIndex, s.sentIndex = max(s.receivedIndex, request.Index), max(s.sentIndex, request.Index)
	if s.receivedIndex >= s.targetIndex {
		s.targetIndex, s.targetTime = f.log.commitIndex, f.clock
	}
	s.windowBytes, s.requestTime = int(request.WindowBytes), f.clock
	s.isIsolatedFromGroup = request.Flags.has(FlagIsolatedFromGroup)
}

func (f *feedSource) removeExpired() {
	timeout := f.getDiskTimeout(subscriptionTimeouts)
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool { return f.clock-s.requestTime > timeout })
}

// getWindowBytes returns the limit of the bytes in transit to s.
func (f *feedSource) getWindowBytes(s *subscription) int {
	return min(f.pacer.getWindowBytes(&f.config, f.getRoundTrip(s)), s.windowBytes)
}

// getRoundTrip returns that of the link to s without a queue, or 0.
func (f *feedSource) getRoundTrip(s *subscription) time.Duration {
	if peer := f.findPeer(s.id); peer != nil {
		return peer.link.minRoundTrip
	}
	return 0
}

// takeEntries returns the next committed entries that the window and the pacer allow, and marks them as sent.
func (f *feedSource) takeEntries(s *subscription) []*Entry {
	log := &f.log
	if s.sentIndex < log.baseIndex || s.sentIndex >= log.commitIndex {
		s.creditBytes = 0
		return nil
	}
	sentOffset := log.getOffset(s.sentIndex)
	freeBytes := f.getWindowBytes(s) - (sentOffset - log.getOffset(max(s.receivedIndex, log.baseIndex)))
	allowedBytes := f.pacer.getAllowance(s, log.getOffset(s.sentIndex+1)-sentOffset)
	if min(freeBytes, allowedBytes) <= 0 {
		return nil
	}
	entries := log.getBatch(s.sentIndex, log.commitIndex, min(freeBytes, allowedBytes, f.config.MaxAppendBytes))
	s.sentIndex += uint64(len(entries))
	f.pacer.charge(s, log.getOffset(s.sentIndex)-sentOffset)
	return entries
}

func (f *feedSource) handleFeedRequest(request *Message) {
	if f.outbox.notifyIfRemoved(request.From) {
		return
	}
	if f.findPeer(request.From) == nil {
		f.sendRejection(&subscription{id: request.From, incarnation: request.Incarnation, epoch: request.Epoch})
		return
	}
	previousCount := len(f.subscriptions)
	f.updateSubscription(request)
	if len(f.subscriptions) <= previousCount {
		return
	}
	if index := f.findExcess(); index >= 0 {
		f.sendRejection(f.subscriptions[index])
		f.subscriptions = slices.Delete(f.subscriptions, index, index+1)
	}
}

func (f *feedSource) sendRejection(s *subscription) {
	f.outbox.send(Message{Type: MessageFeed, To: s.id, ToIncarnation: s.incarnation, Epoch: s.epoch, Flags: FlagRejected})
}

// canFeed reports whether this member's committed log is known to be a prefix of its leader's.
func (c *Core) canFeed() bool {
	if c.leaderID == 0 || c.isImporting || c.stop.isActive || c.log.getTerm(c.log.commitIndex) != c.term {
		return false
	}
	if c.role == RoleLeader {
		return !c.leader.monitor.isIsolated()
	}
	return c.follower.receivedIndex >= c.log.commitIndex && c.follower.conflictIndex == 0
}

// sendFeeds sends at most one message to each subscriber, which bounds the work of an output. Their requests cause the next one.
// It requires a subscription, and Core.canFeed. committedBytes is the result of feedPacer.update.
func (f *feedSource) sendFeeds(committedBytes int) {
	subscriptions := f.subscriptions
	f.firstOffset = (f.firstOffset + 1) % len(subscriptions)
	for offset := range subscriptions {
		s := subscriptions[(f.firstOffset+offset)%len(subscriptions)]
		s.isAdmitted = s.isAdmitted || s.windowBytes > 0 || !f.isUpstreamSlow()
		if !s.isAdmitted {
			continue
		}
		s.creditBytes = min(s.creditBytes+committedBytes, f.config.MaxInflightBytes)
		if f.sendDiskFeed(s) {
			continue
		}
		index := min(max(s.sentIndex, f.log.baseIndex), f.log.commitIndex)
		entries := f.takeEntries(s)
		if len(entries) > 0 || f.clock-s.sendTime >= f.config.getFeedInterval() {
			s.sendTime = f.clock
			f.outbox.send(f.newFeedMessage(s, LogEnd{Index: index, Term: f.log.getTerm(index)}, entries))
		}
	}
}

// isUpstreamSlow reports whether a learner's requests would wait at this source for half of the time after which it leaves.
func (f *feedSource) isUpstreamSlow() bool {
	return f.pacer.isCommitPathStalled || f.queryAge > f.getDiskTimeout(sourceInactivityTimeouts/2)+f.getTimeout(0)
}

func (f *feedSource) newFeedMessage(s *subscription, previous LogEnd, entries []*Entry) Message {
	message := Message{
		Type: MessageFeed, To: s.id, ToIncarnation: s.incarnation, Epoch: s.epoch, Round: f.resetCount, Reason: f.changeReason,
		LeaderID: f.leaderID, LeaderIncarnation: f.stall.lastTerm.leaderIncarnation,
		Index: previous.Index, LogTerm: previous.Term, Entries: entries, CommitIndex: f.log.commitIndex, ReplicatedIndex: f.log.replicatedIndex,
	}
	if previous.Index == f.log.baseIndex {
		f.markLogStart(&message)
	}
	return message
}

// ReportUpstreamReset tells the subscribers that requests which this member has passed toward the leader may be lost.
func (c *Core) ReportUpstreamReset() {
	c.source.resetCount++
	for _, s := range c.source.subscriptions {
		s.sendTime = 0
	}
}

// ListSubscribers returns the IDs of the learners that this member feeds.
func (c *Core) ListSubscribers() (ids []uint64) {
	for _, s := range c.source.subscriptions {
		ids = append(ids, s.id)
	}
	return ids
}

// isFed reports whether a leader leaves peer's entries to a source. A learner whose log precedes cluster version 4 needs the leader's.
func (p *peer) isFed() bool { return p.isFedLearner && (p.incarnation == 0 || p.flags.has(FlagFed)) }

// logRetention makes members keep the entries that a learner misses while it changes its source. It depends on no learner's progress.
type logRetention struct {
	// index and nextIndex are former commit indexes. nextIndex is that of sampleTime.
	index, nextIndex uint64
	sampleTime       time.Duration
}

// advance returns an index that was committed at least retentionTimeouts ago, or 0.
func (r *logRetention) advance(t *timing, commitIndex uint64) uint64 {
	if t.clock-r.sampleTime >= t.getDiskTimeout(retentionTimeouts) {
		r.index, r.nextIndex, r.sampleTime = r.nextIndex, commitIndex, t.clock
	}
	return r.index
}
