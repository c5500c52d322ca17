package grpcserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// outgoingMessage is the part of a message that is not in the output yet.
type outgoingMessage struct {
	// head precedes tail. It starts as the message's prefix.
	head      []byte
	tail      mem.BufferSlice
	byteCount int
}

// moveTo adds the next byteCount bytes to o.
func (m *outgoingMessage) moveTo(o *output, byteCount int) {
	m.byteCount -= byteCount
	for byteCount > len(m.head) {
		o.addPayload(m.head)
		byteCount -= len(m.head)
		m.head, m.tail = m.tail[0].ReadOnlyData(), m.tail[1:]
	}
	o.addPayload(m.head[:byteCount])
	m.head = m.head[byteCount:]
}

// SendMsg returns once all of message is in the connection's output or beyond.
func (s *stream) SendMsg(message any) error {
	prefix, body, err := s.encodeResponse(message)
	if err != nil {
		return err
	}
	defer body.Free()
	return s.sendData(&outgoingMessage{head: prefix[:], tail: body, byteCount: messagePrefixBytes + body.Len()})
}

// compressedMessage is a response that Compress has encoded and compressed.
type compressedMessage struct{ body mem.BufferSlice }

// Compress does the compression of call.SendMsg(message) in advance, and returns
// the message to send instead. For a call without compression that is message.
func Compress(call grpc.ServerStream, message any) (any, error) {
	if own, isOwn := call.(interface{ compressResponse(any) (any, error) }); isOwn {
		return own.compressResponse(message)
	}
	return message, nil
}

func (s *callState) compressResponse(message any) (any, error) {
	if s.compressor == nil {
		return message, nil
	}
	body, err := s.encodeBody(message)
	return compressedMessage{body}, err
}

func (s *callState) encodeBody(message any) (mem.BufferSlice, error) {
	if compressed, isCompressed := message.(compressedMessage); isCompressed {
		return compressed.body, nil
	}
	body, err := s.config.Codec.Marshal(message)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	if s.compressor != nil {
		if body, err = s.compress(body); err != nil {
			return nil, status.Errorf(codes.Internal, "compress the response: %v", err)
		}
	}
	return body, nil
}

// encodeResponse returns message as it is sent. The caller frees body.
func (s *callState) encodeResponse(message any) (prefix [messagePrefixBytes]byte, body mem.BufferSlice, err error) {
	if body, err = s.encodeBody(message); err != nil {
		return prefix, nil, err
	}
	if s.compressor != nil {
		prefix[0] = 1
	}
	bodyBytes := body.Len()
	if bodyBytes > math.MaxInt32 {
		body.Free()
		return prefix, nil, status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", bodyBytes, math.MaxInt32)
	}
	binary.BigEndian.PutUint32(prefix[1:], uint32(bodyBytes))
	return prefix, body, nil
}

// compress frees data.
func (s *callState) compress(data mem.BufferSlice) (mem.BufferSlice, error) {
	defer data.Free()
	var compressed bytes.Buffer
	writer, err := s.compressor.Compress(&compressed)
	if err != nil {
		return nil, err
	}
	for _, buffer := range data {
		_, writeErr := writer.Write(buffer.ReadOnlyData())
		err = errors.Join(err, writeErr)
	}
	err = errors.Join(err, writer.Close())
	return mem.BufferSlice{mem.SliceBuffer(compressed.Bytes())}, err
}

func (s *stream) sendData(message *outgoingMessage) error {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isInsideMessage {
		return status.Error(codes.Internal, "the previous message of this stream is incomplete")
	}
	for message.byteCount > 0 {
		if err := s.waitForTurn(); err != nil {
			return err
		}
		if !s.hasSentHeaders {
			s.hasSentHeaders = true
			c.output.addHeaders(s.id, 0, appendResponseHeaders(make([]hpack.HeaderField, 0, 3), "200", s.compressor))
		}
		for message.byteCount > 0 && s.sendWindow > 0 && c.canSendData() {
			frameBytes := min(message.byteCount, maxFrameBytes, s.sendWindow, c.sendWindow)
			s.sendWindow, c.sendWindow = s.sendWindow-frameBytes, c.sendWindow-frameBytes
			c.output.startFrame(http2.FrameData, 0, s.id, frameBytes)
			message.moveTo(&c.output, frameBytes)
			s.isInsideMessage = message.byteCount > 0
			c.countResponseBytes(frameBytes)
		}
		// The end of a single response shares a write with its trailers.
		// Without room for another message, the client must see what it has to acknowledge.
		canDefer := s.defersWrites && s.sendWindow > 0 && c.canSendData()
		if message.byteCount > 0 || s.method.hasServerStream && !canDefer {
			c.flush()
		}
	}
	return nil
}

// streamKey is the context key of a call with a server stream.
type streamKey struct{}

// DeferWrites lets consecutive messages of the call of ctx share a write. They may
// stay in the output until the handler returns or calls flush, which can block.
// For a context of another server it does nothing.
func DeferWrites(ctx context.Context) (flush func()) {
	s, isKnown := ctx.Value(streamKey{}).(*stream)
	if !isKnown {
		return func() {}
	}
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.defersWrites = true
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.flush()
	}
}

// waitForTurn waits until the connection can take data and no stream has waited
// longer. A small response therefore waits for one write of each large one.
func (s *stream) waitForTurn() error {
	c := s.connection
	for s.sendWindow <= 0 {
		if err := s.waitForChange(); err != nil {
			return err
		}
	}
	if len(c.senders) > 0 || !c.canSendData() {
		c.senders = append(c.senders, s)
		defer c.removeSender(s)
		for c.senders[0] != s || !c.canSendData() {
			if err := s.waitForChange(); err != nil {
				return err
			}
		}
	}
	if s.isRemoved {
		return s.getContextError()
	}
	return nil
}

func (c *Connection) removeSender(s *stream) {
	if index := slices.Index(c.senders, s); index == 0 {
		c.senders[0], c.senders = nil, c.senders[1:]
	} else {
		c.senders = slices.Delete(c.senders, index, index+1)
	}
	c.wakeFirstSender()
}

// finish ends the call with the result of its handler.
func (s *stream) finish(result error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case s.isRemoved:
	case s.isInsideMessage:
		// The deadline has passed, which clients report as such only for this code.
		c.resetStream(s.id, http2.ErrCodeCancel)
	default:
		trailers := make([]hpack.HeaderField, 0, 4)
		if !s.hasSentHeaders {
			trailers = appendResponseHeaders(trailers, "200", nil)
		}
		c.endResponse(s.id, appendStatus(trailers, result), s.isRequestComplete)
		c.removeStream(s)
	}
	c.flush()
}
