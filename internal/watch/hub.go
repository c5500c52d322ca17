// Package watch matches the changes of a store against watches and queues the
// responses of each watch stream.
//
// A watcher is live or lagging. The dispatcher tails the store once for all live
// watchers. A watcher lags if it starts in the past, if its stream's queue is
// full, or if the store jumps over history. Replay takes lagging watchers of all streams
// in batches. It reads the history of each narrow range through the key index, reads
// the rest in scans that the watchers share, and makes them live again.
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

	"steadykv/internal/mvcc"
)

// Defaults of Config.
const (
	DefaultMaxStreamBytes   = 16 << 20
	DefaultMaxTotalBytes    = 1 << 30
	DefaultMaxResponseBytes = 256 << 10
	DefaultMaxFragmentBytes = 2 << 20
	DefaultMaxStepChanges   = 2048
	DefaultMaxStepBytes     = 1 << 20
	DefaultReplayWorkers    = 4
)

const (
	// maxStepMatches ends a step early, at the next revision, when events match
	// many watchers each.
	maxStepMatches = 1 << 16
	// maxLockedWatchers bounds the watchers that are added to or removed from the
	// live index in one critical section.
	maxLockedWatchers = 2048
)

// Source is the part of *mvcc.Store that a Hub uses.
type Source interface {
	Revision() int64
	CompactRevision() int64
	ReadChanges(mvcc.ChangeQuery) (events []*mvccpb.Event, nextRevision int64, err error)
	RetainHistory(fromRevision int64)
}

// Config configures a Hub. A zero limit selects its default.
type Config struct {
	Source Source
	// FetchRemote passes request to ServeRemote on a peer that has complete
	// history, and returns its answer. Replay calls it when Source reports
	// mvcc.ErrHistoryUnavailable or a *mvcc.ValueError, and tries again after an
	// error. It may be nil.
	FetchRemote func(ctx context.Context, request []byte) ([]byte, error)

	// MaxStreamBytes and MaxTotalBytes bound the responses queued for one stream
	// and for all streams. The total counts a shared event once. A stream can exceed
	// its share by one step.
	MaxStreamBytes, MaxTotalBytes int
	// MaxResponseBytes is the size at which a response takes no further revision.
	MaxResponseBytes int
	// MaxFragmentBytes is the size at which the response of a watch that allows
	// fragments is split. etcd uses --max-request-bytes plus 512 KiB.
	MaxFragmentBytes int
	// MaxStepChanges and MaxStepBytes bound the history read by one step.
	MaxStepChanges, MaxStepBytes int
	// ReplayWorkers is the number of goroutines of RunReplay.
	ReplayWorkers int
}

// Stats describes a Hub.
type Stats struct {
	Streams, Watchers, LaggingWatchers int64
	QueuedBytes                        int64
	// Events counts the events queued for a watcher, and Demotions the times that
	// a live watcher began to lag.
	Events, Demotions int64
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
	// retainedRevisions has the first revision of each deferred scan, in order.
	retainedRevisions []int64
	// Scratch space of a dispatch step.
	storage        stepStorage
	matches        []match
	matchedStreams []*Stream

	progressWaiters progressWaiters
	wakes           wakeQueue

	replays      replayQueue
	scans        scanSet
	nextStepKind atomic.Uint32
	replayNeeded chan struct{}

	streamCount, watcherCount, laggingCount atomic.Int64
	queuedBytes, eventCount, demotionCount  atomic.Int64
}

// NewHub returns a Hub that dispatches the changes after Source's current revision.
func NewHub(config Config) *Hub {
	config.MaxStreamBytes = cmp.Or(config.MaxStreamBytes, DefaultMaxStreamBytes)
	config.MaxTotalBytes = cmp.Or(config.MaxTotalBytes, DefaultMaxTotalBytes)
	config.MaxResponseBytes = cmp.Or(config.MaxResponseBytes, DefaultMaxResponseBytes)
	config.MaxFragmentBytes = cmp.Or(config.MaxFragmentBytes, DefaultMaxFragmentBytes)
	config.MaxStepChanges = cmp.Or(config.MaxStepChanges, DefaultMaxStepChanges)
	config.MaxStepBytes = cmp.Or(config.MaxStepBytes, DefaultMaxStepBytes)
	config.ReplayWorkers = cmp.Or(config.ReplayWorkers, DefaultReplayWorkers)
	h := &Hub{config: config, replayNeeded: make(chan struct{}, 1)}
	h.live.buckets = &h.buckets
	h.advanceRevision(config.Source.Revision())
	return h
}

// Stats returns the current counters without locking.
func (h *Hub) Stats() Stats {
	return Stats{
		Streams: h.streamCount.Load(), Watchers: h.watcherCount.Load(), LaggingWatchers: h.laggingCount.Load(),
		QueuedBytes: h.queuedBytes.Load(),
		Events:      h.eventCount.Load(), Demotions: h.demotionCount.Load(),
	}
}

// Dispatch queues one bounded batch of new changes for the live watchers, and
// reports whether it advanced. Call it until it returns false after each apply
// and after the end of an import, even if there is no watch: the store trims no
// history that has not been dispatched.
func (h *Hub) Dispatch() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	from, to := h.revision.Load()+1, h.config.Source.Revision()
	if to < from {
		return false
	}
	if h.live.isEmpty() {
		h.advanceRevision(to)
		return true
	}
	selector := liveSelector{hub: h}
	query := h.buildQuery(&h.storage, selector.selectKey, from, to)
	// A compaction that follows a write at once must not cancel a live watcher.
	query.IncludesCompacted = true
	events, next, err := h.config.Source.ReadChanges(query)
	switch {
	case err == nil && len(selector.deferredBuckets) > 0:
		h.dispatchLargeRevision(historyPage{events: events, nextRevision: next}, selector.deferredBuckets)
	case err == nil:
		h.advanceRevision(h.dispatchPage(historyPage{events: events, nextRevision: next}) - 1)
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

func (h *Hub) buildQuery(storage *stepStorage, selectKey func([]byte) (isSelected, needsPrevious bool), from, to int64) mvcc.ChangeQuery {
	return mvcc.ChangeQuery{
		FromRevision: from, ToRevision: to, Select: selectKey, Buffer: &storage.changes,
		MaxChanges: h.config.MaxStepChanges, MaxBytes: h.config.MaxStepBytes,
	}
}

// dispatchPage queues the events of page, and returns the first revision that it did
// not handle. It groups the matches by stream first, so that each stream is locked and
// woken once and sees whole revisions.
func (h *Hub) dispatchPage(page historyPage) int64 {
	h.matches = append(h.matches[:0], match{}) // index 0 ends a list
	page.matchEvents(func(eventIndex int32) int { return h.matchEvent(page.events[eventIndex], eventIndex) })
	priority := wakeImmediate
	if len(h.matchedStreams) > maxWokenSenders {
		priority = wakeGrouped
	}
	h.storage.batch.reset(h, page.events)
	for _, s := range h.matchedStreams {
		s.enqueueMatches(&h.storage.batch, page.nextRevision-1, priority)
	}
	h.storage.batch.reset(h, nil)
	clear(h.matchedStreams)
	h.matchedStreams = h.matchedStreams[:0]
	if cap(h.matches) > 4*maxStepMatches {
		h.matches = nil
	}
	return page.nextRevision
}

// matchEvent adds a match for each live watcher of event, and returns their number.
func (h *Hub) matchEvent(event *mvccpb.Event, eventIndex int32) int {
	firstIndex := len(h.matches)
	h.storage.buckets = h.live.appendMatches(h.storage.buckets[:0], event.Kv.Key)
	for _, id := range h.storage.buckets {
		for row := h.buckets.get(id).head; row != 0; {
			w := h.getWatcher(row)
			if row = w.next; w.accepts(event) {
				h.addMatch(w, eventIndex)
			}
		}
	}
	added := h.matches[firstIndex:]
	for i := range added {
		added[i].isFanOut = len(added) > maxUnpacedWatchers
	}
	return len(added)
}

func (h *Hub) addMatch(w *watcher, eventIndex int32) {
	s, matchIndex := h.streams[w.streamIndex], int32(len(h.matches))
	h.matches = append(h.matches, match{watcher: w.row, eventIndex: eventIndex})
	if s.firstMatch == 0 {
		s.firstMatch = matchIndex
		h.matchedStreams = append(h.matchedStreams, s)
	} else {
		h.matches[s.lastMatch].next = matchIndex
	}
	s.lastMatch = matchIndex
}

// enqueueMatches queues the stream's matches of the step that ends at revision.
// If the queue is full, the matched watchers begin to lag instead. unpacedPriority
// applies unless all matches are fan-outs. The caller holds Hub.mutex.
func (s *Stream) enqueueMatches(batch *eventBatch, revision int64, unpacedPriority wakePriority) {
	matches, first := s.hub.matches, s.firstMatch
	s.firstMatch = 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	s.dispatchedRevision = revision
	isFull, priority := s.queue.bytes > s.getQueueLimit(), wakePaced
	for i := first; i != 0; i = matches[i].next {
		w, eventIndex := s.hub.getWatcher(matches[i].watcher), int(matches[i].eventIndex)
		if !matches[i].isFanOut {
			priority = unpacedPriority
		}
		if !isFull {
			s.enqueueEvent(w, batch.getEncoded(s.hub, eventIndex, &w.eventFilter))
		} else if w.state == stateLive {
			s.demote(w, batch.events[eventIndex].Kv.ModRevision)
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
	h.answerProgressWaiters()
}
