package watch

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// noWatchID is the watch ID of a rejection, and of progress for a whole stream.
const noWatchID = -1

// The cancel_reason texts of etcd.
const (
	reasonEmptyRange  = "mvcc: watcher range is empty"
	reasonDuplicateID = "mvcc: duplicate watch ID provided on the WatchStream"
)

const reasonTooManyWatches = "etcdserver: too many requests: watches fill their share of this member's memory"

// Stream is the set of watches of one gRPC stream, and its queue of responses.
// Its methods are safe for concurrent use unless they say otherwise, and none waits for the client.
type Stream struct {
	hub      *Hub
	consumer Consumer

	// hubIndex is the index in Hub.streams.
	hubIndex uint32

	// Guarded by Hub.mutex.
	firstMatch, lastMatch int32

	wake wakeState
	// watcherBytes is the stream's part of Hub.watcherBytes and Hub.reserveBytes.
	watcherBytes atomic.Int64
	// reader belongs to the consumer. It is set while the first response is partial.
	reader *EventReader

	mutex sync.Mutex
	// watchers keeps a compacted watcher until the client cancels it, as etcd does.
	watchers watcherSet
	nextID   int64
	// user is the argument of SetUser.
	user string
	// activeCount counts the watchers that have not ended, lagging ones included.
	activeCount, laggingCount int
	queue                     responseQueue
	progress                  progressState
	// dispatchedRevision is the end of the last step that matched this stream. It
	// is ahead of Hub.revision until that step has handled every stream.
	dispatchedRevision int64
	// waiting has the lagging watchers that are in no scan, and some that have ended.
	waiting fifo[watcherReference]
	// probeLists has the new watchers that wait for each stage, and some that have left it.
	probeLists [probeStageCount]fifo[watcherReference]
	// held has the watchers that were created with isHolding since the last TakeHeld.
	held      HeldWatchers
	isHolding bool
	// isReplayScheduled is true while the stream is in the replayQueue.
	isReplayScheduled                      bool
	isProgressWaiter, isFinished, isClosed bool
	// isSenderIdle is the argument of the last SetSenderIdle.
	isSenderIdle bool
	// queuedPriority is wakeNone unless the stream is in the wakeQueue.
	queuedPriority wakePriority
}

// NewStream returns an empty stream, which the caller must close. A caller that polls
// Next may pass a nil consumer.
func (h *Hub) NewStream(consumer Consumer) *Stream {
	s := &Stream{hub: h, consumer: consumer}
	s.queue.headSequence = 1
	s.lockWithHub()
	defer s.unlockWithHub()
	if h.freeStreamIndexes.getLength() == 0 {
		h.freeStreamIndexes.push(uint32(len(h.streams)))
		h.streams = append(h.streams, nil)
	}
	s.hubIndex = h.freeStreamIndexes.pop()
	h.streams[s.hubIndex] = s
	h.streamCount.Add(1)
	return s
}

// lockWithHub locks the hub and the stream, for changes to the live index.
func (s *Stream) lockWithHub() {
	s.hub.requestMutex.Lock()
	s.hub.mutex.Lock()
	s.mutex.Lock()
}

func (s *Stream) unlockWithHub() {
	s.mutex.Unlock()
	s.hub.mutex.Unlock()
	s.hub.requestMutex.Unlock()
}

// GetRange returns the keys that request watches. An empty key means the smallest key.
func GetRange(request *pb.WatchCreateRequest) keyrange.Range {
	if len(request.Key) == 0 {
		return keyrange.Range{Key: []byte{0}, End: request.RangeEnd}
	}
	return keyrange.Range{Key: request.Key, End: request.RangeEnd}
}

// Create adds a watch and queues its "created" response, or its rejection. A
// watch without a start revision gets exactly the changes after the revision in
// that response.
func (s *Stream) Create(request *pb.WatchCreateRequest) {
	if !s.TryCreate(request) {
		s.Reject(reasonTooManyWatches)
	}
}

// TryCreate is Create, but returns false and queues nothing if the watch does not fit in memory.
func (s *Stream) TryCreate(request *pb.WatchCreateRequest) (isHandled bool) {
	keys := GetRange(request)
	if request.StartRevision < 0 {
		s.Reject(rpctypes.ErrCompacted.Error())
		return true
	}
	if keys.IsEmpty() {
		s.Reject(reasonEmptyRange)
		return true
	}
	h := s.hub
	usesReserve, hasMemory := s.selectBudget(request)
	if !hasMemory {
		return false
	}
	firstRevision, isCompacted, _, recorded := s.findFirstRevision(request)
	latest := s.checkLatestRevision(request)
	// A watch that resumes does not enter the live index yet.
	if firstRevision > 0 && firstRevision <= h.revision.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
	} else {
		s.lockWithHub()
		defer s.unlockWithHub()
	}
	if s.isFinished {
		return true
	}
	id, revision := request.WatchId, h.config.Source.Revision()
	if id == 0 {
		for s.watchers.find(h, s.nextID) != nil {
			s.nextID++
		}
		id = s.nextID
		s.nextID++
	} else if s.watchers.find(h, id) != nil {
		s.enqueueControl(queuedResponse{kind: kindRejected, watchID: noWatchID, revision: revision, reason: reasonDuplicateID})
		return true
	}
	w := s.allocateWatcher(id, request)
	s.watchers.add(h, w)
	s.activeCount++
	w.usesReserve = usesReserve
	s.addWatcherBytes(getWatcherBytes(keys), usesReserve)
	h.watcherCount.Add(1)
	isIdleCreation := s.beginIdleInterval(w, request, revision, recorded, latest)
	w.acceptsProgressBeforeStart = s.progress.resumesAfterProgress || latest.permitsResumptionBefore(w.startRevision)
	s.enqueueControl(queuedResponse{kind: kindCreated, watchID: w.id, revision: revision, isIdleCreation: isIdleCreation})
	s.progress.observeCreation(w, revision)

	w.nextRevision = cmp.Or(firstRevision, revision+1)
	compactRevision := h.config.Source.CompactRevision()
	w.startsAtCompaction = w.startRevision == compactRevision && !resume.IsMarked(request)
	s.startWatcher(w, keys)
	if isCompacted {
		s.endCompacted(w, compactRevision)
	}
	s.endIfStartIsLost(w, h.config.Source.RevisionGaps())
	return true
}

// startWatcher makes the new watcher w live, or lets it lag. It requires the locks of TryCreate.
func (s *Stream) startWatcher(w *watcher, keys keyrange.Range) {
	h := s.hub
	if w.nextRevision > h.revision.Load() && !s.isHolding {
		h.insertLive(w, keys)
		return
	}
	w.bucket = h.buckets.create(keys)
	s.markLagging(w)
	if s.isHolding {
		s.held = append(s.held, h.makeReference(w))
	} else {
		s.addToStage(stageInsertion, w)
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
	if w := s.watchers.find(s.hub, id); w != nil && !s.isFinished {
		s.cancelWatcher(w, "")
	}
}

// listWatchers returns the watchers that satisfy include, ordered by ID so that
// the hash seed has no effect. The caller holds mutex.
func (s *Stream) listWatchers(include func(*watcher) bool) []*watcher {
	var watchers []*watcher
	for w := range s.watchers.iterate(s.hub) {
		if include(w) {
			watchers = append(watchers, w)
		}
	}
	slices.SortFunc(watchers, func(a, b *watcher) int { return cmp.Compare(a.id, b.id) })
	return watchers
}

// cancelWatcher requires the locks of endWatcher.
func (s *Stream) cancelWatcher(w *watcher, reason string) {
	s.removeWatcher(w, reason)
	s.respondToProgress()
}

// removeWatcher cancels w. It requires the locks of endWatcher.
func (s *Stream) removeWatcher(w *watcher, reason string) {
	s.endWatcher(w)
	s.watchers.remove(s.hub, w)
	s.enqueueControl(queuedResponse{kind: kindCanceled, watchID: w.id, watcher: w, ownsWatcher: true, revision: s.hub.config.Source.Revision(), reason: reason})
}

// endCompacted ends w. It requires the locks of endWatcher.
func (s *Stream) endCompacted(w *watcher, compactRevision int64) {
	s.endWatcher(w)
	s.enqueueControl(queuedResponse{kind: kindCompacted, watchID: w.id, watcher: w, revision: compactRevision})
}

// endWatcher stops the events of w. The caller holds mutex, and Hub.mutex if w is in the live index.
func (s *Stream) endWatcher(w *watcher) {
	if w.state == stateEnded {
		return
	}
	if w.state != stateLive {
		s.addLaggingCount(-1)
	}
	if w.isIndexed() {
		s.hub.removeLive(w)
	}
	w.state = stateEnded
	s.activeCount--
	s.hub.watcherCount.Add(-1)
	s.progress.observeEnd(w)
}

// Close releases the stream's watches and queue. It may be called again.
func (s *Stream) Close() {
	h := s.hub
	s.recordIdleWatches(0)
	s.lockWithHub()
	defer s.unlockWithHub()
	if s.isClosed {
		return
	}
	h.streamCount.Add(-1)
	h.watcherCount.Add(int64(-s.activeCount))
	s.addLaggingCount(-s.laggingCount)
	s.leaveWakeQueue()
	watchers := s.watchers
	s.watchers, s.waiting, s.consumer = watcherSet{}, fifo[watcherReference]{}, nil
	s.activeCount, s.isFinished, s.isClosed = 0, true, true

	workCount := 0
	yieldIfDue := func(addedCount int) {
		workCount += addedCount
		if workCount >= maxLockedWatchers {
			workCount = 0
			s.unlockWithHub()
			runtime.Gosched()
			s.lockWithHub()
		}
	}
	for s.queue.storage != nil {
		response := s.popResponse()
		eventCount := len(response.getEvents())
		response.releaseEvents(h)
		yieldIfDue(1 + eventCount)
	}
	s.publishQueue(wakeNone)
	for w := range watchers.iterate(h) {
		if w.isIndexed() {
			h.removeLive(w)
		}
		s.releaseWatcher(w)
		yieldIfDue(1)
	}
	h.streams[s.hubIndex] = nil
	h.freeStreamIndexes.push(s.hubIndex)
}
