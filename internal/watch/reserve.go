package watch

import pb "go.etcd.io/etcd/api/v3/etcdserverpb"

// SetReserveOpen says whether watches with a start revision, as all resumed ones are,
// may use twice Config.MaxWatcherBytes. Closing the reserve ends no watch.
func (h *Hub) SetReserveOpen(isOpen bool) { h.isReserveOpen.Store(isOpen) }

// HasMemoryFor reports whether Create would admit the watch of request now.
func (s *Stream) HasMemoryFor(request *pb.WatchCreateRequest) bool {
	return s.canAddWatcher(getWatcherBytes(GetRange(request)), request.StartRevision > 0)
}
