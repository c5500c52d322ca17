package watch

import "sync"

// progressState is the part of a Stream that answers progress requests.
//
// A client resumes after a progress revision. It must therefore be at or above
// every queued event and "created" revision, and below every event not yet queued.
type progressState struct {
	// requestCount requests are answered once no watcher lags and Hub.revision
	// has reached minRevision.
	requestCount int
	minRevision  int64
	// maxStart is the largest getMinProgressRevision of the active watchers, or only an
	// upper bound of it if isMaxStartStale.
	maxStart        int64
	isMaxStartStale bool
	// allowsEarlyProgress is set by AllowEarlyProgress.
	allowsEarlyProgress bool
	// isSplit is set once a stream with isClientV3 has sent a cancellation.
	isClientV3, isSplit bool
	// resumesAfterProgress is set by MarkResumptionAfterProgress.
	resumesAfterProgress bool
	// hasQueuedSplitResponse makes further requests wait, because each response takes one response for each watch.
	hasQueuedSplitResponse bool
	// recipientIDs are the watches that have yet to get the first queued response, if that is split progress.
	recipientIDs []int64
}

// maxProgressRequests bounds the unanswered progress requests of a stream. The
// answers are identical, so further requests are dropped.
const maxProgressRequests = 16

func (p *progressState) observeCreation(w *watcher, revision int64) {
	p.minRevision = revision
	p.maxStart = max(p.maxStart, w.getMinProgressRevision())
}

// restoreRequest follows the removal of a queued response for the whole stream, which may be partly sent.
func (p *progressState) restoreRequest() {
	p.requestCount, p.hasQueuedSplitResponse, p.recipientIDs = min(p.requestCount+1, maxProgressRequests), false, nil
}

func (p *progressState) observeEnd(w *watcher) {
	p.isMaxStartStale = p.isMaxStartStale || w.getMinProgressRevision() == p.maxStart
}

// getMinProgressRevision returns the lowest progress after which the client resumes w without an event before its start.
func (w *watcher) getMinProgressRevision() int64 {
	if w.acceptsProgressBeforeStart {
		return w.startRevision - 1
	}
	return w.startRevision
}

// MarkResumptionAfterProgress states that the client resumes a watch after a progress revision. clientv3 up to 3.5.7 resumes at it.
func (s *Stream) MarkResumptionAfterProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.resumesAfterProgress = true
}

// startsAfter reports whether an active watcher starts too late for progress at revision. The caller
// holds mutex.
func (s *Stream) startsAfter(revision int64) bool {
	p := &s.progress
	if p.maxStart > revision && p.isMaxStartStale {
		p.maxStart, p.isMaxStartStale = 0, false
		for w := range s.watchers.iterate(s.hub) {
			if w.state != stateEnded {
				p.maxStart = max(p.maxStart, w.getMinProgressRevision())
			}
		}
	}
	return p.maxStart > revision
}

// AllowEarlyProgress makes the stream answer progress requests even while a watch starts above the
// current revision. The caller must be a watchrelay.Relay that withholds those answers from its client.
func (s *Stream) AllowEarlyProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.allowsEarlyProgress = true
}

// RequestProgress queues a progress response for the whole stream as soon as all
// its watches have caught up with the store's current revision. Like etcd, it drops
// the request if the stream has no watch or one that starts above that revision.
// The exception is a watch of clientv3 from the next revision, at which it resumes a stream that has moved.
func (s *Stream) RequestProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress.requestCount = min(s.progress.requestCount+1, maxProgressRequests)
	s.progress.minRevision = s.hub.config.Source.Revision()
	if !s.progress.allowsEarlyProgress && s.startsAfter(s.progress.minRevision) {
		s.progress.requestCount = 0
	}
	s.respondToProgress()
}

// respondToProgress answers the waiting requests if it can. The caller holds mutex.
func (s *Stream) respondToProgress() {
	p := &s.progress
	if p.requestCount == 0 || s.laggingCount > 0 || s.isFinished || p.hasQueuedSplitResponse {
		return // the end of the replay, or of that answer, calls it again
	}
	s.isProgressWaiter = s.isProgressWaiter || s.hub.addProgressWaiter(s, p.minRevision)
	if s.isProgressWaiter {
		return
	}
	revision := s.getLiveRevision()
	if s.activeCount > 0 && (p.allowsEarlyProgress || !s.startsAfter(revision)) {
		if p.isSplit {
			s.enqueueStreamProgress(revision)
			p.requestCount, p.hasQueuedSplitResponse = p.requestCount-1, true
			return
		}
		for range p.requestCount {
			s.enqueueStreamProgress(revision)
		}
	}
	p.requestCount = 0
}

// progressWaiters are the streams with a progress request that waits for the dispatcher.
type progressWaiters struct {
	mutex   sync.Mutex
	streams []*Stream
}

// addProgressWaiter adds s and returns true if the dispatcher is below minRevision.
func (h *Hub) addProgressWaiter(s *Stream, minRevision int64) bool {
	h.progressWaiters.mutex.Lock()
	defer h.progressWaiters.mutex.Unlock()
	if h.revision.Load() >= minRevision {
		return false
	}
	h.progressWaiters.streams = append(h.progressWaiters.streams, s)
	return true
}

// respondToProgressWaiters follows each change of Hub.revision.
func (h *Hub) respondToProgressWaiters() {
	h.progressWaiters.mutex.Lock()
	streams := h.progressWaiters.streams
	h.progressWaiters.streams = nil
	h.progressWaiters.mutex.Unlock()
	for _, s := range streams {
		s.mutex.Lock()
		s.isProgressWaiter = false
		s.respondToProgress()
		s.mutex.Unlock()
	}
}

func (s *Stream) enqueueStreamProgress(revision int64) {
	s.enqueueControl(queuedResponse{kind: kindProgress, watchID: noWatchID, revision: revision})
}

func (s *Stream) enqueueProgress(w *watcher, revision int64) {
	s.enqueueControl(queuedResponse{kind: kindProgress, watchID: w.id, watcher: w, revision: revision})
}

// getLiveRevision returns the revision up to which the events of the live watchers
// are queued. The caller holds mutex.
func (s *Stream) getLiveRevision() int64 { return max(s.hub.revision.Load(), s.dispatchedRevision) }

// NotifyIdle queues progress for each up-to-date watch that asked for
// progress_notify and has had no event since the previous call.
func (s *Stream) NotifyIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasRoom(1) {
		return
	}
	revision := s.getLiveRevision()
	for _, w := range s.listWatchers(func(w *watcher) bool { return w.notifiesIdle && w.state == stateLive }) {
		if !w.hasEvents && w.startRevision <= revision {
			s.enqueueProgress(w, max(revision, w.nextRevision-1))
		}
		w.hasEvents = false
	}
}

// Finish prepares clientv3 to resume the stream on another member. The stream queues nothing afterwards,
// and Next returns what remains. A program receives each progress response, so most watches get an idle record instead.
func (s *Stream) Finish() {
	s.recordBeforeMove()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishExcept(nil)
}

// finishExcept queues the final progress, except for the watchers in excluded. The caller holds mutex.
//
// A watch gets no progress at the revision of its last event. clientv3 up to 3.5.7
// resumes at a progress revision, not after it, and would get that event again.
func (s *Stream) finishExcept(excluded map[*watcher]bool) {
	for _, w := range s.listWatchers(func(w *watcher) bool { return s.needsFinalProgress(w) && !excluded[w] }) {
		if revision := s.getQueuedRevision(w); revision > w.lastRevision && revision >= w.startRevision {
			s.enqueueProgress(w, revision)
		}
	}
	s.isFinished = true
}

// needsFinalProgress reports whether w has asked for progress, or would otherwise get an event
// from before its creation. A relay decides that for its own client. The caller holds mutex.
func (s *Stream) needsFinalProgress(w *watcher) bool {
	return s.progress.isClientV3 && w.state != stateEnded && (w.notifiesIdle || w.hasEarlierEvent && w.lastRevision == 0)
}
