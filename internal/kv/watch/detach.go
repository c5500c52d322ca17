package watch

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// Detach returns the watches that continue the stream elsewhere. The stream queues
// nothing afterwards, and the client must first get what Next still returns.
func (s *Stream) Detach() resume.Handover {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinished = true
	handover := resume.Handover{NextID: s.nextID, Revision: s.getLiveRevision()}
	if s.activeCount > 0 && s.progress.requestCount > 0 {
		handover.ProgressCount, handover.MinProgressRevision = s.progress.requestCount, s.progress.minRevision
	}
	for _, w := range s.listWatchers(func(w *watcher) bool { return w.state != stateEnded }) {
		keys := s.hub.buckets.getRange(w.bucket)
		request := &pb.WatchCreateRequest{
			WatchId: w.id, Key: bytes.Clone(keys.Key), RangeEnd: bytes.Clone(keys.End), StartRevision: max(w.nextRevision, w.lastRevision+1),
			PrevKv: w.needsPrevious, Fragment: w.allowsFragments, ProgressNotify: w.notifiesIdle,
		}
		if w.state == stateLive {
			request.StartRevision = max(request.StartRevision, handover.Revision+1)
		}
		if w.skipsPuts {
			request.Filters = append(request.Filters, pb.WatchCreateRequest_NOPUT)
		}
		if w.skipsDeletes {
			request.Filters = append(request.Filters, pb.WatchCreateRequest_NODELETE)
		}
		handover.Watches = append(handover.Watches, resume.Watch{
			Request: request, IdleRevision: w.getIdleRevision(), HasEarlierEvent: w.hasEarlierEvent && w.lastRevision == 0,
		})
	}
	return handover
}
