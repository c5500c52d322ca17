package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"steadykv.example/steadykv/internal/base/processors"
)

// A connection carries one request and its responses, each framed by a 4-byte
// little-endian length. The receiver sends appliedSignal for each response that it
// has applied, and closes the connection after the last.
const (
	appliedSignal = 0
	// progressSignal says that bytes still arrive. Release 0.5.0 takes it for appliedSignal, and ends the
	// stream once it has more signals than responses. So a source that may run 0.5.0 gets it only after a stream has timed out.
	// It is sent after progressSignalDelay without a signal.
	progressSignal      = 1
	progressSignalDelay = receiverTimeout * 2 / 3

	frameHeaderBytes = 4
	// maxRequestBytes exceeds the range boundaries of a request with long keys.
	maxRequestBytes = maxMessageBytes

	// stateWindow is the number of unacknowledged responses. With 1 MiB chunks
	// it fills a 50 MB/s link up to a round trip of 200 ms, and is what an
	// interrupted stream can waste.
	stateWindow = 10
	// historyWindow keeps at most 1 MiB ahead of log entries on a shared link.
	historyWindow = 4
	// Half of the processors, within these bounds, read the values of a stream's responses and compress them. That takes six times as long as the scan.
	minEncoderCount, maxEncoderCount = 2, 6

	// maxStreams bounds the source's memory. Further connections wait.
	maxStreams = 8
	// maxLearnerStreams further streams of each kind are for fed learners, which therefore delay no voter's catch-up, and take a bounded share of the source.
	maxLearnerStreams = 1
	// bulkSlotTimeout sends a learner on to its next source, which may have become free or ready meanwhile.
	bulkSlotTimeout = 500 * time.Millisecond
	// receiverTimeout ends a stream whose receiver makes no progress.
	receiverTimeout = 30 * time.Second
	// receiverTimeoutMargin is how much sooner a receiver, whose clock starts later, may see that timeout.
	receiverTimeoutMargin = time.Second
)

func writeFrame(connection net.Conn, message []byte) error {
	buffers := net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(len(message))), message}
	_, err := buffers.WriteTo(connection)
	return err
}

func readFrame(reader io.Reader, maxBytes uint32) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxBytes {
		return nil, fmt.Errorf("catch-up message of %d bytes exceeds the limit of %d", length, maxBytes)
	}
	message := make([]byte, length)
	_, err := io.ReadFull(reader, message)
	return message, err
}

// Serve answers the connections of listener, which it closes. It returns nil
// once ctx has ended and every stream is closed.
func (s *Source) Serve(ctx context.Context, listener net.Listener) error {
	slots := newStreamSlots()
	var streams sync.WaitGroup
	defer streams.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil && err != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept a catch-up connection: %w", err)
		}
		streams.Go(func() { s.serveConnection(ctx, connection, slots) })
	}
}

// streamSlots bounds the streams of a source. A learner's later rounds have their own slots, so that it finishes while others begin.
type streamSlots struct{ voters, learnerBulk, learnerRounds *semaphore.Weighted }

func newStreamSlots() streamSlots {
	return streamSlots{semaphore.NewWeighted(maxStreams), semaphore.NewWeighted(maxLearnerStreams), semaphore.NewWeighted(maxLearnerStreams)}
}

// acquire waits no longer than the receiver waits for its first response. It returns nil if no slot became free.
func (s streamSlots) acquire(ctx context.Context, isLearner, isBulk bool) (release func()) {
	slots, timeout := s.voters, defaultSourceTimeout
	if isLearner && isBulk {
		slots, timeout = s.learnerBulk, bulkSlotTimeout
	} else if isLearner {
		slots = s.learnerRounds
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return nil
	}
	return func() { slots.Release(1) }
}

// serveConnection logs only an unreadable request: the receiver knows the cause of every other failure.
func (s *Source) serveConnection(ctx context.Context, connection net.Conn, slots streamSlots) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	extendDeadline := func() { _ = connection.SetDeadline(time.Now().Add(receiverTimeout)) }
	extendDeadline()
	message, err := readFrame(connection, maxRequestBytes)
	if err != nil {
		if s.Logger != nil && ctx.Err() == nil && !errors.Is(err, io.EOF) {
			s.Logger.Warn("cannot read a catch-up request", "address", connection.RemoteAddr().String(), "error", err)
		}
		return
	}
	stream, window := s.Open(message), stateWindow
	if stream.request.chunks.IsHistory {
		window = historyWindow
	}
	isLearner, isBulk := s.IsFromLearner != nil && s.IsFromLearner(connection), isBulkRequest(stream.request)
	release := slots.acquire(ctx, isLearner, isBulk)
	if release == nil {
		return
	}
	defer release()
	encoderCount := min(max(processors.GetSizingCount()/2, minEncoderCount), maxEncoderCount)
	unacknowledged, responses := make(chan struct{}, window), make(chan chan []byte, encoderCount)
	workers.Go(func() {
		defer close(responses)
		defer stream.Close()
		produceResponses(ctx, stream, isLearner && isBulk, responses)
	})
	workers.Go(func() {
		for next := range responses {
			if !send(ctx, unacknowledged, struct{}{}) || writeFrame(connection, <-next) != nil {
				cancel()
			}
		}
	})
	for acknowledgement := make([]byte, 1); ; extendDeadline() {
		if _, err := io.ReadFull(connection, acknowledgement); err != nil {
			return
		}
		if acknowledgement[0] == progressSignal {
			continue
		}
		select {
		case <-unacknowledged:
		default:
			return
		}
	}
}

// produceResponses builds a response for each free element of responses. It queues a channel that receives
// the message, so that as many can be encoded at once. A paced stream uses one processor, for a part of the time.
func produceResponses(ctx context.Context, stream *Stream, isPaced bool, responses chan<- chan []byte) {
	var encoding sync.WaitGroup
	defer encoding.Wait()
	idleEncoders := make(chan *responseEncoder, cap(responses))
	for range cap(responses) {
		idleEncoders <- &responseEncoder{}
	}
	var pacer learnerPacer
	for ctx.Err() == nil {
		encoder, message, startTime := <-idleEncoders, make(chan []byte, 1), time.Now()
		next := stream.buildResponse(encoder)
		encoding.Go(func() {
			encoded, _ := encoder.encodeResponse(next)
			message <- encoded
			idleEncoders <- encoder
		})
		if isPaced {
			encoding.Wait()
		}
		buildDuration := time.Since(startTime)
		if !send(ctx, responses, message) || next.summary.IsLast {
			return
		}
		if isPaced {
			pacer.pause(ctx, buildDuration)
		}
	}
}

// send reports whether value was sent before ctx ended.
func send[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
