package watch

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/etcdwire"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// The numbers of WatchResponse.watch_id, created and events.
const watchIDField, createdField, eventsField = 2, 3, 11

// sharedEvent is an event that is encoded once, as a field of a WatchResponse, for
// all watchers that get it in one step.
type sharedEvent struct {
	buffer   *pool.Buffer
	revision int64
	// referenceCount counts the step and the queued responses.
	referenceCount atomic.Int32
}

var sharedEvents = sync.Pool{New: func() any { return new(sharedEvent) }}

func (e *sharedEvent) getMemoryBytes() int { return eventOverheadBytes + len(e.buffer.Data) }

func (h *Hub) encodeEvent(event *mvccpb.Event) *sharedEvent {
	e, size := sharedEvents.Get().(*sharedEvent), etcdwire.MeasureEvent(event)
	e.buffer, e.revision = pool.Get(etcdwire.MeasureField(size)), event.Kv.ModRevision
	e.buffer.Data = etcdwire.AppendEvent(etcdwire.AppendLengthPrefix(e.buffer.Data, eventsField, size), event)
	e.referenceCount.Store(1)
	h.queuedBytes.Add(int64(e.getMemoryBytes()))
	return e
}

func (h *Hub) releaseEvent(e *sharedEvent) {
	if e.referenceCount.Add(-1) > 0 {
		return
	}
	h.queuedBytes.Add(int64(-e.getMemoryBytes()))
	e.buffer.Release()
	e.buffer = nil
	sharedEvents.Put(e)
}

// eventBatch encodes the events of one step on demand.
type eventBatch struct {
	events []*mvccpb.Event
	// encoded has two elements for each event: without its PrevKv, and with it.
	encoded         []*sharedEvent
	withoutPrevious mvccpb.Event
}

// reset drops the references to the current events, and starts a batch of events.
func (b *eventBatch) reset(h *Hub, events []*mvccpb.Event) {
	for _, e := range b.encoded {
		if e != nil {
			h.releaseEvent(e)
		}
	}
	if cap(b.encoded) > maxStepMatches {
		b.encoded = nil
	}
	b.events, b.withoutPrevious.Kv = events, nil
	b.encoded = slices.Grow(b.encoded[:0], 2*len(events))[:2*len(events)]
	clear(b.encoded)
}

// getEncoded returns the event at eventIndex in the form that filter selects.
func (b *eventBatch) getEncoded(h *Hub, eventIndex int, filter *eventFilter) *sharedEvent {
	event, slot := b.events[eventIndex], &b.encoded[2*eventIndex]
	if event.PrevKv != nil && filter.includesPrevious(event) {
		slot = &b.encoded[2*eventIndex+1]
	} else if *slot == nil {
		b.withoutPrevious.Type, b.withoutPrevious.Kv = event.Type, event.Kv
		event = &b.withoutPrevious
	}
	if *slot == nil {
		*slot = h.encodeEvent(event)
	}
	return *slot
}

// envelopes holds responses without events.
var envelopes = sync.Pool{New: func() any { return &pb.WatchResponse{Header: &pb.ResponseHeader{}} }}

// encode returns r as a WatchResponse.
func (r *queuedResponse) encode(isFragment bool, fillHeader func(*pb.ResponseHeader)) *pool.Buffer {
	envelope := envelopes.Get().(*pb.WatchResponse)
	defer envelopes.Put(envelope)
	envelope.Header.Reset()
	envelope.Header.Revision, envelope.CompactRevision = r.revision, 0
	if r.kind == kindCompacted {
		envelope.Header.Revision, envelope.CompactRevision = 0, r.revision // as in etcd
	}
	envelope.WatchId, envelope.CancelReason, envelope.Fragment = r.watchID, strings.ToValidUTF8(r.reason, "?"), isFragment
	envelope.Created = r.kind == kindCreated || r.kind == kindRejected
	envelope.Canceled = r.kind == kindRejected || r.kind == kindCanceled || r.kind == kindCompacted
	if r.isIdleCreation {
		resume.SetIdleCreation(envelope)
		defer envelope.ProtoReflect().SetUnknown(nil)
	}
	fillHeader(envelope.Header)
	var storage [maxEnvelopeBytes]byte
	encodedEnvelope := storage[:0]
	if r.kind == kindEvents && !isFragment || r.kind == kindCreated && !r.isIdleCreation {
		encodedEnvelope = etcdwire.AppendInteger(etcdwire.AppendHeader(encodedEnvelope, envelope.Header), watchIDField, uint64(r.watchID))
		if envelope.Created {
			encodedEnvelope = etcdwire.AppendInteger(encodedEnvelope, createdField, 1)
		}
	} else {
		encodedEnvelope, _ = proto.Marshal(envelope) // Only a string that is not UTF-8 causes an error.
	}
	size := len(encodedEnvelope)
	for _, e := range r.getEvents() {
		size += len(e.buffer.Data)
	}
	buffer := pool.Get(size)
	buffer.Data = append(buffer.Data, encodedEnvelope...)
	for _, e := range r.getEvents() {
		buffer.Data = append(buffer.Data, e.buffer.Data...)
	}
	return buffer
}
