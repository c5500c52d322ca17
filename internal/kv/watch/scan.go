package watch

import (
	"math"
	"slices"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// maxReplayRanges bounds the ranges that a query lists. Beyond it, the store
// scans all changes, and a peer sends the changes of all keys.
const maxReplayRanges = 1024

// reader is a lagging watcher in a scan. The watcher may have ended since it joined.
type reader struct {
	stream  *Stream
	watcher watcherReference
	// The reader continues at the larger of nextRevision and the scan's cursor.
	nextRevision  int64
	needsPrevious bool
}

func (s *Stream) makeReader(w *watcher) reader {
	return reader{s, s.hub.makeReference(w), w.nextRevision, w.needsPrevious}
}

// group holds the readers of one range.
type group struct {
	bucket  bucketID
	readers []reader
	// eventIndexes are the group's events in the current page.
	eventIndexes []int32
	inline       [1]reader
}

// scan is a cursor in history that watchers of any streams share. It belongs to one
// step, which reads history without a lock, or else to the scanSet.
type scan struct {
	hub         *Hub
	index       index
	groups      []*group
	readerCount int
	// cursor is the next revision to read.
	cursor int64
}

func (h *Hub) newScan(cursor int64) *scan {
	return &scan{hub: h, index: index{buckets: &h.buckets}, cursor: cursor}
}

func (c *scan) getRange(g *group) keyrange.Range { return c.hub.buckets.getRange(g.bucket) }

// addReader adds r, whose nextRevision must not be below the cursor.
func (c *scan) addReader(keys keyrange.Range, r reader) {
	id := c.index.insert(keys, 0)
	b := c.hub.buckets.get(id)
	if len(c.groups) == 0 || c.groups[b.groupIndex].bucket != id {
		g := &group{bucket: id}
		g.readers, b.groupIndex, c.groups = g.inline[:0], int32(len(c.groups)), append(c.groups, g)
	}
	g := c.groups[b.groupIndex]
	g.readers = append(g.readers, r)
	c.readerCount++
	if r.needsPrevious {
		b.previousCount++
	}
}

// filterGroup updates nextRevision in the readers of g from firstIndex on, and removes
// those for which keep returns false. The last group replaces one that becomes empty.
func (c *scan) filterGroup(g *group, firstIndex int, keep func(*reader) bool) {
	b, kept := c.hub.buckets.get(g.bucket), g.readers[:firstIndex]
	for i := firstIndex; i < len(g.readers); i++ {
		r := &g.readers[i]
		r.nextRevision = max(r.nextRevision, c.cursor)
		if keep(r) {
			kept = append(kept, *r)
		} else if c.readerCount--; r.needsPrevious {
			b.previousCount--
		}
	}
	g.readers = slices.Delete(g.readers, len(kept), len(g.readers))
	if len(kept) > 0 {
		return
	}
	lastIndex := len(c.groups) - 1
	last := c.groups[lastIndex]
	c.groups[b.groupIndex], c.hub.buckets.get(last.bucket).groupIndex = last, b.groupIndex
	c.groups[lastIndex], c.groups = nil, c.groups[:lastIndex]
	c.index.remove(g.bucket)
}

// filterReaders is filterGroup for all groups in order. It then moves the cursor to the oldest reader.
func (c *scan) filterReaders(keep func(*group, *reader) bool) {
	cursor := int64(math.MaxInt64)
	for _, g := range slices.Clone(c.groups) {
		c.filterGroup(g, 0, func(r *reader) bool {
			if !keep(g, r) {
				return false
			}
			cursor = min(cursor, r.nextRevision)
			return true
		})
	}
	c.cursor = cursor
}

// trimReaders removes the last reader until keep returns true for it.
func (c *scan) trimReaders(keep func(*reader) bool) {
	for previousCount := 0; c.readerCount > 0 && c.readerCount != previousCount; {
		previousCount = c.readerCount
		g := c.groups[len(c.groups)-1]
		c.filterGroup(g, len(g.readers)-1, keep)
	}
}

// mergeScans returns one scan with the readers of two that have the same cursor.
func mergeScans(target, source *scan) *scan {
	if target.readerCount < source.readerCount {
		target, source = source, target
	}
	source.filterReaders(func(g *group, r *reader) bool {
		target.addReader(source.getRange(g), *r)
		return false
	})
	return target
}

// listRanges returns the watched ranges, or nil if there are too many.
func (c *scan) listRanges() []keyrange.Range {
	if len(c.groups) > maxReplayRanges {
		return nil
	}
	ranges := make([]keyrange.Range, len(c.groups))
	for i, g := range c.groups {
		ranges[i] = c.getRange(g)
	}
	return ranges
}

func (c *scan) needsPrevious(g *group) bool { return c.hub.buckets.get(g.bucket).previousCount > 0 }

// updateWatcher calls update under the stream's lock, and returns its result: whether
// r stays in its scan. It returns false if the watcher or its stream has ended.
func (r *reader) updateWatcher(update func(*Stream, *watcher) bool) bool {
	s := r.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.resolveLagging(r.watcher)
	if w == nil {
		return false
	}
	w.nextRevision = r.nextRevision
	isKept := update(s, w)
	s.respondToProgress()
	return isKept
}

// returnToStream makes the watcher wait for another batch, and returns false.
func (r *reader) returnToStream() bool {
	return r.updateWatcher(func(s *Stream, w *watcher) bool {
		s.addWaiting(w)
		return false
	})
}
