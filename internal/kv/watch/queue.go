package watch

import "sync"

const (
	// These estimate the memory of an event apart from its encoding, of a response
	// apart from its events, and of a response's reference to an event.
	eventOverheadBytes    = 128
	responseOverheadBytes = 128
	eventReferenceBytes   = 16
	// maxEnvelopeBytes bounds the encoded size of a response without its events.
	maxEnvelopeBytes = 64
	// A stream is backlogged once its responses to create and progress requests exceed its share of
	// the fraction 1/controlShareDivisor of Config.MaxTotalBytes, within these bounds.
	minControlResponses, maxControlResponses = 16, 4096
	controlShareDivisor                      = 8
	// maxPooledCapacity bounds the elements of a recycled queue or event list.
	maxPooledCapacity = 256
)

type responseKind uint8

const (
	kindEvents responseKind = iota
	kindProgress
	kindCreated
	kindRejected
	kindCanceled
	kindCompacted
	kindDiscarded // keeps its sequence number, and is not sent
)

// eventList holds one reference to each event of a response.
type eventList struct {
	events []*sharedEvent
	inline [1]*sharedEvent
}

var eventLists = sync.Pool{New: func() any {
	list := &eventList{}
	list.events = list.inline[:0]
	return list
}}

type queuedResponse struct {
	kind responseKind
	// isPartial is true once an EventReader reads the response. The client needs its end
	// before it can read the response of another watch.
	isPartial bool
	// ownsWatcher is true in the last response of a canceled watch.
	ownsWatcher bool
	// isIdleCreation adds resume.IdleCreationField to a "created" response.
	isIdleCreation bool
	watchID        int64
	// revision is that of the header, or the compact revision for kindCompacted.
	revision int64
	// previousRevision is that of the watch's event before this response, or 0.
	previousRevision int64
	// firstRevision is that of the first event.
	firstRevision int64
	bytes         int
	reason        string
	// watcher is set in the responses that follow the creation of one watch.
	watcher *watcher
	// list is nil if the events are unloaded, or kind is not kindEvents.
	list     *eventList
	retained *retainedRevision
}

func (r *queuedResponse) getEvents() []*sharedEvent {
	if r.list == nil {
		return nil
	}
	return r.list.events
}

func (r *queuedResponse) releaseEvents(h *Hub) {
	events := r.getEvents()
	for _, e := range events {
		h.releaseEvent(e)
	}
	clear(events)
	if r.list != nil && cap(events) <= maxPooledCapacity {
		r.list.events = events[:0]
		eventLists.Put(r.list)
	}
	r.list = nil
}

// queueStorage belongs to a responseQueue only while that is not empty.
type queueStorage struct {
	fifo[queuedResponse]
	inline [1]queuedResponse
	// startEventCount is Hub.eventCount when the queue stopped being empty.
	startEventCount int64
	// isUnloaded means that the queue takes no more events until it is empty.
	isUnloaded bool
}

var queueStorages = sync.Pool{New: func() any {
	storage := &queueStorage{}
	storage.elements = storage.inline[:0]
	return storage
}}

// responseQueue is a FIFO queue whose responses have consecutive sequence numbers.
type responseQueue struct {
	storage      *queueStorage
	headSequence uint64
	// openSequence is the first response that may take more events. Events never
	// move ahead of a progress response, which would then be below them.
	openSequence             uint64
	controlCount, eventCount int
	// bytes includes the whole size of each shared event.
	bytes int
	// publishedBytes and unpublishedEvents batch the updates of the hub's counters.
	// publishedBytes excludes the shared events, which the hub counts once.
	publishedBytes, unpublishedEvents int
}

func (q *responseQueue) getResponses() []queuedResponse {
	if q.storage == nil {
		return nil
	}
	return q.storage.elements[q.storage.head:]
}

// push appends response, which has no events yet, and returns its sequence number.
func (q *responseQueue) push(response queuedResponse) uint64 {
	if q.storage == nil {
		q.storage = queueStorages.Get().(*queueStorage)
		q.storage.isUnloaded = false
	}
	response.bytes = responseOverheadBytes
	q.storage.push(response)
	q.countResponse(&response, 1)
	return q.headSequence + uint64(len(q.getResponses())-1)
}

// countResponse adds response to the counters, or subtracts it if sign is -1.
func (q *responseQueue) countResponse(response *queuedResponse, sign int) {
	q.bytes += sign * response.bytes
	q.eventCount += sign * len(response.getEvents())
	if response.kind == kindCreated || response.kind == kindRejected || response.kind == kindProgress && response.watchID == noWatchID {
		q.controlCount += sign
	}
}

// replaceResponse overwrites the queued response with replacement, which has no
// events. The caller holds mutex.
func (s *Stream) replaceResponse(response *queuedResponse, replacement queuedResponse) {
	s.queue.countResponse(response, -1)
	response.releaseEvents(s.hub)
	s.hub.releaseRetained(response.retained)
	replacement.bytes, replacement.watcher, replacement.ownsWatcher = responseOverheadBytes, response.watcher, response.ownsWatcher
	*response = replacement
	s.queue.countResponse(response, 1)
}

// popResponse removes the oldest response. The caller holds mutex, and releases the events.
func (s *Stream) popResponse() queuedResponse {
	q, storage := &s.queue, s.queue.storage
	response := storage.pop()
	q.countResponse(&response, -1)
	q.headSequence++
	s.hub.releaseRetained(response.retained)
	if storage.getLength() == 0 {
		q.storage = nil
		if cap(storage.elements) <= maxPooledCapacity {
			queueStorages.Put(storage)
		}
	}
	if response.ownsWatcher {
		s.releaseWatcher(response.watcher)
	}
	response.watcher = nil
	return response
}

// hasRoom reports whether the queue is within the fraction 1/divisor of its limit, as
// an empty one always is. The caller holds mutex.
func (s *Stream) hasRoom(divisor int) bool {
	return s.queue.storage == nil || !s.queue.storage.isUnloaded && s.queue.bytes <= s.hub.config.MaxStreamBytes/divisor
}

// enqueueEvent adds event to the last queued response of w, or to a new one. The
// caller holds mutex until it has added a whole revision and called publishQueue.
func (s *Stream) enqueueEvent(w *watcher, event *sharedEvent) {
	q, bytes := &s.queue, event.getMemoryBytes()
	var last *queuedResponse
	if w.lastSequence >= max(q.headSequence, q.openSequence) {
		last = &q.getResponses()[w.lastSequence-q.headSequence]
	}
	if last == nil || last.list == nil || last.revision != event.revision && last.bytes+bytes > s.hub.config.MaxResponseBytes {
		w.lastSequence = q.push(queuedResponse{
			watchID: w.id, watcher: w, firstRevision: event.revision, previousRevision: w.lastRevision, list: eventLists.Get().(*eventList),
		})
		last = &q.getResponses()[w.lastSequence-q.headSequence]
	}
	event.referenceCount.Add(1)
	last.list.events, last.revision = append(last.list.events, event), event.revision
	last.bytes += bytes
	q.bytes += bytes
	q.eventCount++
	q.unpublishedEvents++
	w.hasEvents, w.lastRevision = true, event.revision
}

// enqueueControl adds a response without events. The caller holds mutex.
func (s *Stream) enqueueControl(response queuedResponse) {
	if s.isFinished {
		return
	}
	if sequence := s.queue.push(response); response.kind == kindProgress {
		s.queue.openSequence = sequence
	}
	s.publishQueue(wakeImmediate)
}

// publishQueue updates the hub's counters, and wakes the consumer for what was added.
// The caller holds mutex.
func (s *Stream) publishQueue(priority wakePriority) {
	q := &s.queue
	ownBytes := len(q.getResponses())*responseOverheadBytes + q.eventCount*eventReferenceBytes
	if ownBytes == q.publishedBytes {
		return
	}
	if q.publishedBytes == 0 {
		q.storage.startEventCount = s.hub.eventCount.Load()
	}
	if ownBytes > q.publishedBytes {
		s.requestWake(priority, q.publishedBytes == 0)
	}
	s.hub.queuedBytes.Add(int64(ownBytes - q.publishedBytes))
	if q.unpublishedEvents > 0 {
		s.hub.eventCount.Add(int64(q.unpublishedEvents))
	}
	q.publishedBytes, q.unpublishedEvents = ownBytes, 0
}

// IsBacklogged reports whether so many responses to create and progress requests are queued that
// the caller should pass no more requests until NextMessage has taken some.
//
// The other responses without events are bounded by the watchers, and must not count:
// clientv3 reads no response while it waits to send its cancellations.
func (s *Stream) IsBacklogged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share := s.hub.config.MaxTotalBytes / controlShareDivisor / responseOverheadBytes / max(int(s.hub.streamCount.Load()), 1)
	return s.queue.controlCount >= min(max(share, minControlResponses), maxControlResponses)
}
