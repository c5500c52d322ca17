// Package watch matches the changes of a store against watches and queues the
// responses of each watch stream.
//
// A watcher is live or lagging. The dispatcher tails the store once for all live
// watchers. A watcher lags if it starts in the past, if its stream's queue is
// full, if it is too expensive, or if the store jumps over history. A new watcher with a past revision is unverified until a probe shows that it has missed no change.
// Replay takes the other lagging watchers of all streams in batches. It reads the history of each narrow range through the key index, reads
// the rest in scans that the watchers share, and makes them live again.
//
// Queues hold events only while memory allows. The sender of a slow client, or of a large
// revision, reads them from the store in chunks.
//
// Dispatch and Replay are bounded, deterministic steps. Only RunReplay and the pacing
// of idle consumers use goroutines and time. The lock order is Hub.requestMutex,
// Hub.mutex, Stream.mutex, and then any other.
package watch

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// Defaults of Config.
const (
	DefaultMaxStreamBytes   = 16 << 20
	DefaultMaxTotalBytes    = 1 << 30
	DefaultMaxWatcherBytes  = 1 << 30
	DefaultMaxResponseBytes = 256 << 10
	DefaultMaxFragmentBytes = 2 << 20
	DefaultMaxStepChanges   = 2048
	DefaultMaxStepBytes     = 1 << 20
	DefaultReplayWorkers    = 4
	DefaultMaxExcessCost    = 2 << 20 // about 30 ms
)

const (
	// maxStepMatches ends a step early, at the next revision, when events visit
	// many watchers each.
	maxStepMatches = 1 << 16
	// streamShareDivisor limits one stream to this fraction of Config.MaxTotalBytes.
	streamShareDivisor = 16
	// maxLockedWatchers bounds the watchers that are added to or removed from the
	// live index in one critical section.
	maxLockedWatchers = 2048
	// maxDefaultProbeWorkers keep Hub.mutex busy.
	maxDefaultProbeWorkers = 4
)

// Source is the part of *mvcc.Store that a Hub uses.
type Source interface {
	Revision() int64
	CompactRevision() int64
	RevisionGaps() mvcc.RevisionGaps
	ReadChanges(mvcc.ChangeQuery) (events []*mvccpb.Event, nextRevision int64, err error)
	FindLastChanges(ranges []keyrange.Range) [mvcc.PrefetchGroupKeys]int64
	RetainHistory(fromRevision int64)
}

// Config configures a Hub. A zero limit selects its default.
type Config struct {
	Source Source
	// FetchRemote passes request to ServeRemote on a peer, and returns its response
	// within a bounded time. Replay calls it when Source reports
	// mvcc.ErrHistoryUnavailable or a *mvcc.ValueError, and tries again after an
	// error. A stream's sender calls it for unloaded events. It may be nil.
	FetchRemote func(ctx context.Context, request []byte) ([]byte, error)
	// ProcessID is random. It tells peers that the idle records are those of a new process.
	ProcessID uint64
	// ListRecordOwners returns the users whose idle records serve every watch. It may be nil.
	ListRecordOwners func() []string

	// MaxStreamBytes and MaxTotalBytes bound the responses queued for one stream
	// and for all streams. The total counts a shared event once. A stream can exceed
	// its share by one step.
	MaxStreamBytes, MaxTotalBytes int
	// MaxWatcherBytes bounds the watches themselves. Further ones are rejected.
	MaxWatcherBytes int
	// MaxResponseBytes is the size at which a response takes no further revision.
	MaxResponseBytes int
	// MaxFragmentBytes is the size at which the response of a watch that allows
	// fragments is split. etcd uses --max-request-bytes plus 512 KiB.
	MaxFragmentBytes int
	// MaxStepChanges and MaxStepBytes bound the history read by one step.
	MaxStepChanges, MaxStepBytes int
	// MaxExcessCost is the cost, in visits of a watcher, by which expensive watchers may delay the others.
	MaxExcessCost int
	// ReplayWorkers is the number of goroutines of RunReplay.
	ReplayWorkers int
	// ProbeWorkers is the number of its goroutines that insert new watches with a past revision. Half as many probe the store for them.
	ProbeWorkers int
}

// Stats describes a Hub.
type Stats struct {
	Streams, Watchers, LaggingWatchers int64
	QueuedBytes                        int64
	// Events counts the events queued for a watcher, and Demotions the times that
	// a live watcher began to lag.
	Events, Demotions int64
	// Unloads counts the times that a stream lost its queued events for lack of memory.
	Unloads int64
	// Evictions counts the demotions of watchers that delayed the dispatcher.
	Evictions int64
	// Revision is the last one that was matched against the live watchers.
	Revision int64
}

// match pairs a watcher with an event of the current step.
type match struct {
	watcher    watcherID
	eventIndex int32
	// next is the index of the stream's next match, 0 after its last one.
	next int32
	// isFanOut is true if the event has more than maxUnpacedWatchers matches.
	isFanOut bool
}

// Hub holds every watch of a member. Its methods are safe for concurrent use.
type Hub struct {
	config Config
	// revision is the last revision whose events are in the queues of all live
	// watchers. No later event is queued outside a dispatch step. It is written
	// under mutex.
	revision atomic.Int64

	watchers table[watcherID, watcherRow]
	buckets  bucketTable

	// requestMutex admits one request of a stream to mutex at a time, so that the
	// dispatcher does not queue behind thousands.
	requestMutex sync.Mutex
	mutex        sync.Mutex
	live         index
	// streams is nil at freeStreamIndexes.
	streams           []*Stream
	freeStreamIndexes fifo[uint32]
	// retainedRevisions is in ascending order.
	retainedRevisions []*retainedRevision
	// checkedGapEnd is the end of the latest gap that checkNewGaps has seen.
	checkedGapEnd int64
	cost          dispatchCost
	// Scratch space of a dispatch step.
	storage        stepStorage
	matches        []match
	matchedStreams []*Stream

	progressWaiters progressWaiters
	wakes           wakeQueue

	evicted             evictedWatchers
	replays             replayQueue
	scans               scanSet
	nextStepKind        atomic.Uint32
	replayNeeded        chan struct{}
	hasReleasedRevision atomic.Bool

	probes       probeState
	revisionSize revisionSizeMeter

	idleRecords *resume.Records
	// RecordIdleWatches has work if isRecordingDue is set, or recordedCompaction is not the compact revision.
	recordedCompaction atomic.Int64
	isRecordingDue     atomic.Bool

	unloader unloader
	chunks   chunkCache

	streamCount, watcherCount, laggingCount atomic.Int64
	queuedBytes, eventCount, demotionCount  atomic.Int64
	watcherBytes, reserveBytes, unloadCount atomic.Int64
	isReserveOpen                           atomic.Bool
}

// NewHub returns a Hub that dispatches the changes after Source's current revision.
func NewHub(config Config) *Hub {
	config.MaxTotalBytes = cmp.Or(config.MaxTotalBytes, DefaultMaxTotalBytes)
	config.MaxStreamBytes = min(cmp.Or(config.MaxStreamBytes, DefaultMaxStreamBytes), config.MaxTotalBytes/streamShareDivisor)
	config.MaxWatcherBytes = cmp.Or(config.MaxWatcherBytes, DefaultMaxWatcherBytes)
	config.MaxResponseBytes = cmp.Or(config.MaxResponseBytes, DefaultMaxResponseBytes)
	config.MaxFragmentBytes = cmp.Or(config.MaxFragmentBytes, DefaultMaxFragmentBytes)
	config.MaxStepChanges = cmp.Or(config.MaxStepChanges, DefaultMaxStepChanges)
	config.MaxStepBytes = cmp.Or(config.MaxStepBytes, DefaultMaxStepBytes)
	config.ReplayWorkers = cmp.Or(config.ReplayWorkers, DefaultReplayWorkers)
	config.ProbeWorkers = cmp.Or(config.ProbeWorkers, min(max(processors.GetSizingCount()/2, 1), maxDefaultProbeWorkers))
	config.MaxExcessCost = cmp.Or(config.MaxExcessCost, DefaultMaxExcessCost)
	h := &Hub{config: config, replayNeeded: make(chan struct{}, 1)}
	for stage := range probeStageCount {
		h.probes.queues[stage].signal, h.probes.queues[stage].backlogSignal = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	h.probes.recentKeys.Store(new(recentKeys))
	h.idleRecords = resume.NewRecords(config.ProcessID, config.MaxWatcherBytes/recordShareDivisor/resume.RecordBytes)
	h.live.buckets, h.chunks.reads = &h.buckets, newStepSemaphore(func() {})
	h.advanceRevision(config.Source.Revision())
	return h
}

// Stats returns the current counters without locking.
func (h *Hub) Stats() Stats {
	return Stats{
		Streams: h.streamCount.Load(), Watchers: h.watcherCount.Load(), LaggingWatchers: h.laggingCount.Load(),
		QueuedBytes: h.queuedBytes.Load(),
		Events:      h.eventCount.Load(), Demotions: h.demotionCount.Load(), Unloads: h.unloadCount.Load(),
		Evictions: h.evicted.totalCount.Load(), Revision: h.revision.Load(),
	}
}

// Dispatch queues one bounded batch of new changes for the live watchers, and
// reports whether it advanced. Call it until it returns false after each apply
// and after the end of an import, even if there is no watch: the store trims no
// history that has not been dispatched.
func (h *Hub) Dispatch() bool { return h.DispatchStep().HasAdvanced }

// DispatchResult describes one step of the dispatcher.
type DispatchResult struct {
	HasAdvanced bool
	Load        DispatchLoad
	// RevisionCount is the number of revisions that the step has passed.
	RevisionCount int64
}

// DispatchStep is Dispatch with the details that back pressure needs.
func (h *Hub) DispatchStep() DispatchResult {
	h.limitQueues()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	from, to := h.revision.Load()+1, h.config.Source.Revision()
	if to < from || !h.dispatchRevisions(from, to) {
		return DispatchResult{}
	}
	revision := h.revision.Load()
	revisionCount := h.config.Source.RevisionGaps().CountRevisions(from-1, revision)
	h.revisionSize.addRevisions(revisionCount, int64(h.config.MaxStepChanges))
	return DispatchResult{HasAdvanced: true, Load: h.cost.finishStep(revision == to), RevisionCount: revisionCount}
}

// dispatchRevisions passes the first revisions of [from, to], or demotes watchers that prevent it. The caller holds mutex.
func (h *Hub) dispatchRevisions(from, to int64) (hasAdvanced bool) {
	h.checkNewGaps()
	if h.live.isEmpty() {
		h.advanceRevision(to)
		return true
	}
	h.storage.selector.reset(&h.live)
	h.probes.changeLog.stepRevision = to
	query := h.buildQuery(&h.storage, h.selectAndLogKey, from, to)
	query.IsTail, query.Prefetch = true, h.prefetchWatchers
	page, err := h.readChanges(query)
	if err == nil {
		h.storage.selector.truncatePage(&page)
		if h.isEvictionDue() && h.evictWatchers(h.tallyPage(&page), h.countChanges(&page)) {
			return true
		}
		h.dispatchPage(&page)
		if page.isNextLarge {
			from = page.nextRevision
			err = h.dispatchLargeRevision(from)
		}
	}
	switch {
	case err == nil:
	case errors.Is(err, mvcc.ErrHistoryUnavailable), errors.Is(err, rpctypes.ErrGRPCCompacted):
		// The store has jumped. Replay finds the history elsewhere, or cancels.
		for _, s := range h.streams {
			if s != nil {
				s.demoteAll(from, to)
			}
		}
		h.advanceRevision(to)
	default:
		unreadable, isValueError := errors.AsType[*mvcc.ValueError](err)
		return isValueError && h.demoteWatchersOf(unreadable.Key, from)
	}
	return true
}

// buildQuery includes compacted history: a compaction ends no watcher while the store has the changes that it needs.
func (h *Hub) buildQuery(storage *stepStorage, selectKey func([]byte) (isSelected, needsPrevious bool), from, to int64) mvcc.ChangeQuery {
	return mvcc.ChangeQuery{
		FromRevision: from, ToRevision: to, Select: selectKey, Buffer: &storage.changes, IncludesCompacted: true,
		MaxChanges: h.config.MaxStepChanges, MaxBytes: h.config.MaxStepBytes,
		MaxRevisionEvents: largeRevisionFactor * h.config.MaxStepChanges, MaxRevisionBytes: largeRevisionFactor * h.config.MaxStepBytes,
	}
}

// dispatchStep describes the matches in Hub.matches.
type dispatchStep struct {
	// revision is the last one of the step. Matches of later events are ignored.
	revision int64
	// large is nil if the matches refer to the events of the hub's batch.
	large *retainedRevision
}

// dispatchPage queues the events of page, which it may shorten.
func (h *Hub) dispatchPage(page *historyPage) {
	h.matches = append(h.matches[:0], match{}) // index 0 ends a list
	h.storage.batch.reset(h, page.events)
	page.matchEvents(func(eventIndex int32) int { return h.matchEvent(page.events[eventIndex], eventIndex) })
	h.cost.stepChangeCount += h.countChanges(page)
	h.enqueueStep(dispatchStep{revision: page.nextRevision - 1})
	h.storage.batch.reset(h, nil)
	h.advanceRevision(page.nextRevision - 1)
}

// enqueueStep queues the matches by stream, so that each is locked and woken once and sees whole revisions.
func (h *Hub) enqueueStep(step dispatchStep) {
	priority := wakeImmediate
	if len(h.matchedStreams) > maxWokenSenders {
		priority = wakeGrouped
	}
	for _, s := range h.matchedStreams {
		s.enqueueMatches(step, priority)
	}
	clear(h.matchedStreams)
	h.matchedStreams = h.matchedStreams[:0]
	if cap(h.matches) > 4*maxStepMatches {
		h.matches = nil
	}
}

// matchEvent adds a match for each live watcher that accepts event, and returns the number of watchers that it has visited.
func (h *Hub) matchEvent(event *mvccpb.Event, eventIndex int32) (visitCount int) {
	firstIndex := len(h.matches)
	for _, id := range h.storage.selector.getBuckets(eventIndex) {
		for row := h.buckets.get(id).head; row != 0; visitCount++ {
			w := h.getWatcher(row)
			row = w.next
			if w.accepts(event) {
				h.addMatch(w, eventIndex)
			}
		}
	}
	h.cost.stepCost += visitCount
	added := h.matches[firstIndex:]
	for i := range added {
		added[i].isFanOut = len(added) > maxUnpacedWatchers
	}
	return visitCount
}

func (h *Hub) addMatch(w *watcher, eventIndex int32) {
	s, matchIndex := h.streams[w.streamIndex], int32(len(h.matches))
	h.cost.stepCost += matchCost
	h.matches = append(h.matches, match{watcher: w.row, eventIndex: eventIndex})
	if s.firstMatch == 0 {
		s.firstMatch = matchIndex
		h.matchedStreams = append(h.matchedStreams, s)
	} else {
		h.matches[s.lastMatch].next = matchIndex
	}
	s.lastMatch = matchIndex
}

// enqueueMatches queues the stream's matches of step.
// If the queue is full, the matched watchers begin to lag instead. unpacedPriority
// applies unless all matches are fan-outs. The caller holds Hub.mutex.
func (s *Stream) enqueueMatches(step dispatchStep, unpacedPriority wakePriority) {
	matches, batch, first := s.hub.matches, &s.hub.storage.batch, s.firstMatch
	s.firstMatch = 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	s.dispatchedRevision = step.revision
	isFull, priority := !s.hasRoom(1), wakePaced
	for i := first; i != 0; i = matches[i].next {
		w, eventIndex, revision := s.hub.getWatcher(matches[i].watcher), int(matches[i].eventIndex), step.revision
		if step.large == nil {
			revision = batch.events[eventIndex].Kv.ModRevision
		}
		if !matches[i].isFanOut {
			priority = unpacedPriority
		}
		switch {
		case revision > step.revision, !w.isIndexed():
		case isFull, w.state == stateUnverified:
			s.demote(w, revision)
		case step.large != nil:
			s.enqueueUnloaded(w, revision, step.large)
		default:
			s.enqueueEvent(w, batch.getEncoded(s.hub, eventIndex, &w.eventFilter))
		}
	}
	if !s.hasReplayRoom() {
		priority = unpacedPriority // Pacing must not fill the queue.
	}
	s.publishQueue(priority)
}

// advanceRevision publishes the end of a step. The caller holds mutex.
func (h *Hub) advanceRevision(revision int64) {
	h.revision.Store(revision)
	h.retainHistory()
	h.respondToProgressWaiters()
	if h.evicted.isActive() {
		h.requestReplay()
	}
}
