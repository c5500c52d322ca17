package grpcserver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// messagePartBytes is the memory of SendFrom.
const messagePartBytes = grpcwire.MaxFrameBytes

// outgoingMessage is the part of a message that is not in the output yet.
type outgoingMessage struct {
	prefix [grpcwire.MessagePrefixBytes]byte
	// The unsent bytes are prefix[prefixOffset:], head and tail.
	prefixOffset int
	head         []byte
	tail         mem.BufferSlice
	byteCount    int
	// isContinued means that tail is not the end of the message.
	isContinued bool
}

func (m *outgoingMessage) setPrefix(isCompressed bool, bodyBytes int) error {
	if bodyBytes > math.MaxInt32 {
		return status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", bodyBytes, math.MaxInt32)
	}
	if isCompressed {
		m.prefix[0] = 1
	}
	binary.BigEndian.PutUint32(m.prefix[1:], uint32(bodyBytes))
	return nil
}

// moveTo adds the next byteCount bytes to o.
func (m *outgoingMessage) moveTo(o *output, byteCount int) {
	m.byteCount -= byteCount
	prefixBytes := min(byteCount, grpcwire.MessagePrefixBytes-m.prefixOffset)
	o.AddPayload(m.prefix[m.prefixOffset:][:prefixBytes])
	m.prefixOffset, byteCount = m.prefixOffset+prefixBytes, byteCount-prefixBytes
	for byteCount > len(m.head) {
		o.AddPayload(m.head)
		byteCount -= len(m.head)
		m.head, m.tail = m.tail[0].ReadOnlyData(), m.tail[1:]
	}
	o.AddPayload(m.head[:byteCount])
	m.head = m.head[byteCount:]
}

// SendMsg encodes, compresses and sends message.
func (c *Call) SendMsg(message any) error {
	body, err := c.server.config.Codec.Marshal(message)
	if err != nil {
		return status.Errorf(codes.Internal, "encode the response: %v", err)
	}
	if body, err = c.Compress(body); err != nil {
		return err
	}
	return c.Send(body)
}

// Send sends and frees body, a result of Compress. It returns once all of it is in
// the connection's output or beyond.
func (c *Call) Send(body mem.BufferSlice) error {
	message := outgoingMessage{tail: body}
	if err := message.setPrefix(c.compressor != nil, body.Len()); err != nil {
		body.Free()
		return err
	}
	return c.stream.sendMessage(message)
}

// SendFrom sends the first byteCount bytes of body as one uncompressed message, of which it
// holds one part at a time. An error after the first part resets the stream when the call ends.
func (c *Call) SendFrom(body io.Reader, byteCount int) error {
	var message outgoingMessage
	err := message.setPrefix(false, byteCount)
	buffer, part := pool.Get(messagePartBytes), new(mem.SliceBuffer)
	for message.tail = (mem.BufferSlice{part}); err == nil && byteCount > 0; message.prefixOffset = grpcwire.MessagePrefixBytes {
		*part = buffer.Data[:min(byteCount, messagePartBytes-grpcwire.MessagePrefixBytes+message.prefixOffset)]
		byteCount -= len(*part)
		if _, err = io.ReadFull(body, *part); err == nil {
			message.isContinued = byteCount > 0
			err = c.stream.sendMessage(message)
		}
	}
	buffer.Release()
	return err
}

// Flush writes the messages of a Session, which share a write until then. It can block.
func (c *Call) Flush() { c.stream.flush() }

// Compress takes over an encoded message, and applies the call's compression, if any.
func (c *Call) Compress(data mem.BufferSlice) (mem.BufferSlice, error) {
	if c.compressor == nil {
		return data, nil
	}
	defer data.Free()
	compressed, err := compress(c.compressor, data)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "compress the response: %v", err)
	}
	return compressed, nil
}

func compress(compressor encoding.Compressor, data mem.BufferSlice) (mem.BufferSlice, error) {
	var compressed bytes.Buffer
	writer, err := compressor.Compress(&compressed)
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

// sendMessage frees message.tail.
func (s *stream) sendMessage(message outgoingMessage) error {
	defer message.tail.Free()
	message.byteCount = grpcwire.MessagePrefixBytes - message.prefixOffset + message.tail.Len()
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isInsideMessage && message.prefixOffset == 0 {
		return status.Error(codes.Internal, "the previous message of this stream is incomplete")
	}
	for message.byteCount > 0 {
		if err := s.waitForTurn(); err != nil {
			return err
		}
		if !s.hasSentHeaders {
			s.addHeaders()
		}
		for message.byteCount > 0 && s.getSendWindow() > 0 && c.canSendData() {
			frameBytes := min(message.byteCount, grpcwire.MaxFrameBytes, s.getSendWindow(), c.sendWindow)
			s.sendWindowOffset, c.sendWindow = s.sendWindowOffset-frameBytes, c.sendWindow-frameBytes
			c.output.StartFrame(http2.FrameData, 0, s.id, frameBytes)
			message.moveTo(&c.output, frameBytes)
			s.isInsideMessage = message.byteCount > 0 || message.isContinued
			s.progressBytes += frameBytes
			c.countResponseBytes(frameBytes)
		}
		// The end of a single response shares a write with its trailers.
		// Without room for another message, the client must see what it has to acknowledge.
		canDefer := s.call.session.Load() != nil && s.getSendWindow() > 0 && c.canSendData()
		if message.byteCount > 0 || s.call.method.hasServerStream && !canDefer {
			c.flush()
		}
	}
	return nil
}

func (s *stream) addHeaders() {
	s.hasSentHeaders = true
	s.connection.output.AddHeaders(s.id, 0, appendResponseHeaders(make([]hpack.HeaderField, 0, 3), "200", s.call.compressor))
}

func (s *stream) flush() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.connection.flush()
}

// waitForTurn waits until the connection can take data and no stream has waited
// longer. A small response therefore waits for one write of each large one.
func (s *stream) waitForTurn() error {
	c := s.connection
	if err := s.waitForWindow(); err != nil {
		return err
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
		return s.call.getEndError()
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

// sendStatus ends the call.
func (s *stream) sendStatus(result error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case s.isRemoved:
	case s.http != nil:
		s.http.endResponse(result)
	case s.isInsideMessage && status.Code(result) == codes.Unavailable && !s.call.HasExpired():
		c.resetStream(s.id, http2.ErrCodeInternal) // clientv3 reopens a watch stream after this code.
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

// CanSendAtOnce reports whether the connection of the call has written all its output, and both windows have room for byteCount.
func (c *Call) CanSendAtOnce(byteCount int) bool {
	s := c.stream
	conn := s.connection
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	return !conn.output.isFlushing && min(s.getSendWindow(), conn.sendWindow) >= byteCount
}
