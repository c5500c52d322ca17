package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	defaultChunkBytes = 1 << 20
	// historyChunkDivisor makes history chunks smaller, because log entries may
	// queue behind them on the link.
	historyChunkDivisor = 4
)

// Source serves a member's state to peers. It holds nothing between streams.
type Source struct {
	Machine *state.Machine
	// ChunkBytes is the approximate size of a response. Zero selects the default.
	ChunkBytes int
	// ObserveCommitted, unless nil, is told the newest entry that a receiver has
	// imported. This member cannot serve it before applying that far.
	ObserveCommitted func(index, term uint64)
	// IsFromLearner, unless nil, reports whether a fed learner has opened connection.
	IsFromLearner func(connection net.Conn) bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Stream produces the responses to one request.
type Stream struct {
	source  *Source
	request request
	err     error

	// A final round reads one view, which pins the history that it needs until
	// Close. The other rounds open a view per chunk.
	capture        *state.Capture
	view           *mvcc.View
	metadata       []byte // nil until the keys have been sent
	metadataOffset int

	// encoder belongs to Next.
	encoder responseEncoder
}

// Open returns the stream for an encoded request. The caller closes it. If the
// request cannot be served, the stream's only response says why.
func (s *Source) Open(message []byte) *Stream {
	stream := &Stream{source: s}
	stream.request, stream.err = decodeRequest(message)
	if stream.request.importedIndex > 0 && s.ObserveCommitted != nil {
		s.ObserveCommitted(stream.request.importedIndex, stream.request.importedTerm)
	}
	return stream
}

// Close releases the stream's view. It may be called more than once.
func (s *Stream) Close() {
	if s.view != nil {
		s.view.Close()
		s.view = nil
	}
}

// Next returns the next response, which the caller owns.
func (s *Stream) Next() (message []byte, isLast bool) {
	return s.encoder.encodeResponse(s.buildResponse(&s.encoder))
}

// buildResponse returns the next response, whose record it leaves to encoder. The caller must pass it to encodeResponse.
func (s *Stream) buildResponse(encoder *responseEncoder) response {
	next := response{bodyKind: bodyRecord, appliedBytes: s.source.Machine.Store().Stats().AppliedBytes}
	if s.err == nil {
		next.summary, s.err = s.buildRecord(encoder)
	}
	if s.err != nil {
		next.reject(s.err)
	}
	if next.summary.IsLast {
		s.Close()
		s.err = errors.New("the stream has ended")
	}
	return next
}

// buildRecord sets encoder.record to the next record for state.Machine.ApplyTransfer.
func (s *Stream) buildRecord(encoder *responseEncoder) (summary mvcc.ChunkSummary, err error) {
	chunkBytes := cmp.Or(s.source.ChunkBytes, defaultChunkBytes)
	if s.metadata != nil {
		start := s.metadataOffset
		s.metadataOffset = min(start+chunkBytes, len(s.metadata))
		encoder.record = state.AppendMetadataRecord(encoder.record[:0], s.metadata, start, s.metadataOffset, s.view.Hash(), s.capture.Position.Configuration.GetVersion())
		return mvcc.ChunkSummary{IsLast: s.metadataOffset == len(s.metadata)}, nil
	}
	if s.view == nil {
		s.capture, s.view = s.source.Machine.OpenView()
		// The view of a failed machine has a part of the entry after its position.
		if err := s.source.Machine.Err(); err != nil {
			return summary, err
		}
	}
	if !s.request.isFinal {
		defer s.Close()
	} else if index := s.capture.Position.Index; index < s.request.minIndex {
		return summary, fmt.Errorf("applied index %d is below the minimum index %d", index, s.request.minIndex)
	}
	if term := s.capture.Position.Term; raft.MaySpanRecovery(term, s.request.importedTerm) {
		return summary, fmt.Errorf("applied term %d precedes a recovery, and the receiver has state of term %d", term, s.request.importedTerm)
	}
	if s.request.chunks.IsHistory {
		encoder.record, chunkBytes = state.AppendHistoryRecordHeader(encoder.record[:0]), chunkBytes/historyChunkDivisor
	} else {
		encoder.record = state.AppendKeysRecordHeader(encoder.record[:0], s.capture.Position)
	}
	if !s.request.isFinal {
		// The values are read beside the scan for the next chunk.
		if err := s.view.CollectTransferChunk(&encoder.chunk, &s.request.chunks, chunkBytes); err != nil {
			return summary, err
		}
		encoder.view, s.view = s.view, nil
		return encoder.chunk.Summary, nil
	}
	encoder.record, summary, err = s.view.AppendTransferChunk(encoder.record, &s.request.chunks, chunkBytes)
	if summary.IsLast {
		s.metadata, summary.IsLast = state.AppendCapture(nil, s.capture), false
	}
	return summary, err
}
