package watch

import (
	"errors"
	"slices"
	"sync/atomic"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A revision is large if its events, or their matches, exceed largeRevisionFactor times
// the limits of a step. A step reads only its keys, and queues an unloaded response for
// each matched watcher. The stream's sender reads those events in chunks.

const (
	largeRevisionFactor = 4
	// maxRetentionAge bounds the calls of releaseIdle for which a slow client retains history.
	maxRetentionAge = 2
)

// retainedRevision keeps a compaction that follows a large revision at once from canceling live watchers.
type retainedRevision struct {
	revision      int64
	responseCount atomic.Int64
	// age is guarded by Hub.mutex.
	age int
}

// readChanges returns the page of query.
func (h *Hub) readChanges(query mvcc.ChangeQuery) (historyPage, error) {
	events, next, err := h.config.Source.ReadChanges(query)
	if errors.Is(err, mvcc.ErrLargeRevision) {
		return historyPage{nextRevision: query.FromRevision, isNextLarge: true}, nil
	}
	return historyPage{events: events, nextRevision: next}, err
}

// matchRevision returns the buckets of watched that contain a key that revision changes.
func (h *Hub) matchRevision(storage *stepStorage, watched *index, revision int64) (tally bucketTally, err error) {
	query := h.buildQuery(storage, func(key []byte) (isSelected, needsPrevious bool) {
		storage.buckets = watched.appendMatches(storage.buckets[:0], key)
		tally.addEvent(storage.buckets)
		return false, false
	}, revision, revision)
	_, err = h.readChanges(query)
	return tally, err
}

// dispatchLargeRevision dispatches revision, which follows Hub.revision, unless it evicts watchers. The caller holds mutex.
func (h *Hub) dispatchLargeRevision(revision int64) error {
	tally, err := h.matchRevision(&h.storage, &h.live, revision)
	if err != nil || h.isEvictionDue() && h.evictWatchers(&tally, tally.eventCount) {
		return err
	}
	h.matches = append(h.matches[:0], match{})
	for _, id := range tally.ids {
		for row := h.buckets.get(id).head; row != 0; row = h.getWatcher(row).next {
			h.cost.stepCost++
			if w := h.getWatcher(row); w.nextRevision <= revision {
				h.addMatch(w, 0)
			}
		}
	}
	h.cost.stepCost += tally.lookupCount
	h.cost.stepChangeCount += tally.eventCount
	retained := &retainedRevision{revision: revision}
	h.retainedRevisions = append(h.retainedRevisions, retained)
	h.enqueueStep(dispatchStep{revision: revision, large: retained})
	h.advanceRevision(revision)
	return nil
}

// enqueueLargeRevision queues the revision at the cursor for the readers, and advances the cursor.
func (c *scan) enqueueLargeRevision(storage *stepStorage) error {
	revision := c.cursor
	enqueueRevision := func(_ *group, r *reader) bool {
		return r.nextRevision > revision || r.updateWatcher(func(s *Stream, w *watcher) bool {
			if !s.admitPage(w) {
				return false
			}
			s.enqueueUnloaded(w, revision, nil)
			s.publishQueue(wakeGrouped)
			r.nextRevision, w.nextRevision = revision+1, revision+1
			return true
		})
	}
	tally, err := c.hub.matchRevision(storage, &c.index, revision)
	buckets := tally.ids
	if c.hub.needsRemoteRead(err) && len(c.groups) > maxUnmatchedGroups {
		buckets, err = c.hub.matchRemoteRevision(&c.index, revision)
	}
	switch {
	case c.hub.needsRemoteRead(err):
		// Only a peer knows the keys. A response without a matching event is not sent.
		c.filterReaders(enqueueRevision)
	case err != nil:
		return err
	default:
		for _, id := range buckets {
			c.filterGroup(c.groups[c.hub.buckets.get(id).groupIndex], 0, func(r *reader) bool { return enqueueRevision(nil, r) })
		}
	}
	c.cursor = revision + 1
	return nil
}

// enqueueUnloaded queues the events of w at revision without reading them. The caller holds mutex.
func (s *Stream) enqueueUnloaded(w *watcher, revision int64, retained *retainedRevision) {
	if retained != nil {
		retained.responseCount.Add(1)
	}
	w.lastSequence = s.queue.push(queuedResponse{
		watchID: w.id, watcher: w, firstRevision: revision, previousRevision: w.lastRevision, revision: revision, retained: retained,
	})
	w.hasEvents, w.lastRevision = true, revision
}

// undoEmptyResponse records that the first response has no event. If Finish has taken that response
// for an event, it adds the missing idle record, and reports whether the final progress is missing too.
func (s *Stream) undoEmptyResponse() (needsProgress bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	responses := s.queue.getResponses()
	empty, w := &responses[0], responses[0].watcher
	if w.lastRevision == empty.revision {
		w.lastRevision = empty.previousRevision
	} else if index := slices.IndexFunc(responses, func(r queuedResponse) bool { return r.watcher == w && r.previousRevision == empty.revision }); index >= 0 {
		responses[index].previousRevision = empty.previousRevision
	}
	if !s.isFinished || w.state == stateEnded {
		return false
	}
	s.recordIdleInterval(w, empty.previousRevision, empty.revision)
	return s.needsFinalProgress(w)
}

func (h *Hub) releaseRetained(retained *retainedRevision) {
	if retained != nil && retained.responseCount.Add(-1) == 0 {
		h.hasReleasedRevision.Store(true)
		h.requestReplay()
	}
}

// ageRetainedRevisions adds addedAge to each retained revision, and drops those that are too old or sent.
func (h *Hub) ageRetainedRevisions(addedAge int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, retained := range h.retainedRevisions {
		retained.age += addedAge
	}
	h.retainHistory()
}

// retainHistory keeps the store from trimming what has not been dispatched. The caller holds mutex.
func (h *Hub) retainHistory() {
	h.retainedRevisions = slices.DeleteFunc(h.retainedRevisions, func(retained *retainedRevision) bool {
		return retained.age >= maxRetentionAge || retained.responseCount.Load() == 0
	})
	if len(h.retainedRevisions) > 0 {
		h.config.Source.RetainHistory(h.retainedRevisions[0].revision)
	} else {
		h.config.Source.RetainHistory(h.revision.Load() + 1)
	}
}
