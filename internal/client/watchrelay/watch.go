package watchrelay

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// watch is one of the client's watches, and its position.
type watch struct {
	request        *pb.WatchCreateRequest
	id, upstreamID int64
	// nextRevision is the first revision that is not completely delivered, or 0 until the watch is created.
	nextRevision int64
	// deliveredCount events of nextRevision were delivered in fragments, and the
	// current upstream has sent receivedCount.
	deliveredCount, receivedCount int
	// lastEventRevision is that of the last event that the relay has delivered.
	lastEventRevision int64
	// idleRevision is the lowest revision at which clientv3 can resume the watch before lastEventRevision is set.
	idleRevision int64
	// minStartRevision follows a revision that an upstream could not serve.
	minStartRevision int64
	// upstreamStartRevision is the StartRevision of the upstream's copy.
	upstreamStartRevision int64
	// startsEarly is set while the upstream's copy starts at nextRevision-1.
	startsEarly bool
	isCompacted bool
	// isClientV3 makes the members keep idle records of the watch. hasEarlierEvent is that of resume.Watch, until the first event.
	isClientV3, hasEarlierEvent bool
	// isReserved is set if the Budget pays for the watch.
	isReserved bool
}

// watchOverheadBytes is the memory of a watch besides its keys: the structures and two map entries.
const watchOverheadBytes = 320

// EstimateWatchCount returns an upper bound of the watches that hold byteCount bytes of a Budget.
func EstimateWatchCount(byteCount int64) int { return int(byteCount / watchOverheadBytes) }

func (w *watch) getByteCount() int64 {
	return int64(watchOverheadBytes + len(w.request.Key) + len(w.request.RangeEnd) + 4*len(w.request.Filters))
}

// restart returns the request that creates the watch as upstreamID. It resumes one revision
// early, because a stream gets no progress while a watch starts above the current revision.
func (w *watch) restart(upstreamID int64) *pb.WatchCreateRequest {
	request := proto.CloneOf(w.request)
	request.WatchId, w.upstreamID, w.receivedCount = upstreamID, upstreamID, 0
	if w.nextRevision != 0 {
		request.StartRevision = max(w.nextRevision-1, w.minStartRevision, 1)
		w.startsEarly = request.StartRevision < w.nextRevision
		if w.startsEarly {
			resume.Mark(request)
		} else {
			resume.MarkExact(request)
		}
	}
	if w.isClientV3 {
		resume.SetIdleRevision(request, w.getIdleRevision())
	}
	w.upstreamStartRevision = request.StartRevision
	return request
}

// getIdleRevision returns the revision from which the watch has had no event. It never follows a partly delivered one.
func (w *watch) getIdleRevision() int64 {
	if w.lastEventRevision == 0 {
		return w.idleRevision
	}
	return min(w.lastEventRevision+1, w.nextRevision)
}

// recordCreation sets the position of a watch whose "created" response has createdRevision.
func (w *watch) recordCreation(createdRevision int64, isIdleCreation bool) {
	w.nextRevision = cmp.Or(w.request.StartRevision, createdRevision+1)
	w.hasEarlierEvent = w.request.StartRevision == 0 && !isIdleCreation
	if isIdleCreation {
		w.idleRevision = createdRevision
	}
	w.idleRevision = cmp.Or(w.idleRevision, w.nextRevision)
}

// filterEvents returns the encoded events that are not delivered yet. The last one is at nextRevision.
func (w *watch) filterEvents(events []byte) (remaining []byte) {
	for event := range wire.IterateFields(events) {
		if w.recordEvent(int64(wire.FindField(event.Bytes, keyValueField, modRevisionField).Varint)) && remaining == nil {
			remaining = events[event.Offset:]
		}
	}
	return remaining
}

// recordEvent reports whether the upstream's next event, which is at revision, is new.
func (w *watch) recordEvent(revision int64) bool {
	if revision < w.nextRevision {
		return false
	}
	w.recordProgress(revision - 1)
	w.receivedCount++
	if w.receivedCount <= w.deliveredCount {
		return false
	}
	w.deliveredCount++
	return true
}

// recordProgress marks the revisions up to revision as delivered. It returns false if a later one already is.
func (w *watch) recordProgress(revision int64) bool {
	if revision >= w.nextRevision {
		w.nextRevision, w.deliveredCount, w.receivedCount, w.startsEarly = revision+1, 0, 0, false
	}
	return revision == w.nextRevision-1
}
