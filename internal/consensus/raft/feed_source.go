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

const (
	// maxSubscribers bounds a source's subscriptions. It leaves room for those of failed sources.
	maxSubscribers = 4 * plannedSubscribers
	// feedIntervalsPerTimeout is the minimum number of messages per margin unit, in each direction of a subscription.
	feedIntervalsPerTimeout = 5
	// subscriptionTimeouts is how many margin units a subscription outlasts its latest request.
	subscriptionTimeouts = 5
	// All learners that await their promotion share joinBytesPerSecond of a source, beyond twice what it commits for each.
	joinBytesPerSecond = 32 << 20
	// maxJoinBurst bounds the unused part of that rate. It exceeds the period of ticks.
	maxJoinBurst = 15 * time.Millisecond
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
	isPromoted               bool
	requestTime, sendTime    time.Duration
	diskStream               diskStream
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
	joinBudget  joinBudget
}

// joinBudget paces the replay of the log to learners that await their promotion, so that it delays no commit.
type joinBudget struct {
	// byteCount is negative after an entry that exceeded it.
	byteCount int
	// commitOffset is that of the commit index at refillTime.
	commitOffset int
	refillTime   time.Duration
}

func (b *joinBudget) refill(log *raftLog, clock time.Duration, joinerCount int) {
	getRateBytes := func(duration time.Duration) int {
		return int(min(duration, maxJoinBurst) * joinBytesPerSecond / time.Second)
	}
	commitOffset := log.getOffset(log.commitIndex)
	committedBytes := 2 * joinerCount * max(commitOffset-b.commitOffset, 0)
	b.byteCount = min(b.byteCount+getRateBytes(clock-b.refillTime), getRateBytes(maxJoinBurst)) + committedBytes
	b.commitOffset, b.refillTime = commitOffset, clock
}

func (f *feedSource) countJoiners() (count int) {
	for _, s := range f.subscriptions {
		if !s.isPromoted {
			count++
		}
	}
	return count
}

// handleRequest returns false if the request needs a further subscription, and there is no room for it.
func (f *feedSource) handleRequest(request *Message, clock time.Duration) bool {
	index := slices.IndexFunc(f.subscriptions, func(s *subscription) bool { return s.id == request.From })
	isEnding := request.Flags.has(FlagRejected)
	if index < 0 {
		if isEnding || len(f.subscriptions) >= maxSubscribers {
			return isEnding
		}
		index, f.subscriptions = len(f.subscriptions), append(f.subscriptions, &subscription{})
	}
	s := f.subscriptions[index]
	switch {
	case s.incarnation == request.Incarnation && request.Epoch < s.epoch:
		return true
	case isEnding:
		f.subscriptions = slices.Delete(f.subscriptions, index, index+1)
		return true
	case s.incarnation != request.Incarnation || request.Epoch > s.epoch:
		*s = subscription{id: request.From, incarnation: request.Incarnation, epoch: request.Epoch}
	}
	s.receivedIndex, s.sentIndex = max(s.receivedIndex, request.Index), max(s.sentIndex, request.Index)
	s.windowBytes, s.isPromoted, s.requestTime = int(request.WindowBytes), request.Flags.has(FlagPromoted), clock
	return true
}

func (f *feedSource) removeExpired() {
	timeout := f.getDiskTimeout(subscriptionTimeouts)
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *subscription) bool { return f.clock-s.requestTime > timeout })
}

// takeEntries returns the next committed entries that fit the window, and marks them as sent.
func (s *subscription) takeEntries(log *raftLog, config *Config, maxBytes int) []*Entry {
	if s.sentIndex < log.baseIndex || s.sentIndex >= log.commitIndex {
		return nil
	}
	inflightBytes := log.getOffset(s.sentIndex) - log.getOffset(max(s.receivedIndex, log.baseIndex))
	freeBytes := min(config.MaxInflightBytes, s.windowBytes) - inflightBytes
	if freeBytes <= 0 {
		return nil
	}
	entries := log.getBatch(s.sentIndex, log.commitIndex, min(freeBytes, maxBytes))
	s.sentIndex += uint64(len(entries))
	return entries
}

func (f *feedSource) handleFeedRequest(request *Message) {
	if f.outbox.notifyIfRemoved(request.From) {
		return
	}
	if f.findPeer(request.From) == nil || !f.handleRequest(request, f.clock) {
		f.outbox.send(Message{Type: MessageFeed, To: request.From, ToIncarnation: request.Incarnation, Epoch: request.Epoch, Flags: FlagRejected})
	}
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
// It requires a subscription, and Core.canFeed.
func (f *feedSource) sendFeeds() {
	subscriptions := f.subscriptions
	f.firstOffset = (f.firstOffset + 1) % len(subscriptions)
	budget := &f.joinBudget
	budget.refill(&f.log, f.clock, f.countJoiners())
	for offset := range subscriptions {
		s := subscriptions[(f.firstOffset+offset)%len(subscriptions)]
		if f.sendDiskFeed(s) {
			continue
		}
		index := min(max(s.sentIndex, f.log.baseIndex), f.log.commitIndex)
		var entries []*Entry
		if s.isPromoted {
			entries = s.takeEntries(&f.log, &f.config, f.config.MaxAppendBytes)
		} else if budget.byteCount > 0 {
			entries = s.takeEntries(&f.log, &f.config, min(budget.byteCount, f.config.MaxAppendBytes))
			budget.byteCount -= f.log.getOffset(index+uint64(len(entries))) - f.log.getOffset(index)
		}
		if len(entries) > 0 || f.clock-s.sendTime >= f.config.getFeedInterval() {
			s.sendTime = f.clock
			f.outbox.send(f.newFeedMessage(s, LogEnd{Index: index, Term: f.log.getTerm(index)}, entries))
		}
	}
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
