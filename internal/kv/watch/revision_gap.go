package watch

import "steadykv.example/steadykv/internal/kv/mvcc"

// A watch whose client has seen a skipped revision has seen lost history, so it ends as compacted. Every
// other watch crosses the gap like revisions without a matching event. Only the start revision tells them
// apart. It is checked when the watch is created, and again for each new gap, before the dispatcher passes
// that gap: a member that has not applied the gap yet takes such a watch for one that starts in the future.

// findLostStart returns the gap in which the client of w has seen a revision, if any.
func (w *watcher) findLostStart(gaps mvcc.RevisionGaps) (gap mvcc.RevisionGap, isFound bool) {
	gap, isFound = gaps.Find(w.startRevision)
	// A client that has seen gap.Last and no more resumes at the first skipped revision.
	return gap, isFound && (w.hasSeenStart || w.startRevision > gap.Last+1)
}

// endIfStartIsLost requires the locks of endWatcher.
func (s *Stream) endIfStartIsLost(w *watcher, gaps mvcc.RevisionGaps) {
	if gap, isFound := w.findLostStart(gaps); isFound && w.state != stateEnded {
		s.endCompacted(w, gap.Next)
	}
}

// checkNewGaps ends the watchers that start in a gap that no earlier call has seen. The caller holds mutex.
func (h *Hub) checkNewGaps() {
	gaps := h.config.Source.RevisionGaps()
	if gaps.GetLatestEnd() == h.checkedGapEnd {
		return
	}
	h.checkedGapEnd = gaps.GetLatestEnd()
	for _, s := range h.streams {
		if s != nil {
			s.endLostWatchers(gaps)
		}
	}
}

// endLostWatchers requires Hub.mutex.
func (s *Stream) endLostWatchers(gaps mvcc.RevisionGaps) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFinished {
		return
	}
	for _, w := range s.listWatchers(func(w *watcher) bool { return gaps.IsSkipped(w.startRevision) }) {
		s.endIfStartIsLost(w, gaps)
	}
	s.respondToProgress()
}
