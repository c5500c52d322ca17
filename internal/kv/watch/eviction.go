package watch

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// The dispatcher serves all clients, so its cost for each change must be bounded, whatever watches they create.
// Each change has a budget. While the dispatcher is behind, the cost above the budgets accumulates, and beyond
// Config.MaxExcessCost the dispatcher evicts the watchers that cause it. Replay serves those on its own processor.
//
// Invariants:
//   - An evicted watcher is an ordinary lagging one, so it misses no event.
//   - It does not become live for evictionTicks calls of releaseIdle. When it has caught up it is parked, which
//     means that it is in no scan and not in Stream.waiting, until the dispatcher has passed its next revision.
//   - A dispatcher that catches up between fan-outs evicts nothing.

const (
	// A visit of a watcher costs 1, about 15 ns. A match, which queues an event, costs matchCost in addition.
	matchCost = 8
	// allowedMatches is the budget of one change. It costs about as much as reading and encoding the change.
	allowedMatches = 8
	// An eviction leaves at most 1/keptVisitDivisor of the visits.
	keptVisitDivisor = 8
	evictionTicks    = 2
)

// DispatchLoad says whether a step has reached the store's revision, and if not, why.
type DispatchLoad uint8

// The values of DispatchLoad.
const (
	LoadCaughtUp DispatchLoad = iota
	// LoadManyChanges is a backlog that only a lower write rate removes.
	LoadManyChanges
	// LoadManyWatchers is a step whose watchers exceeded the budget of its changes.
	LoadManyWatchers
)

// dispatchCost is the account of the dispatcher. Hub.mutex guards it.
type dispatchCost struct {
	// stepCost and stepChangeCount describe the current step.
	stepCost, stepChangeCount int
	excessCost                int
}

// finishStep settles the current step.
func (c *dispatchCost) finishStep(isCaughtUp bool) DispatchLoad {
	stepExcess := c.stepCost - max(c.stepChangeCount, 1)*allowedMatches*(1+matchCost)
	*c = dispatchCost{excessCost: max(c.excessCost+stepExcess, 0)}
	switch {
	case isCaughtUp:
		c.excessCost = 0
		return LoadCaughtUp
	case stepExcess > 0:
		return LoadManyWatchers
	}
	return LoadManyChanges
}

// bucketTally counts the events of a step by bucket.
type bucketTally struct {
	// ids is in the order of the first events.
	ids         []bucketID
	eventCounts map[bucketID]int
	// eventCount counts the events that have a bucket, and lookupCount their buckets.
	eventCount, lookupCount int
}

func (t *bucketTally) addEvent(buckets []bucketID) {
	if t.eventCounts == nil {
		t.eventCounts = map[bucketID]int{}
	}
	for _, id := range buckets {
		t.eventCounts[id]++
		if t.eventCounts[id] == 1 {
			t.ids = append(t.ids, id)
		}
	}
	t.eventCount += min(len(buckets), 1)
	t.lookupCount += len(buckets)
}

// tallyPage counts the events of the dispatcher's page.
func (h *Hub) tallyPage(page *historyPage) *bucketTally {
	tally := new(bucketTally)
	for i := range page.events {
		tally.addEvent(h.storage.selector.getBuckets(int32(i)))
	}
	return tally
}

// countChanges returns a lower bound of the changes of the dispatcher's page, which it has not passed yet.
func (h *Hub) countChanges(page *historyPage) int {
	return max(len(page.events), int(h.config.Source.RevisionGaps().CountRevisions(h.revision.Load(), page.nextRevision-1)))
}

// streamLoad is what one stream adds to a step.
type streamLoad struct {
	stream     *Stream
	watchers   []*watcher
	visitCount int
	// score weights each visit by the watchers of its bucket. So a stream with one wide watch ranks below
	// one with many watches, and below each of many streams that watch the same key.
	score float64
}

// listStreamLoads returns the streams that tally visits, by descending score. The caller holds mutex.
func (h *Hub) listStreamLoads(tally *bucketTally) (loads []*streamLoad, visitCount int) {
	loadsByStream := map[uint32]*streamLoad{}
	var watchers []*watcher
	for _, id := range tally.ids {
		watchers = watchers[:0]
		for row := h.buckets.get(id).head; row != 0; row = h.getWatcher(row).next {
			watchers = append(watchers, h.getWatcher(row))
		}
		eventCount := tally.eventCounts[id]
		visitCount += eventCount * len(watchers)
		for _, w := range watchers {
			load := loadsByStream[w.streamIndex]
			if load == nil {
				load = &streamLoad{stream: h.streams[w.streamIndex]}
				loadsByStream[w.streamIndex], loads = load, append(loads, load)
			}
			load.watchers = append(load.watchers, w)
			load.visitCount += eventCount
			load.score += float64(eventCount * len(watchers))
		}
	}
	slices.SortStableFunc(loads, func(a, b *streamLoad) int { return cmp.Compare(b.score, a.score) })
	return loads, visitCount
}

func (h *Hub) isEvictionDue() bool { return h.cost.excessCost > h.config.MaxExcessCost }

// evictWatchers makes the most expensive watchers of a step lag, if the step exceeds the budget of changeCount
// changes. The step has queued nothing, and must be repeated if hasEvicted. The caller holds mutex.
func (h *Hub) evictWatchers(tally *bucketTally, changeCount int) (hasEvicted bool) {
	loads, visitCount := h.listStreamLoads(tally)
	if visitCount <= changeCount*allowedMatches {
		return false
	}
	h.evicted.remainingTicks.Store(evictionTicks)
	keptCount, revision := max(changeCount*allowedMatches, visitCount/keptVisitDivisor), h.revision.Load()+1
	for i := 0; visitCount > keptCount; i++ {
		s := loads[i].stream
		s.mutex.Lock()
		for _, w := range loads[i].watchers {
			w.isEvicted = true
			s.demoteOrEnd(w, revision)
		}
		s.mutex.Unlock()
		visitCount -= loads[i].visitCount
		h.evicted.totalCount.Add(int64(len(loads[i].watchers)))
	}
	h.cost.excessCost = 0
	return true
}

// evictedWatchers has the evicted watchers that have caught up with the dispatcher.
type evictedWatchers struct {
	totalCount atomic.Int64
	// remainingTicks is positive while evicted watchers must not become live. It changes under Hub.mutex.
	remainingTicks atomic.Int32

	mutex  sync.Mutex
	parked []reader
	// nextRevision is the lowest of parked.
	nextRevision int64
}

func (e *evictedWatchers) isActive() bool { return e.remainingTicks.Load() > 0 }

// parkEvictedReaders removes the evicted readers from c, which has caught up with the dispatcher.
func (c *scan) parkEvictedReaders() {
	e := &c.hub.evicted
	var parked []reader
	nextRevision := int64(math.MaxInt64)
	c.filterReaders(func(_ *group, r *reader) bool {
		return r.updateWatcher(func(_ *Stream, w *watcher) bool {
			if w.isEvicted {
				parked, nextRevision = append(parked, *r), min(nextRevision, r.nextRevision)
			}
			return !w.isEvicted
		})
	})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.parked) == 0 || nextRevision < e.nextRevision {
		e.nextRevision = nextRevision
	}
	e.parked = append(e.parked, parked...)
}

// takeParkedReaders returns all parked readers once one of them has a revision to read, or the eviction has ended.
func (e *evictedWatchers) takeParkedReaders(liveRevision int64) (readers []reader) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.nextRevision <= liveRevision || !e.isActive() {
		readers, e.parked = e.parked, nil
	}
	return readers
}

// ageEviction counts one tick.
func (h *Hub) ageEviction() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.evicted.isActive() {
		h.evicted.remainingTicks.Add(-1)
		h.requestReplay()
	}
}
