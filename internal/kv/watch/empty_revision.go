package watch

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// FindIdleRevision returns the current revision if it has no change in the range of request, and otherwise 0.
func (s *Stream) FindIdleRevision(request *pb.WatchCreateRequest) int64 {
	s.lockWithHub()
	defer s.unlockWithHub()
	if revision := s.hub.config.Source.Revision(); !s.hub.mayChangeRange(GetRange(request), revision) {
		return revision
	}
	return 0
}

// SetCreationRevision sets the "created" revision of the next watch without a start revision.
func (s *Stream) SetCreationRevision(revision int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.creationRevision = revision
}

// HasEventAtCurrentRevision reports whether clientv3 up to 3.5.7 would repeat an event after progress.
func (s *Stream) HasEventAtCurrentRevision() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	revision := s.hub.config.Source.Revision()
	return s.progress.isClientV3 && len(s.listWatchers(func(w *watcher) bool { return w.lastRevision == revision })) > 0
}
