package watch

import (
	"errors"
	"fmt"
	"io"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/pool"
)

const (
	// maxCopiedBytes bounds the events that a sender holds outside the queue.
	maxCopiedBytes = 16 << 10
	// maxMessageBytes is the limit of gRPC. A larger response is split even if its watch did not ask for fragments.
	maxMessageBytes = math.MaxInt32
)

// ErrUnreadable is in each error of NextMessage and of an EventReader.
var ErrUnreadable = errors.New("cannot read the events of a watch response")

// newUnreadableError does not wrap cause, whose gRPC status must not become that of the stream.
func newUnreadableError(cause string) error { return fmt.Errorf("%w: %s", ErrUnreadable, cause) }

// Message is an encoded WatchResponse: Head, and then Rest unless that is nil.
// The consumer releases Head, and reads Rest to its end before it takes the next message.
type Message struct {
	Head *pool.Buffer
	Rest *EventReader
}

// EventReader reads the events of the first queued response, from the queue or, once
// they are unloaded, from the store. Read may block on the disk.
type EventReader struct {
	stream   *Stream
	position eventPosition
	// endOffset is the end of the current message.
	endOffset  int
	isFragment bool
	// remainderRevision, unless 0, is the last revision of the response, of which only the start is read.
	remainderRevision int64
}

// eventPosition is an offset in the encoded events of a response, with the last
// queued event and the last chunk that are known not to begin after it.
type eventPosition struct {
	offset                  int
	eventIndex, eventOffset int
	chunk                   chunkKey
	chunkOffset             int
}

// Len returns the number of unread bytes of the message.
func (r *EventReader) Len() int { return r.endOffset - r.position.offset }

// Read implements io.Reader. After an error other than io.EOF, the stream must be closed.
func (r *EventReader) Read(target []byte) (byteCount int, err error) {
	if r.Len() == 0 {
		return 0, io.EOF
	}
	target = target[:min(len(target), r.Len())]
	isEnd, err := r.stream.consumeEvents(&r.position, func(data []byte) int {
		copiedCount := copy(target[byteCount:], data)
		byteCount += copiedCount
		return copiedCount
	})
	switch {
	case err != nil:
		return 0, newUnreadableError(err.Error())
	case isEnd != (r.Len() == 0 && !r.isFragment):
		return 0, newUnreadableError("their length has changed")
	case isEnd:
		r.stream.finishResponse()
	}
	return byteCount, nil
}

// consumeEvents passes the first response's events from position on to consume, until
// that takes only a part. Each argument of consume ends with a whole event.
func (s *Stream) consumeEvents(position *eventPosition, consume func(data []byte) (consumedCount int)) (isEnd bool, err error) {
	consumeRest := func(data []byte, dataOffset int) (isConsumed bool) {
		if start := position.offset - dataOffset; start < len(data) {
			position.offset += consume(data[start:])
		}
		return position.offset >= dataOffset+len(data)
	}
	s.mutex.Lock()
	response := &s.queue.getResponses()[0]
	if events := response.getEvents(); events != nil {
		defer s.mutex.Unlock()
		for ; position.eventIndex < len(events) && consumeRest(events[position.eventIndex].buffer.Data, position.eventOffset); position.eventIndex++ {
			position.eventOffset += len(events[position.eventIndex].buffer.Data)
		}
		return position.eventIndex == len(events), nil
	}
	if position.chunk.revision == 0 {
		position.chunk = s.hub.makeFirstChunkKey(response)
	}
	s.mutex.Unlock()
	for position.chunk.revision <= position.chunk.lastRevision {
		p, err := s.hub.getChunk(position.chunk)
		if err != nil || !consumeRest(p.data, position.chunkOffset) {
			return false, err
		}
		position.chunk, position.chunkOffset = p.next, position.chunkOffset+len(p.data)
	}
	return true, nil
}

func (s *Stream) finishResponse() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if head := &s.queue.getResponses()[0]; s.reader.remainderRevision != 0 {
		head.firstRevision, head.revision, head.isPartial = head.revision+1, s.reader.remainderRevision, false
	} else {
		response := s.popResponse()
		response.releaseEvents(s.hub)
	}
	s.reader = nil
	s.publishQueue(wakeImmediate)
	s.scheduleReplay()
}

// NextMessage returns the next response or fragment. fillHeader gets a header with only
// Revision set. It may block on the disk. After an error, the stream must be closed; its
// client can resume elsewhere. Only one goroutine may take messages and close the stream.
//
// Head is nil if there is no response, or if isBlocked returns true. isBlocked
// runs under the stream's lock, so it sees every change before a queued event.
func (s *Stream) NextMessage(fillHeader func(*pb.ResponseHeader), isBlocked func() bool) (Message, error) {
	for {
		response := s.takeResponse(isBlocked)
		switch {
		case response.kind == kindDiscarded:
			return Message{}, nil
		case !response.isPartial:
			head := response.encode(false, fillHeader)
			response.releaseEvents(s.hub)
			return Message{Head: head}, nil
		}
		if s.reader == nil {
			s.reader = &EventReader{stream: s}
		}
		switch err := s.reader.startMessage(response.watcher.allowsFragments); {
		case err != nil:
			if s.reader.position.offset > 0 || !s.handleUnreadable(response.watcher, err) {
				return Message{}, newUnreadableError(err.Error())
			}
		case s.reader.Len() == 0: // The watch's filter accepts no event of a large revision.
			needsProgress := s.undoEmptyResponse()
			s.finishResponse()
			if needsProgress {
				progress := queuedResponse{kind: kindProgress, watchID: response.watchID, revision: response.revision}
				return Message{Head: progress.encode(false, fillHeader)}, nil
			}
		default:
			return Message{Head: response.encode(s.reader.isFragment, fillHeader), Rest: s.reader}, nil
		}
	}
}

// takeResponse removes the first response. One that needs an EventReader stays in
// the queue, and is returned with isPartial and without events.
func (s *Stream) takeResponse(isBlocked func() bool) queuedResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	q, response := &s.queue, queuedResponse{kind: kindDiscarded}
	if isBlocked() {
		return response
	}
	for response.kind == kindDiscarded && q.storage != nil {
		switch head := &q.getResponses()[0]; {
		case s.progress.isSplit && head.kind == kindProgress && head.watchID == noWatchID:
			response = s.takeSplitProgress(head.revision)
		// head.bytes exceeds the encoded size.
		case head.kind != kindEvents || head.list != nil && head.bytes < min(maxCopiedBytes, s.hub.config.MaxFragmentBytes):
			response = s.popResponse()
		default:
			head.isPartial, q.openSequence = true, max(q.openSequence, q.headSequence+1)
			response = *head
			response.list = nil
		}
	}
	if response.kind == kindCanceled {
		s.progress.isSplit = s.progress.isClientV3
	}
	s.publishQueue(wakeImmediate)
	s.scheduleReplay()
	return response
}

// startMessage finds the end of the next message.
func (r *EventReader) startMessage(allowsFragments bool) error {
	maxBytes := maxMessageBytes
	if allowsFragments {
		maxBytes = r.stream.hub.config.MaxFragmentBytes
	}
	end, size := r.position, maxEnvelopeBytes
	isEnd, err := r.stream.consumeEvents(&end, func(data []byte) (consumedCount int) {
		if size+len(data) < maxBytes {
			size += len(data)
			return len(data)
		}
		for consumedCount < len(data) {
			_, _, eventBytes := protowire.ConsumeField(data[consumedCount:])
			if size+eventBytes >= maxBytes && size > maxEnvelopeBytes {
				break
			}
			size, consumedCount = size+eventBytes, consumedCount+eventBytes
		}
		return consumedCount
	})
	r.endOffset, r.isFragment = end.offset, !isEnd
	if err == nil && r.isFragment && r.position.offset == 0 {
		// After the first fragment, a lost value could no longer cancel just this watch.
		_, err = r.stream.consumeEvents(&end, func(data []byte) int { return len(data) })
	}
	return err
}

// handleUnreadable acts if cause means that no member can send the first response. It limits
// that response to the revisions before a lost value, or else ends w in its place.
func (s *Stream) handleUnreadable(w *watcher, cause error) (isHandled bool) {
	lost, isLost := errors.AsType[lostEventError](cause)
	if !isLost && !errors.Is(cause, rpctypes.ErrGRPCCompacted) {
		return false
	}
	s.lockWithHub()
	defer s.unlockWithHub()
	responses := s.queue.getResponses()
	if head := &responses[0]; isLost && lost.revision > head.firstRevision {
		s.reader = &EventReader{stream: s, remainderRevision: max(s.reader.remainderRevision, head.revision)}
		head.revision = lost.revision - 1
		return true
	}
	ending := queuedResponse{kind: kindCompacted, watchID: w.id, revision: s.hub.config.Source.CompactRevision()}
	if isLost {
		ending = queuedResponse{kind: kindCanceled, watchID: w.id, revision: responses[0].firstRevision - 1, reason: cause.Error()}
	}
	s.replaceResponse(&responses[0], ending)
	s.reader = nil
	if isLost && !s.isFinished && s.watchers.find(s.hub, w.id) == w {
		s.removeWatcher(w, "")
	}
	s.endWatcher(w)
	responses = s.queue.getResponses()[1:]
	for i := range responses {
		if response := &responses[i]; response.watcher == w && (isLost || response.kind != kindCanceled) {
			s.replaceResponse(response, queuedResponse{kind: kindDiscarded})
		} else if response.watcher == w {
			// A compacted watch still confirms its client's cancellation, but ends for no second reason.
			response.reason = ""
		}
	}
	s.respondToProgress()
	return true
}

// Next is NextMessage for a consumer in this process. It reports whether it has set response.
func (s *Stream) Next(response *pb.WatchResponse) (bool, error) {
	message, err := s.NextMessage(func(*pb.ResponseHeader) {}, func() bool { return false })
	if message.Head == nil {
		return false, err
	}
	defer message.Head.Release()
	data := message.Head.Data
	if message.Rest != nil {
		rest, err := io.ReadAll(message.Rest)
		if err != nil {
			return false, err
		}
		data = append(data, rest...)
	}
	return true, proto.Unmarshal(data, response)
}
