package watch

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// eventOverheadBytes and responseOverheadBytes estimate the memory of a queued
	// event apart from its keys and values, and of a response apart from its events.
	eventOverheadBytes    = 128
	responseOverheadBytes = 128
	// maxEnvelopeBytes bounds the encoded size of a response without its events.
	maxEnvelopeBytes = 64
	// totalShareDivisor limits one stream to this fraction of the unused part of
	// Config.MaxTotalBytes, so that stuck streams leave room for the others.
	totalShareDivisor = 16
	// maxControlResponses is the number of queued responses without events at
	// which the stream is backlogged.
	maxControlResponses = 4096
	// maxIdleQueueCapacity bounds the storage that an empty queue keeps.
	maxIdleQueueCapacity = 256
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

type queuedResponse struct {
	kind responseKind
	// isPartial is true after the first fragment. The client needs the last one
	// before it can read the response of another watch.
	isPartial bool
	watchID   int64
	// revision is that of the header, or the compact revision for kindCompacted.
	revision int64
	bytes    int
	reason   string
	// watcher is set in the responses that follow the creation of one watch.
	watcher *watcher
	// For kindEvents. Most responses have one event, which needs no slice.
	first *mvccpb.Event
	rest  []*mvccpb.Event
}

// responseQueue is a FIFO queue whose responses have consecutive sequence numbers.
type responseQueue struct {
	responses    []queuedResponse
	head         int
	headSequence uint64
	// openSequence is the first response that may take more events. Events never
	// move ahead of a progress response, which would then be below them.
	openSequence uint64
	controlCount int
	// publishedBytes and unpublishedEvents batch the updates of the hub's counters.
	bytes, publishedBytes, unpublishedEvents int
}

func (q *responseQueue) getLength() int { return len(q.responses) - q.head }

// push appends response and returns its sequence number.
func (q *responseQueue) push(response queuedResponse) uint64 {
	if len(q.responses) == cap(q.responses) && q.head >= len(q.responses)/2 {
		length := copy(q.responses, q.responses[q.head:])
		clear(q.responses[length:])
		q.responses, q.head = q.responses[:length], 0
	}
	q.responses = append(q.responses, response)
	q.bytes += response.bytes
	return q.headSequence + uint64(q.getLength()-1)
}

// replace overwrites the queued response with replacement, which has no events.
func (q *responseQueue) replace(response *queuedResponse, replacement queuedResponse) {
	if response.kind == kindEvents {
		q.controlCount++
	}
	replacement.bytes = responseOverheadBytes
	q.bytes += replacement.bytes - response.bytes
	*response = replacement
}

func (q *responseQueue) pop() {
	response := &q.responses[q.head]
	q.bytes -= response.bytes
	if response.kind != kindEvents {
		q.controlCount--
	}
	*response = queuedResponse{}
	q.head++
	q.headSequence++
	if q.getLength() == 0 {
		q.responses, q.head = q.responses[:0], 0
		if cap(q.responses) > maxIdleQueueCapacity {
			q.responses = nil
		}
	}
}

// getQueueLimit returns the queue size above which the stream takes no more
// events. An empty queue is never above it. The caller holds mutex.
func (s *Stream) getQueueLimit() int {
	unused := s.hub.config.MaxTotalBytes - int(s.hub.queuedBytes.Load())
	return min(s.hub.config.MaxStreamBytes, max(unused, 0)/totalShareDivisor)
}

// enqueueEvent adds event to the last queued response of w, or to a new one. The
// caller holds mutex until it has added a whole revision and called publishQueue.
func (s *Stream) enqueueEvent(w *watcher, event *mvccpb.Event) {
	q, revision := &s.queue, event.Kv.ModRevision
	bytes := eventOverheadBytes + len(event.Kv.Key) + len(event.Kv.Value)
	if previous := event.PrevKv; previous != nil {
		bytes += eventOverheadBytes + len(previous.Key) + len(previous.Value)
	}
	w.hasEvents, w.lastRevision = true, revision
	q.unpublishedEvents++
	if w.lastSequence >= max(q.headSequence, q.openSequence) {
		last := &q.responses[q.head+int(w.lastSequence-q.headSequence)]
		if last.revision == revision || last.bytes+bytes <= s.hub.config.MaxResponseBytes {
			last.rest, last.revision = append(last.rest, event), revision
			last.bytes += bytes
			q.bytes += bytes
			return
		}
	}
	w.lastSequence = q.push(queuedResponse{watchID: w.id, revision: revision, bytes: responseOverheadBytes + bytes, watcher: w, first: event})
}

// enqueueControl adds a response without events. The caller holds mutex.
func (s *Stream) enqueueControl(response queuedResponse) {
	if s.isFinished {
		return
	}
	response.bytes = responseOverheadBytes
	s.queue.controlCount++
	if sequence := s.queue.push(response); response.kind == kindProgress {
		s.queue.openSequence = sequence
	}
	s.publishQueue()
}

// publishQueue updates the hub's counters, and wakes the sender if the queue was
// empty. The caller holds mutex.
func (s *Stream) publishQueue() {
	q := &s.queue
	if q.bytes == q.publishedBytes {
		return
	}
	if q.publishedBytes == 0 && !s.isInWakeQueue {
		s.wakeConsumer()
	}
	s.hub.queuedBytes.Add(int64(q.bytes - q.publishedBytes))
	if q.unpublishedEvents > 0 {
		s.hub.eventCount.Add(int64(q.unpublishedEvents))
	}
	q.publishedBytes, q.unpublishedEvents = q.bytes, 0
}

// IsBacklogged reports whether so many responses without events are queued that
// the caller should pass no more requests until Next has taken some.
func (s *Stream) IsBacklogged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.controlCount >= maxControlResponses
}

// Next moves the oldest queued response into response, and returns false if there
// is none. It reuses response.Header, of which it sets only Revision, and the
// storage of response.Events. The events are shared and must not be modified.
func (s *Stream) Next(response *pb.WatchResponse) bool { return s.NextUnless(response, nil) }

// NextUnless is Next, but takes nothing if isBlocked returns true. isBlocked
// runs under the stream's lock, so it sees every change before a queued event.
func (s *Stream) NextUnless(response *pb.WatchResponse, isBlocked func() bool) bool {
	clear(response.Events)
	response.Events = response.Events[:0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isBlocked != nil && isBlocked() {
		return false
	}
	q, found := &s.queue, false
	for !found && q.getLength() > 0 {
		head := &q.responses[q.head]
		if found = head.kind != kindDiscarded; found {
			head.fill(response, s.hub.config.MaxFragmentBytes)
		}
		if found && response.Fragment {
			q.openSequence = max(q.openSequence, q.headSequence+1)
		} else {
			q.pop()
		}
	}
	s.publishQueue()
	s.scheduleReplay()
	return found
}

// fill sets response from r. If response is a fragment, r keeps the other events.
func (r *queuedResponse) fill(response *pb.WatchResponse, maxFragmentBytes int) {
	if response.Header == nil {
		response.Header = &pb.ResponseHeader{}
	}
	response.Header.Revision, response.CompactRevision = r.revision, 0
	if r.kind == kindCompacted {
		response.Header.Revision, response.CompactRevision = 0, r.revision // as in etcd
	}
	response.WatchId, response.CancelReason, response.Fragment = r.watchID, r.reason, false
	response.Created = r.kind == kindCreated || r.kind == kindRejected
	response.Canceled = r.kind == kindRejected || r.kind == kindCanceled || r.kind == kindCompacted
	if r.kind != kindEvents {
		return
	}
	restCount := len(r.rest)
	// r.bytes exceeds the encoded size, so a smaller response needs no measuring.
	if r.watcher.allowsFragments && r.bytes >= maxFragmentBytes {
		restCount = countFitting(r.rest, maxFragmentBytes-maxEnvelopeBytes-computeEncodedSize(r.first))
	}
	response.Events = append(append(response.Events, r.first), r.rest[:restCount]...)
	if restCount < len(r.rest) {
		response.Fragment, r.isPartial = true, true
		r.first, r.rest = r.rest[restCount], r.rest[restCount+1:]
	}
}

func computeEncodedSize(event *mvccpb.Event) int { return 1 + protowire.SizeBytes(proto.Size(event)) }

// countFitting returns how many leading events encode to less than maxBytes.
func countFitting(events []*mvccpb.Event, maxBytes int) int {
	for i, event := range events {
		if maxBytes -= computeEncodedSize(event); maxBytes <= 0 {
			return i
		}
	}
	return len(events)
}
