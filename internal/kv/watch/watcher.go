package watch

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// watcherOverheadBytes estimates a watcher's rows and index entries, and one queued response.
const watcherOverheadBytes = 128 + responseOverheadBytes

func getWatcherBytes(keys keyrange.Range) int64 {
	return int64(watcherOverheadBytes + len(keys.Key) + len(keys.End))
}

// canAddWatcher keeps the last quarter of Config.MaxWatcherBytes for streams that hold less than is
// free. A rejection ends a watch for good, so one client's leak must not cause those of others.
func (s *Stream) canAddWatcher(byteCount int64, usesReserve bool) bool {
	limitBytes := int64(s.hub.config.MaxWatcherBytes)
	freeBytes := limitBytes - s.hub.getBudgetCounter(usesReserve).Load() - byteCount
	return freeBytes >= min(limitBytes/4, s.watcherBytes.Load())
}

func (s *Stream) addWatcherBytes(byteCount int64, usesReserve bool) {
	s.watcherBytes.Add(byteCount)
	s.hub.getBudgetCounter(usesReserve).Add(byteCount)
}

type watcherState uint8

const (
	stateEnded      watcherState = iota // canceled or compacted
	stateLive                           // in Hub.live
	stateLagging                        // held, or waiting for an insertion or a batch, or in one of those or a scan
	stateUnverified                     // in Hub.live, but counted as lagging; see probe.go
)

// isIndexed reports whether w is in Hub.live.
func (w *watcher) isIndexed() bool { return w.state == stateLive || w.state == stateUnverified }

// watcherID is a row of Hub.watchers, not the ID that the client knows.
type watcherID uint32

// watcher is one watch. It has no pointers. Stream.mutex guards it. It enters and leaves
// Hub.live, and changes its nextRevision and bucket in there, only under Hub.mutex as well.
type watcher struct {
	eventFilter
	idleState
	id int64
	// lastSequence is the queue sequence number of the last response with events.
	lastSequence uint64
	// lastRevision is the revision of the last queued event, or 0.
	lastRevision int64

	row         watcherID
	streamIndex uint32
	bucket      bucketID
	// previous and next link the live watchers of bucket. Hub.mutex guards them.
	previous, next watcherID
	// nextInSlot links a chain of the watcherSet.
	nextInSlot watcherID

	state                                    watcherState
	allowsFragments, notifiesIdle, hasEvents bool
	// usesReserve means that Hub.reserveBytes counts the watcher.
	usesReserve bool
	// hasSeenStart means that a relay has resumed the watch one revision early.
	hasSeenStart bool
	// hasEarlierEvent means that the "created" revision may have a matching change. clientv3
	// would get it if it resumed the watch before any other response (bug 692).
	hasEarlierEvent bool
	// acceptsProgressBeforeStart means that progress at startRevision-1 cannot make the client receive an event of that revision.
	acceptsProgressBeforeStart bool
	// isEvicted means that the watcher lags because of its cost. See eviction.go.
	isEvicted bool
}

// eventFilter selects the events of a watcher among those of its range.
type eventFilter struct {
	startRevision int64 // as requested
	// nextRevision is a lower bound: earlier events are queued already or are not
	// part of the watch. Queuing an event does not advance it.
	nextRevision                           int64
	needsPrevious, skipsPuts, skipsDeletes bool
	// startsAtCompaction means that startRevision was the compact revision when the client created the watch.
	startsAtCompaction bool
}

// watcherRow lasts until the watch's cancellation leaves the queue, or its stream is closed.
type watcherRow struct {
	watcher
	// generation changes when the row is released, under the mutex of its stream.
	generation atomic.Uint64
}

// watcherReference names a watcher whose row may be released and reused.
type watcherReference struct {
	row        watcherID
	generation uint64
}

func (h *Hub) getWatcher(row watcherID) *watcher { return &h.watchers.get(row).watcher }

func (h *Hub) makeReference(w *watcher) watcherReference {
	return watcherReference{w.row, h.watchers.get(w.row).generation.Load()}
}

// resolveReference returns a watcher of s, or nil if it was released. The caller holds mutex.
func (s *Stream) resolveReference(reference watcherReference) *watcher {
	if row := s.hub.watchers.get(reference.row); row.generation.Load() == reference.generation {
		return &row.watcher
	}
	return nil
}

func (s *Stream) allocateWatcher(id int64, request *pb.WatchCreateRequest) *watcher {
	row := s.hub.watchers.allocate()
	w := s.hub.getWatcher(row)
	*w = watcher{
		row: row, streamIndex: s.hubIndex, id: id, allowsFragments: request.Fragment, notifiesIdle: request.ProgressNotify, hasSeenStart: resume.StartsEarly(request),
		eventFilter: newEventFilter(request),
	}
	return w
}

func newEventFilter(request *pb.WatchCreateRequest) eventFilter {
	return eventFilter{
		startRevision: request.StartRevision, needsPrevious: request.PrevKv,
		skipsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		skipsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
	}
}

// releaseWatcher frees the row of w, which is in no index, set or queue. The caller holds mutex.
func (s *Stream) releaseWatcher(w *watcher) {
	h, row := s.hub, w.row
	s.addWatcherBytes(-getWatcherBytes(h.buckets.getRange(w.bucket)), w.usesReserve)
	h.buckets.release(w.bucket)
	h.watchers.get(row).generation.Add(1)
	*w = watcher{row: poisonID, streamIndex: poisonID, bucket: poisonID, previous: poisonID, next: poisonID, nextInSlot: poisonID}
	h.watchers.release(row)
}

// includesPrevious reports whether event is sent with its PrevKv. As in etcd, a new
// watch does not get the compacted value that a PUT replaced, which Kubernetes'
// storage tests require. A DELETE has no other value, and always includes it.
func (f *eventFilter) includesPrevious(event *mvccpb.Event) bool {
	return f.needsPrevious && (!f.startsAtCompaction || event.Type == mvccpb.Event_DELETE || event.Kv.ModRevision != f.startRevision)
}

func (f *eventFilter) accepts(event *mvccpb.Event) bool {
	if event.Type == mvccpb.Event_DELETE {
		return !f.skipsDeletes && event.Kv.ModRevision >= f.nextRevision
	}
	return !f.skipsPuts && event.Kv.ModRevision >= f.nextRevision
}

const (
	inlineSlotCount    = 16
	maxSlotsPerWatcher = 8
)

// watcherSet finds the watchers of a stream by their IDs. It is a hash table whose
// chains are in the rows, so a small one takes no allocation. The zero value is empty.
type watcherSet struct {
	count       int
	slots       []watcherID // nil while inlineSlots is in use
	inlineSlots [inlineSlotCount]watcherID
}

func (t *watcherSet) getSlots() []watcherID {
	if t.slots == nil {
		return t.inlineSlots[:]
	}
	return t.slots
}

func (t *watcherSet) getSlot(id int64) *watcherID {
	slots := t.getSlots()
	return &slots[maphash.Comparable(hashSeed, id)%uint64(len(slots))]
}

// findLink returns the link to the watcher id, or the end of its chain.
func (t *watcherSet) findLink(h *Hub, id int64) *watcherID {
	link := t.getSlot(id)
	for *link != 0 && h.getWatcher(*link).id != id {
		link = &h.getWatcher(*link).nextInSlot
	}
	return link
}

func (t *watcherSet) find(h *Hub, id int64) *watcher {
	if row := *t.findLink(h, id); row != 0 {
		return h.getWatcher(row)
	}
	return nil
}

func (t *watcherSet) add(h *Hub, w *watcher) {
	if t.count == len(t.getSlots()) {
		t.resize(h, 2*t.count)
	}
	slot := t.getSlot(w.id)
	w.nextInSlot, *slot = *slot, w.row
	t.count++
}

func (t *watcherSet) remove(h *Hub, w *watcher) {
	*t.findLink(h, w.id) = w.nextInSlot
	t.count--
	if t.count < len(t.slots)/maxSlotsPerWatcher {
		t.resize(h, len(t.slots)/2)
	}
}

func (t *watcherSet) resize(h *Hub, slotCount int) {
	old := *t
	*t = (watcherSet{})
	if slotCount > inlineSlotCount {
		t.slots = make([]watcherID, slotCount)
	}
	for w := range old.iterate(h) {
		t.add(h, w)
	}
}

// iterate yields the watchers in an arbitrary order. It does not use one after it has yielded it.
func (t *watcherSet) iterate(h *Hub) iter.Seq[*watcher] {
	return func(yield func(*watcher) bool) {
		slots := t.getSlots()
		for index, row := range slots {
			if index%prefetchGroupSlots == 0 {
				h.prefetchSlots(slots[index:min(index+prefetchGroupSlots, len(slots))])
			}
			for row != 0 {
				w := h.getWatcher(row)
				row = w.nextInSlot
				if !yield(w) {
					return
				}
			}
		}
	}
}
