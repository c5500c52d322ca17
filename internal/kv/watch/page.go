package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// maxLockedEncodings bounds the events that replay encodes under a stream's lock, for which the dispatcher may wait.
const maxLockedEncodings = 64

// historyPage is the response to one read of history.
type historyPage struct {
	events       []*mvccpb.Event
	nextRevision int64
	// isNextLarge means that the page ends because nextRevision is a large revision.
	isNextLarge bool
	// compactRevision is nonzero if the read began below it and returned nothing.
	compactRevision int64
	lost            lostValues
}

// stepStorage is the memory that the reads of a step reuse.
type stepStorage struct {
	changes  mvcc.ChangeBuffer
	batch    eventBatch
	selector keySelector
	buckets  []bucketID
	ranges   [mvcc.PrefetchGroupKeys]keyrange.Range
}

var stepStorages = sync.Pool{New: func() any { return new(stepStorage) }}

// readLocal returns a page that is valid until the next use of storage.
func (c *scan) readLocal(storage *stepStorage, ranges []keyrange.Range, to int64) (historyPage, error) {
	h, from := c.hub, c.cursor
	storage.selector.reset(&c.index)
	query := h.buildQuery(storage, storage.selector.selectKey, from, to)
	var lost lostValues
	query.Ranges, query.OnLostValue = ranges, lost.add
	page, err := h.readChanges(query)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		if compactRevision := h.config.Source.CompactRevision(); from < compactRevision {
			return historyPage{compactRevision: compactRevision}, nil
		}
	}
	storage.selector.truncatePage(&page)
	page.lost = lost
	return page, err
}

// readPage queues one page that ends before endRevision. If the page is the last, and the
// dispatcher is then less than maxLockedLag revisions ahead, it tries to make the readers live.
func (c *scan) readPage(ctx context.Context, storage *stepStorage, endRevision, maxLockedLag int64) error {
	h := c.hub
	// Replay never passes the dispatcher, so Hub.revision is valid as progress.
	if liveRevision := h.revision.Load(); c.readerCount > 0 && c.cursor <= liveRevision {
		to := min(liveRevision, endRevision-1)
		page, err := c.readLocal(storage, c.listRanges(), to)
		if mvcc.IsLocalFailure(err) && h.config.FetchRemote != nil {
			localErr := err
			if page, err = c.readRemote(ctx, to); err != nil {
				err = fmt.Errorf("%w; %w", localErr, err)
			}
		}
		if err == nil {
			c.enqueuePage(storage, &page)
			if page.isNextLarge {
				err = c.enqueueLargeRevision(storage)
			}
		}
		if err != nil {
			return fmt.Errorf("replay revisions %d to %d: %w", c.cursor, to, err)
		}
		if c.cursor <= liveRevision {
			return nil
		}
	}
	if h.evicted.isActive() {
		c.parkEvictedReaders()
	}
	if c.readerCount == 0 {
		return nil
	}

	// Under constant writes the dispatcher is always a little ahead, so the last
	// few revisions are read while it waits. They are recent, and thus in memory.
	// That is one page at most, whatever maxLockedLag is: a page covers more than
	// MaxStepChanges revisions only if the store can skip the changes of other keys.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	to := h.revision.Load()
	if c.cursor <= to && to-c.cursor < maxLockedLag {
		if page, err := c.readLocal(storage, c.listRanges(), to); err == nil {
			c.enqueuePage(storage, &page)
		}
	}
	if c.cursor > to {
		c.promoteReaders()
	}
	return nil
}

// promoteReaders makes up to maxLockedWatchers readers live. The caller holds Hub.mutex.
func (c *scan) promoteReaders() {
	remainingCount := c.readerCount - maxLockedWatchers
	c.trimReaders(func(r *reader) bool {
		return c.readerCount == remainingCount || r.updateWatcher((*Stream).promoteWatcher)
	})
}

// promoteWatcher makes the lagging watcher w live, and returns false for reader.updateWatcher. It requires both locks.
func (s *Stream) promoteWatcher(w *watcher) bool {
	s.hub.insertLive(w, s.hub.buckets.getRange(w.bucket))
	w.isEvicted = false
	s.addLaggingCount(-1)
	return false
}

// enqueuePage queues page for the readers and advances the cursor.
func (c *scan) enqueuePage(storage *stepStorage, page *historyPage) {
	if page.compactRevision != 0 {
		c.filterReaders(func(_ *group, r *reader) bool {
			return r.nextRevision >= page.compactRevision || r.updateWatcher(func(s *Stream, w *watcher) bool {
				s.endCompacted(w, page.compactRevision)
				return false
			})
		})
		return
	}
	var matchedGroups []*group
	page.matchEvents(func(eventIndex int32) (matchCount int) {
		storage.buckets = c.index.appendMatches(storage.buckets[:0], page.events[eventIndex].Kv.Key)
		for _, id := range storage.buckets {
			g := c.groups[c.hub.buckets.get(id).groupIndex]
			g.eventIndexes = append(g.eventIndexes, eventIndex)
			if len(g.eventIndexes) == 1 {
				matchedGroups = append(matchedGroups, g)
			}
			matchCount += len(g.readers)
		}
		return matchCount
	})
	storage.batch.reset(c.hub, page.events)
	for _, g := range matchedGroups {
		c.filterGroup(g, 0, func(r *reader) bool { return r.enqueueEvents(&storage.batch, page, g.eventIndexes) })
		g.eventIndexes = g.eventIndexes[:0]
	}
	storage.batch.reset(c.hub, nil)
	c.cursor = page.nextRevision
}

// matchEvents calls match for each event, and ends the page after the revision at which the
// sum of the results exceeds maxStepMatches. If one revision alone has far more, the page
// ends before it, although match has seen some of its events.
func (p *historyPage) matchEvents(match func(eventIndex int32) (matchCount int)) {
	matchCount, revisionStart := 0, 0
	for i, event := range p.events {
		if event.Kv.ModRevision != p.events[revisionStart].Kv.ModRevision {
			revisionStart = i
		}
		isLarge := i > revisionStart && matchCount > largeRevisionFactor*maxStepMatches
		if isLarge || i == revisionStart && matchCount > maxStepMatches {
			p.events, p.nextRevision, p.isNextLarge = p.events[:revisionStart], event.Kv.ModRevision, isLarge
			return
		}
		matchCount += match(int32(i))
	}
}

// admitPage reports whether the queue has room for a page. If not, w must leave its
// scan, so that the other readers do not wait for its client. The caller holds mutex.
func (s *Stream) admitPage(w *watcher) bool {
	hasRoom := s.hasRoom(replayStopDivisor)
	if !hasRoom {
		s.addWaiting(w)
	}
	return hasRoom
}

// enqueueEvents queues the reader's events of page, and reports whether r stays in its scan.
func (r *reader) enqueueEvents(batch *eventBatch, page *historyPage, eventIndexes []int32) bool {
	eventCount, _ := slices.BinarySearch(eventIndexes, int32(len(page.events)))
	eventIndexes = eventIndexes[:eventCount]
	if r.nextRevision >= page.nextRevision || len(eventIndexes) == 0 {
		r.nextRevision = max(r.nextRevision, page.nextRevision)
		return true
	}
	if len(eventIndexes) > maxLockedEncodings {
		r.encodeEvents(batch, eventIndexes)
	}
	return r.updateWatcher(func(s *Stream, w *watcher) bool {
		if !s.admitPage(w) {
			return false
		}
		eventIndexes, lostValue := page.trimAtLostValue(w, eventIndexes)
		for _, i := range eventIndexes {
			if w.accepts(page.events[i]) {
				s.enqueueEvent(w, batch.getEncoded(s.hub, int(i), &w.eventFilter))
			}
		}
		s.publishQueue(wakeGrouped)
		if lostValue != nil {
			s.removeWatcher(w, lostValue.Error())
			return false
		}
		r.nextRevision, w.nextRevision = page.nextRevision, page.nextRevision
		return true
	})
}

// encodeEvents encodes the reader's events without a lock.
func (r *reader) encodeEvents(batch *eventBatch, eventIndexes []int32) {
	var filter eventFilter
	isLagging := r.updateWatcher(func(_ *Stream, w *watcher) bool {
		filter = w.eventFilter
		return true
	})
	for _, i := range eventIndexes {
		if isLagging && filter.accepts(batch.events[i]) {
			batch.getEncoded(r.stream.hub, int(i), &filter)
		}
	}
}
