package grpcclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// maxTimeoutUnits is the largest number in a grpc-timeout field.
	maxTimeoutUnits = 99999999
	// inlineHeadBytes holds the prefix of a message and a request ID.
	inlineHeadBytes = 40
)

// Header describes a call.
type Header struct {
	// Method is the full name of the method.
	Method string
	// Metadata is the custom fields, of which those without a value are omitted.
	Metadata [9]hpack.HeaderField
	// CallerFields follow Metadata, also those without a value.
	CallerFields []hpack.HeaderField
	// Deadline is told to the server unless it is zero. It does not end the stream.
	Deadline time.Time
}

// Stream is one call. Close must follow.
type Stream struct {
	connection *Connection
	header     Header
	// received is notified when Receive may have a new result, and sent, unless it is nil, when IsSending turns false.
	received, sent chan<- struct{}
	observer       Observer
	// id is 0 until the headers are in the output.
	id uint32
	// err is nil until the stream ends, and io.EOF after a success.
	err error
	// hasResponse is set by the server's first frame.
	hasResponse bool

	// The unsent bytes are head, which starts in inlineHead, and body.
	head, body []byte
	inlineHead [inlineHeadBytes]byte
	// sendWindowOffset is relative to the connection's initialSendWindow.
	sendWindowOffset                        int
	isQueued, isRequestComplete, hasSentEnd bool

	input input
}

// StartCall sends a call whose one request is preamble and body. It uses body until IsSending is false.
// changed, whose capacity is 1, is notified when Receive may have a new result.
func (c *Connection) StartCall(header Header, preamble, body []byte, changed chan<- struct{}) *Stream {
	s := &Stream{connection: c, header: header, received: changed, isRequestComplete: true}
	s.setMessage(preamble, body)
	return s.start()
}

// StartStream opens a stream. sent is notified like received, when IsSending turns false.
func (c *Connection) StartStream(header Header, received, sent chan<- struct{}) *Stream {
	return (&Stream{connection: c, header: header, received: received, sent: sent}).start()
}

func (s *Stream) start() *Stream {
	c := s.connection
	s.input.windowBytes, s.input.grantedBytes = StreamWindowBytes, StreamWindowBytes
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.usable.Err() != nil {
		s.finish(ErrUnsent)
	} else {
		c.unopened = append(c.unopened, s)
	}
	return s
}

func (s *Stream) setMessage(preamble, body []byte) {
	prefix := binary.BigEndian.AppendUint32(s.inlineHead[:1], uint32(len(preamble)+len(body)))
	s.head, s.body = append(prefix, preamble...), body
}

// Send sends message, which it uses until IsSending is false. That must be false before.
// It returns false after CloseSend or the end of the stream.
func (s *Stream) Send(message []byte) bool {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	if s.err != nil || s.isRequestComplete {
		return false
	}
	s.setMessage(nil, message)
	s.enqueue()
	return true
}

// CloseSend ends the requests.
func (s *Stream) CloseSend() {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	s.isRequestComplete = true
	s.enqueue()
}

// IsSending reports whether s still uses the bytes of a request.
func (s *Stream) IsSending() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.countUnsentBytes() > 0
}

// Close cancels the call unless it has ended, and releases its buffers. It may be called again.
func (s *Stream) Close() {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	s.reset(context.Canceled)
	if len(s.input.messages) > 0 {
		// The status must not follow a gap.
		s.err = context.Canceled
	}
	s.input.release(s.connection)
}

func (s *Stream) countUnsentBytes() int { return len(s.head) + len(s.body) }

func (s *Stream) getSendWindow() int { return s.connection.initialSendWindow + s.sendWindowOffset }

// enqueue adds s to the senders if it has a frame to send, and the window for it.
func (s *Stream) enqueue() {
	hasFrame := s.isRequestComplete && !s.hasSentEnd
	if s.countUnsentBytes() > 0 {
		hasFrame = s.getSendWindow() > 0
	}
	if hasFrame && s.id != 0 && s.err == nil && !s.isQueued {
		s.isQueued, s.connection.senders = true, append(s.connection.senders, s)
	}
}

func (s *Stream) addHeaders() {
	c := s.connection
	fields := append(make([]hpack.HeaderField, 0, 13),
		hpack.HeaderField{Name: ":method", Value: "POST"}, hpack.HeaderField{Name: ":scheme", Value: c.scheme},
		hpack.HeaderField{Name: ":path", Value: s.header.Method}, hpack.HeaderField{Name: ":authority", Value: c.authority},
		hpack.HeaderField{Name: "content-type", Value: grpcwire.ContentType}, hpack.HeaderField{Name: "te", Value: "trailers"})
	if !s.header.Deadline.IsZero() {
		// Rounding up lets the caller's deadline pass before the server's.
		if count := max(time.Until(s.header.Deadline).Milliseconds(), 0) + 1; count <= maxTimeoutUnits {
			fields = append(fields, hpack.HeaderField{Name: "grpc-timeout", Value: string(append(strconv.AppendInt(make([]byte, 0, 16), count, 10), 'm'))})
		}
	}
	for _, field := range s.header.Metadata {
		if field.Value != "" {
			fields = append(fields, field)
		}
	}
	s.id = c.nextStreamID
	c.streams[s.id] = s
	c.output.AddHeaders(s.id, 0, append(fields, s.header.CallerFields...))
	s.enqueue()
	c.nextStreamID += 2
	if c.nextStreamID >= math.MaxInt32 {
		c.rejectStreams(errors.New("the connection has used all stream IDs"))
	}
}

// addData adds one DATA frame of a stream that was taken from the senders.
func (s *Stream) addData() {
	c, flags := s.connection, http2.Flags(0)
	byteCount := max(0, min(s.countUnsentBytes(), s.getSendWindow(), c.sendWindow, grpcwire.MaxFrameBytes))
	isLast := byteCount == s.countUnsentBytes()
	if isLast && s.isRequestComplete {
		flags, s.hasSentEnd = http2.FlagDataEndStream, true
	}
	headBytes := min(byteCount, len(s.head))
	c.output.StartFrame(http2.FrameData, flags, s.id, byteCount)
	c.output.AddPayload(s.head[:headBytes])
	c.output.AddPayload(s.body[:byteCount-headBytes])
	s.head, s.body = s.head[headBytes:], s.body[byteCount-headBytes:]
	c.sendWindow, s.sendWindowOffset, s.isQueued = c.sendWindow-byteCount, s.sendWindowOffset-byteCount, false
	s.enqueue()
	if isLast {
		s.body = nil
		wait.Notify(s.sent)
	}
}

// finish ends s without sending a frame.
func (s *Stream) finish(err error) {
	c := s.connection
	switch {
	case s.err != nil:
		return
	case s.id == 0:
		removeStream(&c.unopened, s)
	case s.isQueued:
		removeStream(&c.senders, s)
	}
	delete(c.streams, s.id)
	s.err, s.head, s.body = err, nil, nil
	s.notifyReceived()
	wait.Notify(s.sent)
}

func (s *Stream) reset(err error) {
	if s.err == nil && s.id != 0 {
		s.connection.output.AddReset(s.id, http2.ErrCodeCancel)
	}
	s.finish(err)
}

func (s *Stream) finishUnprocessed() {
	if s.hasResponse {
		s.finish(fmt.Errorf("%w: the server refused it after responding", ErrLost))
	} else {
		s.finish(ErrUnsent)
	}
}

func (s *Stream) finishWithTrailers(err error) {
	if s.input.prefixBytes > 0 {
		err = fmt.Errorf("%w: its last message is incomplete", ErrLost)
	}
	if s.hasSentEnd {
		s.finish(err)
	} else {
		s.reset(err)
	}
}
