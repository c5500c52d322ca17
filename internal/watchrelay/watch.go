package watchrelay

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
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
	// minStartRevision is a compact revision that an upstream has reported.
	minStartRevision int64
	isCompacted      bool
}

// restart returns the request that creates the watch as upstreamID. It resumes one revision
// early, because a stream gets no progress while a watch starts above the current revision.
func (w *watch) restart(upstreamID int64) *pb.WatchCreateRequest {
	request := proto.CloneOf(w.request)
	request.WatchId, w.upstreamID, w.receivedCount = upstreamID, upstreamID, 0
	if w.nextRevision != 0 {
		request.StartRevision = max(w.nextRevision-1, w.minStartRevision, 1)
	}
	return request
}

// filterEvents removes the delivered events from response, and reports whether any remain.
func (w *watch) filterEvents(response *pb.WatchResponse) bool {
	response.Events = slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return !w.recordEvent(event.Kv.GetModRevision()) })
	if len(response.Events) == 0 {
		return false
	}
	if !response.Fragment {
		w.recordProgress(w.nextRevision)
	}
	return true
}

// recordEvent reports whether the upstream's next event, which is at revision, is new.
func (w *watch) recordEvent(revision int64) bool {
	if revision < w.nextRevision {
		return false
	}
	w.recordProgress(revision - 1)
	if w.receivedCount++; w.receivedCount <= w.deliveredCount {
		return false
	}
	w.deliveredCount++
	return true
}

// recordProgress marks the revisions up to revision as delivered. It returns false if a later one already is.
func (w *watch) recordProgress(revision int64) bool {
	if revision >= w.nextRevision {
		w.nextRevision, w.deliveredCount, w.receivedCount = revision+1, 0, 0
	}
	return revision == w.nextRevision-1
}
