package watch

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// demoteWatchersOf passes the live watchers of key to the replay, which repeats a
// failed read without delaying other streams. The caller holds mutex.
func (h *Hub) demoteWatchersOf(key []byte, revision int64) (hadWatchers bool) {
	buckets := h.live.appendMatches(nil, key)
	for _, id := range buckets {
		h.visitLiveWatchers(id, func(s *Stream, w *watcher) { s.demoteOrEnd(w, revision) })
	}
	return len(buckets) > 0
}

// lostValues has the Kv and PrevKv messages of a page whose values are corrupted on every member.
type lostValues map[*mvccpb.KeyValue]*mvcc.ValueError

func (l *lostValues) add(keyValue *mvccpb.KeyValue, cause *mvcc.ValueError) {
	if *l == nil {
		*l = lostValues{}
	}
	(*l)[keyValue] = cause
}

// findCause returns the error of a lost value that filter needs for event, or nil.
func (l *lostValues) findCause(event *mvccpb.Event, filter *eventFilter) *mvcc.ValueError {
	if cause := (*l)[event.Kv]; cause != nil || !filter.includesPrevious(event) {
		return cause
	}
	return (*l)[event.PrevKv]
}

// trimAtLostValue returns the events before the first revision for which w needs a lost
// value, and that value's error, if any.
func (p *historyPage) trimAtLostValue(w *watcher, eventIndexes []int32) ([]int32, *mvcc.ValueError) {
	if p.lost == nil {
		return eventIndexes, nil
	}
	revisionStart := 0
	for i, eventIndex := range eventIndexes {
		event := p.events[eventIndex]
		if event.Kv.ModRevision != p.events[eventIndexes[revisionStart]].Kv.ModRevision {
			revisionStart = i
		}
		if cause := p.lost.findCause(event, &w.eventFilter); cause != nil && w.accepts(event) {
			return eventIndexes[:revisionStart], cause
		}
	}
	return eventIndexes, nil
}

// isolateFailure keeps the oldest readers that need what c could not read, and returns c.
// The others go back to their streams, so that they do not wait for a repair.
func (c *scan) isolateFailure(cause error) *scan {
	unreadable, isValueError := errors.AsType[*mvcc.ValueError](cause)
	needsRead := func(g *group, r reader) bool {
		return !isValueError || c.getRange(g).Contains(unreadable.Key) && (r.needsPrevious || unreadable.Revision >= c.cursor)
	}
	isValueError = isValueError && slices.ContainsFunc(c.groups, func(g *group) bool {
		return slices.ContainsFunc(g.readers, func(r reader) bool { return needsRead(g, r) })
	})
	oldest := int64(math.MaxInt64)
	for _, g := range c.groups {
		for _, r := range g.readers {
			if needsRead(g, r) {
				oldest = min(oldest, max(r.nextRevision, c.cursor))
			}
		}
	}
	c.filterReaders(func(g *group, r *reader) bool {
		return r.nextRevision == oldest && needsRead(g, *r) || r.returnToStream()
	})
	return c
}
