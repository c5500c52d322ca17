package watch

import (
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv/internal/pool"
)

const (
	// These estimate the memory of an event apart from its encoding, of a response
	// apart from its events, and of a response's reference to an event.
	eventOverheadBytes    = 128
	responseOverheadBytes = 128
	eventReferenceBytes   = 16
	// maxEnvelopeBytes bounds the encoded size of a response without its events.
	maxEnvelopeBytes = 64
	// totalShareDivisor limits one stream to this fraction of the unused part of
	// Config.MaxTotalBytes, so that stuck streams leave room for the others.
	totalShareDivisor = 16
	// maxControlResponses is the number of queued responses without events at
	// which the stream is backlogged.
	maxControlResponses = 4096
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
	// isPartial is true after the first fragment. The client needs the last one
	// before it can read the response of another watch.
	isPartial bool
	// ownsWatcher is true in the last response of a canceled watch.
	ownsWatcher bool
	watchID     int64
	// revision is that of the header, or the compact revision for kindCompacted.
	revision int64
	bytes    int
	reason   string
	// watcher is set in the responses that follow the creation of one watch.
	watcher *watcher
	list    *eventList // for kindEvents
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
	if clear(events); r.list != nil && cap(events) <= maxPooledCapacity {
		r.list.events = events[:0]
		eventLists.Put(r.list)
	}
	r.list = nil
}

// queueStorage belongs to a responseQueue only while that is not empty.
type queueStorage struct {
	fifo[queuedResponse]
	inline [1]queuedResponse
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
	if response.kind != kindEvents {
		q.controlCount += sign
	}
}

// replaceResponse overwrites the queued response with replacement, which has no
// events. The caller holds mutex.
func (s *Stream) replaceResponse(response *queuedResponse, replacement queuedResponse) {
	s.queue.countResponse(response, -1)
	response.releaseEvents(s.hub)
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
	if storage.getLength() == 0 {
		if q.storage = nil; cap(storage.elements) <= maxPooledCapacity {
			queueStorages.Put(storage)
		}
	}
	if response.ownsWatcher {
		s.releaseWatcher(response.watcher)
	}
	response.watcher = nil
	return response
}

// popFragment is popResponse, but leaves the events that exceed one fragment in the queue.
func (s *Stream) popFragment() (response queuedResponse, isFragment bool) {
	q, maxBytes := &s.queue, s.hub.config.MaxFragmentBytes
	head := &q.getResponses()[0]
	// head.bytes exceeds the encoded size, so a smaller response needs no measuring.
	if head.kind != kindEvents || head.bytes < maxBytes || !head.watcher.allowsFragments {
		return s.popResponse(), false
	}
	events, size := head.list.events, maxEnvelopeBytes
	for i, e := range events {
		if size += len(e.buffer.Data); size >= maxBytes && i > 0 {
			response = queuedResponse{watchID: head.watchID, revision: head.revision, list: &eventList{events: events[:i:i]}}
			head.list.events, head.isPartial = events[i:], true
			q.eventCount -= i
			q.openSequence = max(q.openSequence, q.headSequence+1)
			return response, true
		}
	}
	return s.popResponse(), false
}

// getQueueLimit returns the queue size above which the stream takes no more
// events. An empty queue is never above it. The caller holds mutex.
func (s *Stream) getQueueLimit() int {
	unused := s.hub.config.MaxTotalBytes - int(s.hub.queuedBytes.Load())
	return min(s.hub.config.MaxStreamBytes, max(unused, 0)/totalShareDivisor)
}

// enqueueEvent adds event to the last queued response of w, or to a new one. The
// caller holds mutex until it has added a whole revision and called publishQueue.
func (s *Stream) enqueueEvent(w *watcher, event *sharedEvent) {
	q, bytes := &s.queue, event.getMemoryBytes()
	var last *queuedResponse
	if w.lastSequence >= max(q.headSequence, q.openSequence) {
		last = &q.getResponses()[w.lastSequence-q.headSequence]
	}
	if last == nil || last.revision != event.revision && last.bytes+bytes > s.hub.config.MaxResponseBytes {
		w.lastSequence = q.push(queuedResponse{watchID: w.id, watcher: w, list: eventLists.Get().(*eventList)})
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
	if ownBytes > q.publishedBytes {
		s.requestWake(priority, q.publishedBytes == 0)
	}
	s.hub.queuedBytes.Add(int64(ownBytes - q.publishedBytes))
	if q.unpublishedEvents > 0 {
		s.hub.eventCount.Add(int64(q.unpublishedEvents))
	}
	q.publishedBytes, q.unpublishedEvents = ownBytes, 0
}

// IsBacklogged reports whether so many responses without events are queued that
// the caller should pass no more requests until NextEncoded has taken some.
func (s *Stream) IsBacklogged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.controlCount >= maxControlResponses
}

// NextEncoded removes the oldest queued response, and returns it as an encoded
// WatchResponse, which the caller releases. fillHeader gets a header with only Revision set.
//
// It returns nil if there is no response, or if isBlocked returns true. isBlocked
// runs under the stream's lock, so it sees every change before a queued event.
func (s *Stream) NextEncoded(fillHeader func(*pb.ResponseHeader), isBlocked func() bool) *pool.Buffer {
	response, isFragment := queuedResponse{kind: kindDiscarded}, false
	s.mutex.Lock()
	if !isBlocked() {
		for response.kind == kindDiscarded && s.queue.storage != nil {
			response, isFragment = s.popFragment()
		}
		s.publishQueue(wakeImmediate)
		s.scheduleReplay()
	}
	s.mutex.Unlock()
	if response.kind == kindDiscarded {
		return nil
	}
	defer response.releaseEvents(s.hub)
	return response.encode(isFragment, fillHeader)
}

// Next is NextEncoded for a consumer in this process. It reports whether it has set response.
func (s *Stream) Next(response *pb.WatchResponse) bool {
	buffer := s.NextEncoded(func(*pb.ResponseHeader) {}, func() bool { return false })
	if buffer == nil {
		return false
	}
	defer buffer.Release()
	if err := proto.Unmarshal(buffer.Data, response); err != nil {
		panic(fmt.Sprintf("watch: NextEncoded returned an invalid WatchResponse: %v", err))
	}
	return true
}
