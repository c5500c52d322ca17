package storage

import (
	"fmt"
	"slices"
	"sync"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage/wal"
)

// MarkerValue is how far a run of a member has synced its log. The zero value
// means that nothing is known.
type MarkerValue struct {
	// End is zero if the marker must match no disk.
	End wal.End
	// Term and CommitIndex never fall on an intact disk, on whichever host it runs.
	Term, CommitIndex uint64
}

// Marker keeps a MarkerValue outside the data directory, across process restarts
// but not across a reboot. A directory that is behind it was rolled back.
type Marker interface {
	Load() MarkerValue
	// Store is atomic if the process is killed. It may block, so only the log writer, Open and RewriteMarker call it.
	Store(value MarkerValue)
	Close() error
}

// getDiskStatus compares disk, which describes the recovered log, with marker.
func getDiskStatus(marker, disk MarkerValue, recovered consensusState) raft.DiskStatus {
	isSameRun := marker.End.RunID == disk.End.RunID
	switch {
	case disk.End.Address == 0:
		return raft.DiskStale
	case isSameRun && marker.End.Address <= disk.End.Address,
		// The last run ended before it updated the marker, so its own health status holds.
		marker.End != wal.End{} && marker.End == recovered.startMarker:
		return recovered.pendingStatus
	case isSameRun, disk.Term < marker.Term, disk.CommitIndex < marker.CommitIndex:
		return raft.DiskStale
	}
	// The host has rebooted, or the disk has run on another one.
	return max(raft.DiskUnverified, recovered.pendingStatus)
}

// isEndProven implements wal.Config.IsEndProven with the marker.
func (s *Storage) isEndProven(end wal.End, replayed *replay) bool {
	if !s.config.DeletesUnreadableFiles || s.openMarker(s.identity) != nil {
		return false
	}
	marker, hardState := s.marker.load(), replayed.consensus.hardState
	disk := MarkerValue{End: end, Term: hardState.Term, CommitIndex: max(replayed.highestApplied, s.machine.Applied().Index)}
	status := getDiskStatus(marker, disk, consensusState{startMarker: replayed.consensus.startMarker})
	// A later run would have replaced the marker that the stop token revoked.
	isRevoked := hardState.StopToken.Value != 0 && marker.End == wal.End{} && marker.Term != 0
	return status == raft.DiskVerified || status == raft.DiskUnverified && isRevoked
}

// openMarker fails only for lack of descriptors or memory, which is no reason to lose the disk's proof.
func (s *Storage) openMarker(identity []byte) error {
	if s.config.OpenMarker == nil || identity == nil {
		return nil
	}
	marker, err := s.config.OpenMarker(identity)
	if vfs.IsExhausted(err) && !vfs.IsNoSpace(err) {
		return fmt.Errorf("open the restart marker: %w", err)
	} else if err != nil {
		s.config.Logger.Warn("cannot open the restart marker; this disk will be unverified after every restart", "error", err)
		marker = nil
	}
	s.marker.replace(marker)
	return nil
}

// RewriteMarker stores the last value again, because a copy of the directory that runs on this machine has the same marker.
func (s *Storage) RewriteMarker() {
	h := &s.marker
	h.fileMutex.Lock()
	defer h.fileMutex.Unlock()
	if h.marker != nil && h.flushed != (MarkerValue{}) {
		h.marker.Store(h.flushed)
	}
}

// markerHolder lets WriteIdentity replace the marker while the writer stores to it.
type markerHolder struct {
	// fileMutex guards marker and flushed. It is held across I/O, and taken before mutex.
	fileMutex sync.Mutex
	marker    Marker
	flushed   MarkerValue

	// mutex guards the fields below. The consensus loop takes it.
	mutex  sync.Mutex
	stored MarkerValue
	// unsynced has the value as of each append that is not durable yet. The bound
	// of the log's unsynced bytes limits its length.
	unsynced []MarkerValue
	// isRevoked is set once a token replaces the marker as the disk's proof.
	isRevoked bool
}

func (h *markerHolder) load() MarkerValue {
	h.fileMutex.Lock()
	defer h.fileMutex.Unlock()
	if h.marker == nil {
		return MarkerValue{}
	}
	return h.marker.Load()
}

// recordAppend notes the value that holds once the log is synced up to value.End.
func (h *markerHolder) recordAppend(value MarkerValue) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unsynced = append(h.unsynced, value)
}

// recordSync stores the value for a log that is durable up to end.
func (h *markerHolder) recordSync(end wal.End) {
	defer h.flush()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	syncedCount := 0
	for ; syncedCount < len(h.unsynced) && h.unsynced[syncedCount].End.Address <= end.Address; syncedCount++ {
		h.stored = h.unsynced[syncedCount]
	}
	h.unsynced, h.stored.End = slices.Delete(h.unsynced, 0, syncedCount), end
}

// revoke makes the marker match no disk from the next flush on. It still shows an old disk to be stale.
func (h *markerHolder) revoke() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRevoked = true
}

func (h *markerHolder) getValue() (value MarkerValue, isRevoked bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isRevoked {
		h.stored.End = wal.End{}
	}
	return h.stored, h.isRevoked
}

// flush stores the value if it has changed.
func (h *markerHolder) flush() {
	h.fileMutex.Lock()
	defer h.fileMutex.Unlock()
	if h.marker == nil {
		return
	}
	value, isRevoked := h.getValue()
	if isRevoked && value == (MarkerValue{}) {
		// Until this run has synced, the marker of the previous one matches the disk.
		h.flushed = h.marker.Load()
		value = MarkerValue{Term: h.flushed.Term, CommitIndex: h.flushed.CommitIndex}
	}
	if value != h.flushed {
		h.marker.Store(value)
		h.flushed = value
	}
}

func (h *markerHolder) replace(marker Marker) {
	defer h.flush()
	h.fileMutex.Lock()
	defer h.fileMutex.Unlock()
	if h.marker != nil {
		h.marker.Close()
	}
	h.marker, h.flushed = marker, MarkerValue{}
}
