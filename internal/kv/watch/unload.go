package watch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
)

// The events in the queues are only a cache of the store. When they fill half of
// Config.MaxTotalBytes, the streams that have had a backlog longest lose theirs, and read them again
// in chunks as their clients accept data. Slow clients therefore take no memory from the others.

// unloader holds the state of Hub.unloadQueues.
type unloader struct {
	mutex sync.Mutex
	// remainingBytes is what the last pass left queued.
	remainingBytes atomic.Int64
}

// getExcessBytes is positive if the queues must be unloaded.
func (h *Hub) getExcessBytes() int64 {
	quarter := int64(h.config.MaxTotalBytes / 4)
	return h.queuedBytes.Load() - max(h.unloader.remainingBytes.Load(), quarter) - quarter
}

// limitQueues precedes a dispatch step. It leaves the work to the replay, unless that is late.
func (h *Hub) limitQueues() {
	if excessBytes := h.getExcessBytes(); excessBytes > int64(h.config.MaxTotalBytes/8) {
		h.unloadQueues()
	} else if excessBytes > 0 {
		h.requestReplay()
	}
}

// unloadQueues reduces an excess to a quarter of Config.MaxTotalBytes. The caller holds no lock.
func (h *Hub) unloadQueues() {
	h.unloader.mutex.Lock()
	defer h.unloader.mutex.Unlock()
	if h.getExcessBytes() <= 0 {
		return
	}
	for _, b := range h.listBacklogs() {
		if h.queuedBytes.Load() <= int64(h.config.MaxTotalBytes/4) {
			break
		}
		b.stream.unloadQueue()
	}
	h.unloader.remainingBytes.Store(h.queuedBytes.Load())
}

type backlog struct {
	stream          *Stream
	startEventCount int64
}

// listBacklogs returns the streams that hold events, the oldest backlog first.
func (h *Hub) listBacklogs() (backlogs []backlog) {
	h.mutex.Lock()
	streams := slices.Clone(h.streams)
	h.mutex.Unlock()
	for _, s := range streams {
		if s == nil {
			continue
		}
		s.mutex.Lock()
		if s.queue.eventCount > 0 {
			backlogs = append(backlogs, backlog{s, s.queue.storage.startEventCount})
		}
		s.mutex.Unlock()
	}
	slices.SortStableFunc(backlogs, func(a, b backlog) int { return cmp.Compare(a.startEventCount, b.startEventCount) })
	return backlogs
}

func (s *Stream) unloadQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.eventCount == 0 {
		return
	}
	for i := range s.queue.getResponses() {
		s.queue.getResponses()[i].releaseEvents(s.hub)
	}
	s.queue.eventCount, s.queue.storage.isUnloaded = 0, true
	s.publishQueue(wakeNone)
	s.hub.unloadCount.Add(1)
}
