package watch

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A seek reads the history of one range through the store's key index, for all
// readers of that range in a batch. Its cost depends on the range's keys and events,
// whereas that of a scan grows with the lag.

const (
	// maxSeekOverhead bounds the keys that the seeks of a batch visit, as a multiple
	// of the changes that one scan for all its readers would read.
	maxSeekOverhead = 16
	// maxStepSeekKeys bounds those keys for any lag.
	maxStepSeekKeys = 1 << 21
	// maxPagesAfterSeek bounds the pages of the scan that completes the seeks of a step.
	maxPagesAfterSeek = 8
	// maxChangesPerRevision keeps one large revision from determining the estimate for long.
	maxChangesPerRevision = 128
)

// revisionSizeMeter estimates the changes of a recent revision, which a scan must read and a seek need not.
type revisionSizeMeter struct {
	// changeCount and revisionCount are the current sample. Hub.mutex guards them.
	changeCount, revisionCount int64
	lastMean                   atomic.Int64
}

// addRevisions follows the dispatch of revisionCount revisions, whose changes are in changeCount already.
func (m *revisionSizeMeter) addRevisions(revisionCount, sampleChangeCount int64) {
	m.revisionCount += revisionCount
	if m.changeCount >= sampleChangeCount && m.revisionCount > 0 {
		m.lastMean.Store(min(m.changeCount/m.revisionCount, maxChangesPerRevision))
		m.changeCount, m.revisionCount = 0, 0
	}
}

func (m *revisionSizeMeter) getMean() int64 { return max(m.lastMean.Load(), 1) }

// seekStep brings a batch of readers close to the dispatcher.
type seekStep struct {
	*scan
	storage *stepStorage
	// A reader needs a seek if its nextRevision is below recentRevision.
	recentRevision        int64
	batchSize, eventCount int
	// unfinished readers got a page, but not the last one.
	unfinished []reader
}

// replayBatch makes the readers of c live, or passes them to the scanSet, or returns
// them to their streams. It reports whether it had to return none for lack of time.
func (c *scan) replayBatch(ctx context.Context, storage *stepStorage) (isComplete bool, err error) {
	h := c.hub
	recentRevision := h.config.Source.RevisionGaps().AddRevisions(h.revision.Load(), 1-int64(h.config.MaxStepChanges)/h.revisionSize.getMean())
	step := seekStep{scan: c, storage: storage, batchSize: c.readerCount, recentRevision: recentRevision}
	for groups := range slices.Chunk(slices.Clone(c.groups), mvcc.PrefetchGroupKeys) {
		step.skipUnchanged(groups)
		for _, g := range groups {
			step.seekGroup(g)
		}
	}
	// The readers that got nothing go first, so that they precede the others in the next batch.
	c.filterReaders(func(_ *group, r *reader) bool { return !step.needsSeek(*r) || r.returnToStream() })
	for _, r := range step.unfinished {
		r.returnToStream()
	}
	// On a busy member, the dispatcher advances by several pages during the seeks.
	for i := 0; i < maxPagesAfterSeek && c.readerCount > 0; i++ {
		if err := c.readPage(ctx, storage, math.MaxInt64, int64(maxPagesAfterSeek*h.config.MaxStepChanges)); err != nil {
			h.scans.addRetry(c.isolateFailure(err))
			return false, err
		}
	}
	isComplete = c.readerCount == 0 && len(step.unfinished) == 0 && !step.isExhausted()
	c.filterReaders(func(_ *group, r *reader) bool { return r.returnToStream() })
	return isComplete, nil
}

func (k *seekStep) needsSeek(r reader) bool { return r.nextRevision < k.recentRevision }

func (k *seekStep) isExhausted() bool { return k.eventCount >= k.hub.config.MaxStepChanges }

// skipUnchanged advances the readers of groups that have missed no change, so that they need no seek.
func (k *seekStep) skipUnchanged(groups []*group) {
	ranges, probed := k.storage.ranges[:0], make([]*group, 0, mvcc.PrefetchGroupKeys)
	for _, g := range groups {
		if slices.ContainsFunc(g.readers, k.needsSeek) {
			ranges, probed = append(ranges, k.getRange(g)), append(probed, g)
		}
	}
	// One range gains nothing.
	if len(probed) <= 1 {
		return
	}
	// The store has at least this revision during the probe.
	liveRevision := k.hub.revision.Load()
	lastChanges := k.hub.config.Source.FindLastChanges(ranges)
	for i, g := range probed {
		for j := range g.readers {
			if r := &g.readers[j]; k.needsSeek(*r) && r.nextRevision > lastChanges[i] {
				r.nextRevision = liveRevision + 1
			}
		}
	}
}

// seekGroup seeks for the reader that has waited longest, which thus does not wait for
// the history of an older one, and then for the oldest reader.
func (k *seekStep) seekGroup(g *group) {
	if i := slices.IndexFunc(g.readers, k.needsSeek); i >= 0 {
		k.seekFrom(g, g.readers[i].nextRevision)
	}
	oldest := k.recentRevision
	for _, r := range g.readers {
		if k.needsSeek(r) {
			oldest = min(oldest, r.nextRevision)
		}
	}
	if oldest < k.recentRevision {
		k.seekFrom(g, oldest)
	}
}

func selectWithPrevious([]byte) (isSelected, needsPrevious bool) { return true, true }

func selectWithoutPrevious([]byte) (isSelected, needsPrevious bool) { return true, false }

// seekFrom queues one page for the readers of g that continue within it. If g has too
// many keys or the read fails, the readers go to the scanSet: a scan handles compacted
// and missing history and large revisions, and reports errors.
func (k *seekStep) seekFrom(g *group, from int64) {
	if k.isExhausted() {
		return
	}
	h, to := k.hub, k.hub.revision.Load()
	query := h.buildQuery(k.storage, selectWithoutPrevious, from, to)
	if k.needsPrevious(g) {
		query.Select = selectWithPrevious
	}
	lag := h.config.Source.RevisionGaps().CountRevisions(from, to) * h.revisionSize.getMean()
	keyShare := min(maxSeekOverhead*lag, maxStepSeekKeys) * int64(len(g.readers)) / int64(k.batchSize)
	query.Ranges, query.MaxRangeKeys = []keyrange.Range{k.getRange(g)}, max(min(lag, keyShare), 1)
	page, err := h.readChanges(query)
	k.eventCount += len(page.events)
	defer func() { g.eventIndexes = g.eventIndexes[:0] }()
	page.matchEvents(func(eventIndex int32) int {
		g.eventIndexes = append(g.eventIndexes, eventIndex)
		return len(g.readers)
	})
	if err != nil || page.nextRevision == from {
		k.filterGroup(g, 0, func(r *reader) bool {
			if k.needsSeek(*r) {
				h.scans.addReader(h, k.getRange(g), *r)
			}
			return !k.needsSeek(*r)
		})
		return
	}
	k.storage.batch.reset(h, page.events)
	k.filterGroup(g, 0, func(r *reader) bool {
		if r.nextRevision < from || r.nextRevision >= page.nextRevision {
			return true
		}
		isKept := r.enqueueEvents(&k.storage.batch, &page, g.eventIndexes)
		if isKept && page.nextRevision <= to {
			k.unfinished, isKept = append(k.unfinished, *r), false
		}
		return isKept
	})
	k.storage.batch.reset(h, nil)
}
