package watch

import (
	"context"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A revision is read as a whole, which takes seconds for a million events. The dispatcher
// therefore defers the watchers that match much of one to a scan of their own. That
// scan retains history as the dispatcher does, so a compaction does not cancel them.

const (
	// deferralFactor times Config.MaxStepChanges is the number of events that a range
	// may add to a full step.
	deferralFactor = 2
	// maxDeferredPages bounds the pages after which deferred watchers lag like any other.
	maxDeferredPages = 256
)

// liveSelector selects the changes of a dispatch step.
type liveSelector struct {
	hub           *Hub
	selectedCount int
	// excessCounts has the matches after the first MaxStepChanges changes, which are
	// all in the last revision of the step.
	excessCounts    map[bucketID]int
	deferredBuckets []bucketID
}

func (l *liveSelector) selectKey(key []byte) (isSelected, needsPrevious bool) {
	h := l.hub
	if l.selectedCount < h.config.MaxStepChanges {
		if isSelected, needsPrevious = h.live.selectKey(key); isSelected {
			l.selectedCount++
		}
		return isSelected, needsPrevious
	}
	if l.excessCounts == nil {
		l.excessCounts = map[bucketID]int{}
	}
	maxCount := deferralFactor * h.config.MaxStepChanges
	h.storage.buckets = h.live.appendMatches(h.storage.buckets[:0], key)
	for _, id := range h.storage.buckets {
		count := l.excessCounts[id]
		if l.excessCounts[id]++; count < maxCount {
			isSelected, needsPrevious = true, needsPrevious || h.buckets.get(id).previousCount > 0
		} else if count == maxCount {
			l.deferredBuckets = append(l.deferredBuckets, id)
		}
	}
	return isSelected, needsPrevious
}

// dispatchLargeRevision completes a step whose last revision lacks events of deferredBuckets.
func (h *Hub) dispatchLargeRevision(page historyPage, deferredBuckets []bucketID) {
	revision := page.nextRevision - 1
	start := slices.IndexFunc(page.events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision == revision })
	if next := h.dispatchPage(historyPage{events: page.events[:start], nextRevision: revision}); next < revision {
		h.advanceRevision(next - 1)
		return
	}
	c := h.newScan(revision)
	c.retainsHistory = true
	for _, id := range deferredBuckets {
		h.visitLiveWatchers(id, func(s *Stream, w *watcher) {
			if !s.isFinished && w.nextRevision <= revision {
				s.beginLag(w, revision)
				c.addReader(h.buckets.getRange(id), s.makeReader(w))
			}
		})
	}
	h.retainedRevisions = append(h.retainedRevisions, revision)
	h.advanceRevision(h.dispatchPage(historyPage{events: page.events[start:], nextRevision: page.nextRevision}) - 1)
	// A scan that began earlier would read the revision under mutex, as its last page.
	h.scans.addSeparate(stepDeferred, c)
	h.requestReplay()
}

// replayDeferred makes the readers of c live, or else returns them to their streams.
func (c *scan) replayDeferred(ctx context.Context, storage *stepStorage) (err error) {
	h, revision := c.hub, c.cursor
	for i := 0; i < maxDeferredPages && c.readerCount > 0 && err == nil; i++ {
		err = c.readPage(ctx, storage, math.MaxInt64, int64(h.config.MaxStepChanges))
	}
	c.filterReaders(func(_ *group, r *reader) bool { return r.returnToStream() })
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retainedRevisions = slices.DeleteFunc(h.retainedRevisions, func(retained int64) bool { return retained == revision })
	h.retainHistory()
	return err
}

// retainHistory keeps the store from trimming what has not been dispatched. The caller holds mutex.
func (h *Hub) retainHistory() {
	if len(h.retainedRevisions) > 0 {
		h.config.Source.RetainHistory(h.retainedRevisions[0])
	} else {
		h.config.Source.RetainHistory(h.revision.Load() + 1)
	}
}
