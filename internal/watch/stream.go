package watch

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/keyrange"
)

// noWatchID is the watch ID of a rejection, and of progress for a whole stream.
const noWatchID = -1

// The cancel_reason texts of etcd.
const (
	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

type watcherState uint8

const (
	stateLive    watcherState = iota // in Hub.live
	stateLagging                     // in the stream's replay
	stateEnded                       // canceled or compacted
)

// watcher is one watch. Stream.mutex guards it, and a live watcher's state,
// nextRevision and index fields change only under Hub.mutex as well.
type watcher struct {
	// Index fields. While the watcher lags, the replay step owns previous and next.
	bucket         *bucket
	previous, next *watcher

	stream        *Stream
	id            int64
	startRevision int64 // as requested
	// nextRevision is a lower bound: earlier events are queued already or are not
	// part of the watch. Queuing an event does not advance it.
	nextRevision int64
	// lastSequence is the queue sequence number of the last response with events.
	lastSequence uint64
	// lastRevision is the revision of the last queued event, or 0.
	lastRevision int64

	state                                        watcherState
	needsPrevious, allowsFragments, notifiesIdle bool
	skipsPuts, skipsDeletes, hasEvents           bool
	// startsAtCompaction means that startRevision was the compact revision at creation.
	startsAtCompaction bool
}

// includesPrevious reports whether event is sent with its PrevKv. As in etcd, a new
// watch does not get the compacted value that a PUT replaced, which Kubernetes'
// storage tests require. A DELETE has no other value, and always includes it.
func (w *watcher) includesPrevious(event *mvccpb.Event) bool {
	return w.needsPrevious && (!w.startsAtCompaction || event.Type == mvccpb.Event_DELETE || event.Kv.ModRevision != w.startRevision)
}

func (w *watcher) accepts(event *mvccpb.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return !w.skipsDeletes && event.Kv.ModRevision >= w.nextRevision
	}
	return !w.skipsPuts && event.Kv.ModRevision >= w.nextRevision
}

// Stream is the set of watches of one gRPC stream, and its queue of responses.
// Its methods are safe for concurrent use, and none waits for the client.
type Stream struct {
	hub      *Hub
	consumer Consumer

	// Guarded by Hub.mutex.
	hubIndex              int
	firstMatch, lastMatch int32
	isProgressWaiter      bool

	mutex sync.Mutex
	// watchers keeps a compacted watcher until the client cancels it, as etcd does.
	watchers map[int64]*watcher
	nextID   int64
	// activeCount counts the watchers that have not ended, lagging ones included.
	activeCount, laggingCount int
	queue                     responseQueue
	progress                  progressState
	// dispatchedRevision is the end of the last step that matched this stream. It
	// is ahead of Hub.revision until that step has handled every stream.
	dispatchedRevision int64
	replay             *replay // nil unless a watcher lags
	isFinished         bool
	// isSenderIdle is the argument of the last SetSenderIdle.
	isSenderIdle, isInWakeQueue bool

	wake wakeState
}

// NewStream returns an empty stream, which the caller must close. A caller that polls
// Next may pass a nil consumer.
func (h *Hub) NewStream(consumer Consumer) *Stream {
	s := &Stream{hub: h, consumer: consumer, watchers: make(map[int64]*watcher)}
	s.queue.headSequence = 1
	h.mutex.Lock()
	defer h.mutex.Unlock()
	s.hubIndex = len(h.streams)
	h.streams = append(h.streams, s)
	h.streamCount.Add(1)
	return s
}

// lockWithHub locks the hub and the stream, for changes to the live index.
func (s *Stream) lockWithHub() {
	s.hub.mutex.Lock()
	s.mutex.Lock()
}

func (s *Stream) unlockWithHub() {
	s.mutex.Unlock()
	s.hub.mutex.Unlock()
}

// GetRange returns the keys that request watches. An empty key means the smallest key.
func GetRange(request *pb.WatchCreateRequest) keyrange.Range {
	if len(request.Key) == 0 {
		return keyrange.Range{Key: []byte{0}, End: request.RangeEnd}
	}
	return keyrange.Range{Key: request.Key, End: request.RangeEnd}
}

func newWatcher(s *Stream, request *pb.WatchCreateRequest) *watcher {
	return &watcher{
		stream: s, id: request.WatchId, startRevision: request.StartRevision, nextRevision: request.StartRevision,
		needsPrevious: request.PrevKv, allowsFragments: request.Fragment, notifiesIdle: request.ProgressNotify,
		skipsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		skipsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
	}
}

// Create adds a watch and queues its "created" response, or its rejection. A
// watch without a start revision gets exactly the changes after the revision in
// that response.
func (s *Stream) Create(request *pb.WatchCreateRequest) {
	keys := GetRange(request)
	if request.StartRevision < 0 {
		s.Reject(rpctypes.ErrCompacted.Error())
		return
	}
	if keys.IsEmpty() {
		s.Reject(reasonEmptyRange)
		return
	}
	bounds := string(keys.Key) + string(keys.End) // one object for the garbage collector
	w, key, end := newWatcher(s, request), bounds[:len(keys.Key)], bounds[len(keys.Key):]
	s.lockWithHub()
	defer s.unlockWithHub()
	if s.isFinished {
		return
	}
	h := s.hub
	revision := h.config.Source.Revision()
	if w.id == 0 {
		for s.watchers[s.nextID] != nil {
			s.nextID++
		}
		w.id = s.nextID
		s.nextID++
	} else if s.watchers[w.id] != nil {
		s.enqueueControl(queuedResponse{kind: kindRejected, watchID: noWatchID, revision: revision, reason: reasonDuplicateID})
		return
	}
	s.watchers[w.id] = w
	s.activeCount++
	h.watcherCount.Add(1)
	s.enqueueControl(queuedResponse{kind: kindCreated, watchID: w.id, revision: revision})
	s.progress.observeCreation(w, revision)

	if w.startRevision == 0 {
		w.nextRevision = revision + 1
	}
	compactRevision := h.config.Source.CompactRevision()
	w.startsAtCompaction = w.startRevision == compactRevision
	if w.startRevision > 0 && w.startRevision < compactRevision {
		s.endCompacted(w, compactRevision)
	} else if w.nextRevision > h.revision.Load() {
		h.live.insert(w, key, end)
	} else {
		w.bucket = &bucket{key: key, end: end}
		s.addLagging(w)
	}
}

// Reject queues the response to a create request that fails with reason.
func (s *Stream) Reject(reason string) {
	revision := s.hub.config.Source.Revision()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.enqueueControl(queuedResponse{kind: kindRejected, watchID: noWatchID, revision: revision, reason: reason})
}

// Cancel ends the watch id and queues the confirmation. It ignores an unknown id.
func (s *Stream) Cancel(id int64) {
	s.lockWithHub()
	defer s.unlockWithHub()
	if w := s.watchers[id]; w != nil && !s.isFinished {
		s.cancelWatcher(w, "")
	}
}

// listWatchers returns the watchers that satisfy include, ordered by ID so that
// the order of map iteration has no effect. The caller holds mutex.
func (s *Stream) listWatchers(include func(*watcher) bool) []*watcher {
	var watchers []*watcher
	for _, w := range s.watchers {
		if include(w) {
			watchers = append(watchers, w)
		}
	}
	slices.SortFunc(watchers, func(a, b *watcher) int { return cmp.Compare(a.id, b.id) })
	return watchers
}

// cancelWatcher requires both locks.
func (s *Stream) cancelWatcher(w *watcher, reason string) {
	if w.state == stateLive {
		s.hub.live.remove(w)
	}
	s.removeWatcher(w, reason)
	s.answerProgress()
}

// removeWatcher cancels w, which is not in the live index. The caller holds mutex.
func (s *Stream) removeWatcher(w *watcher, reason string) {
	s.endWatcher(w)
	delete(s.watchers, w.id)
	s.enqueueControl(queuedResponse{kind: kindCanceled, watchID: w.id, watcher: w, revision: s.hub.config.Source.Revision(), reason: reason})
}

// endCompacted ends w, which is not in the live index. The caller holds mutex.
func (s *Stream) endCompacted(w *watcher, compactRevision int64) {
	s.endWatcher(w)
	s.enqueueControl(queuedResponse{kind: kindCompacted, watchID: w.id, watcher: w, revision: compactRevision})
}

// endWatcher updates the counters for the end of w. The caller holds mutex.
func (s *Stream) endWatcher(w *watcher) {
	if w.state == stateEnded {
		return
	}
	if w.state == stateLagging {
		s.addLaggingCount(-1)
		s.replay.hasEndedWatchers = true
	}
	w.state = stateEnded
	s.activeCount--
	s.hub.watcherCount.Add(-1)
	s.progress.observeEnd(w)
}

// Close releases the stream's watches and queue. It may be called again.
func (s *Stream) Close() {
	h := s.hub
	s.lockWithHub()
	watchers := s.watchers
	if watchers == nil {
		s.unlockWithHub()
		return
	}
	last := len(h.streams) - 1
	h.streams[s.hubIndex], h.streams[last].hubIndex = h.streams[last], s.hubIndex
	h.streams[last], h.streams = nil, h.streams[:last]
	h.streamCount.Add(-1)
	h.watcherCount.Add(int64(-s.activeCount))
	h.queuedBytes.Add(int64(-s.queue.publishedBytes))
	s.addLaggingCount(-s.laggingCount)
	s.watchers, s.activeCount, s.queue, s.isFinished = nil, 0, responseQueue{}, true
	s.mutex.Unlock()

	// No watcher of a finished stream changes its state, so Hub.mutex suffices.
	removedCount := 0
	for _, w := range watchers {
		if w.state != stateLive {
			continue
		}
		h.live.remove(w)
		if removedCount++; removedCount%maxLockedWatchers == 0 {
			h.yieldLock()
		}
	}
	h.mutex.Unlock()
}

// yieldLock lets a waiting dispatch step run in the middle of a long operation.
func (h *Hub) yieldLock() {
	h.mutex.Unlock()
	defer h.mutex.Lock()
	runtime.Gosched()
}
