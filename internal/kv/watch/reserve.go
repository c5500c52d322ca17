package watch

import (
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// SetReserveOpen says whether watches with a start revision, as all resumed ones are,
// may use a second budget of Config.MaxWatcherBytes. Closing the reserve ends no watch.
func (h *Hub) SetReserveOpen(isOpen bool) { h.isReserveOpen.Store(isOpen) }

// getBudgetCounter returns the used bytes of the reserve, or those of the ordinary budget, which exclude them.
func (h *Hub) getBudgetCounter(usesReserve bool) *atomic.Int64 {
	if usesReserve {
		return &h.reserveBytes
	}
	return &h.watcherBytes
}

// HasMemoryFor reports whether Create would admit the watch of request now.
func (s *Stream) HasMemoryFor(request *pb.WatchCreateRequest) bool {
	_, hasMemory := s.selectBudget(request)
	return hasMemory
}

// selectBudget uses the reserve only for a watch that the ordinary budget rejects.
func (s *Stream) selectBudget(request *pb.WatchCreateRequest) (usesReserve, hasMemory bool) {
	byteCount := getWatcherBytes(GetRange(request))
	if s.canAddWatcher(byteCount, false) {
		return false, true
	}
	return true, request.StartRevision > 0 && s.hub.isReserveOpen.Load() && s.canAddWatcher(byteCount, true)
}
