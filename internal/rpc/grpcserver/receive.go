package grpcserver

import (
	"bytes"
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// A message above streamWindowBytes is large. Its stream gets no window for it until all
	// of its memory is reserved, so half-received messages never wait for each other. A sender
	// that has not sent minBytesBeforeReservation of it takes no part in that queue.
	minBytesBeforeReservation = streamWindowBytes / 2
	// queuedMessageBytes is the memory of a message besides its data.
	queuedMessageBytes = 96
)

type receivedMessage struct {
	buffer       mem.Buffer
	isCompressed bool
}

// getMessageCharge returns what a message costs its connection's fair share.
func getMessageCharge(messageBytes int) int {
	return queuedMessageBytes + min(messageBytes, streamWindowBytes)
}

// input assembles the messages of a stream from DATA frames.
type input struct {
	prefix [grpcwire.MessagePrefixBytes]byte
	// isUnreserved is set while partial is the start of a large message without a reservation.
	isUnreserved bool
	prefixLength int
	// partial holds the start of the message that a complete prefix announces.
	partial  *[]byte
	messages []receivedMessage
	// inline stores messages while there is only one.
	inline [1]receivedMessage
	// unacknowledgedBytes is streamWindowBytes less the window that the client has left.
	unacknowledgedBytes int
	// takenBytes is charged for the last message that was taken, until the next attempt to take one.
	takenBytes int
	// err follows messages. Later data is discarded.
	err error
}

func (s *stream) receiveData(f grpcwire.Frame) {
	in := &s.input
	if s.isRequestComplete {
		s.connection.resetStream(s.id, http2.ErrCodeStreamClosed)
		return
	}
	in.unacknowledgedBytes += f.PaddedBytes
	if in.unacknowledgedBytes > streamWindowBytes {
		s.connection.resetStream(s.id, http2.ErrCodeFlowControl)
		return
	}
	if s.http != nil {
		s.http.receiveBody(f)
		return
	}
	in.addData(f.Payload, &s.call)
	s.isRequestComplete = f.EndsStream()
	s.acknowledgeData()
	if len(in.messages) > 0 || in.err != nil || s.isRequestComplete || in.needsReservation() {
		s.changed.Broadcast()
		s.call.wakeReceiver()
	}
}

func (in *input) addData(data []byte, call *Call) {
	for len(data) > 0 && in.err == nil {
		data, in.err = in.consume(data, call)
	}
}

// takeMessage removes the first message. Without one and without an error, more data must arrive.
func (in *input) takeMessage(isRequestComplete bool, call *Call) (first receivedMessage, isReady bool, err error) {
	if in.takenBytes > 0 {
		call.memory.ReleaseRequest(in.takenBytes + call.decompressedBytes)
		in.takenBytes, call.decompressedBytes = 0, 0
	}
	switch {
	case len(in.messages) > 0:
		first, in.messages[0], in.messages = in.messages[0], receivedMessage{}, in.messages[1:]
		if len(in.messages) == 0 {
			in.messages = nil
		}
		in.takenBytes = getMessageCharge(first.buffer.Len())
		return first, true, nil
	case in.err != nil || !isRequestComplete:
		return first, false, in.err
	case in.prefixLength > 0 || !call.method.hasClientStream:
		return first, false, status.Error(codes.Internal, "the request ended before its message was complete")
	default:
		return first, false, io.EOF
	}
}

func (in *input) getMessageBytes() int { return int(binary.BigEndian.Uint32(in.prefix[1:])) }

func (in *input) needsReservation() bool {
	return in.isUnreserved && len(*in.partial) >= minBytesBeforeReservation
}

// getReservationBytes returns the memory of the partial message, and of its decompressed form.
func (in *input) getReservationBytes(config *Config) int {
	if in.prefix[0] != 0 {
		return in.getMessageBytes() + config.MaxMessageBytes
	}
	return in.getMessageBytes()
}

// consume takes the bytes of one message from data, and returns the rest.
func (in *input) consume(data []byte, call *Call) ([]byte, error) {
	config := &call.server.config
	copied := copy(in.prefix[in.prefixLength:], data)
	in.prefixLength, data = in.prefixLength+copied, data[copied:]
	if in.prefixLength < grpcwire.MessagePrefixBytes {
		return nil, nil
	}
	messageBytes := in.getMessageBytes()
	if messageBytes > config.MaxMessageBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", messageBytes, config.MaxMessageBytes)
	}
	if in.partial == nil {
		if err := call.memory.Charge(getMessageCharge(messageBytes)); err != nil {
			return nil, err
		}
		if len(data) >= messageBytes && mem.IsBelowBufferPoolingThreshold(messageBytes) {
			call.memory.CountReceived(messageBytes)
			in.addMessage(mem.SliceBuffer(append(make([]byte, 0, messageBytes), data[:messageBytes]...)))
			return data[messageBytes:], nil
		}
		in.partial, in.isUnreserved = newMessageBuffer(config.Buffers, messageBytes), messageBytes > streamWindowBytes
	}
	count := min(len(data), messageBytes-len(*in.partial))
	if len(*in.partial)+count > cap(*in.partial) {
		larger := config.Buffers.Get(messageBytes)
		*larger = append((*larger)[:0], *in.partial...)
		config.Buffers.Put(in.partial)
		in.partial = larger
	}
	call.memory.CountReceived(count)
	*in.partial = append(*in.partial, data[:count]...)
	if len(*in.partial) == messageBytes {
		call.memory.FinishBody()
		in.addMessage(mem.NewBuffer(in.partial, config.Buffers))
	}
	return data[count:], nil
}

func (in *input) addMessage(buffer mem.Buffer) {
	if in.messages == nil {
		in.messages = in.inline[:0]
	}
	in.messages = append(in.messages, receivedMessage{buffer, in.prefix[0] != 0})
	if len(in.messages) > 1 {
		clear(in.inline[:])
	}
	in.partial, in.prefixLength, in.isUnreserved = nil, 0, false
}

// newMessageBuffer returns an empty buffer for the start of a message. A small one
// has the exact size, because mem.Buffer would not return it to pool.
func newMessageBuffer(pool mem.BufferPool, messageBytes int) *[]byte {
	if mem.IsBelowBufferPoolingThreshold(messageBytes) {
		return new(make([]byte, 0, messageBytes))
	}
	buffer := pool.Get(min(messageBytes, streamWindowBytes))
	*buffer = (*buffer)[:0]
	return buffer
}

// acknowledgeData reopens the window, except for the start of an unreserved message,
// unless a complete message waits for the handler.
func (s *stream) acknowledgeData() {
	in := &s.input
	byteCount := in.unacknowledgedBytes
	if in.isUnreserved {
		byteCount -= len(*in.partial)
	}
	if len(in.messages) == 0 && byteCount >= streamWindowBytes/4 {
		s.extendWindow(byteCount)
	}
}

func (s *stream) extendWindow(byteCount int) {
	if !s.isRequestComplete && !s.isRemoved {
		s.connection.output.AddWindowUpdate(s.id, byteCount)
		s.input.unacknowledgedBytes -= byteCount
		s.connection.startFlush()
	}
}

// takeMessage waits only for the memory of a large message, and releases the mutex meanwhile.
func (s *stream) takeMessage() (receivedMessage, bool, error) {
	for in := &s.input; !s.isRemoved; {
		received, isReady, err := in.takeMessage(s.isRequestComplete, &s.call)
		s.acknowledgeData()
		if isReady || err != nil || !in.needsReservation() {
			return received, isReady, err
		}
		byteCount := in.getReservationBytes(&s.call.server.config)
		s.connection.mutex.Unlock()
		err = s.call.memory.ReserveBody(&s.call.ctx, byteCount, true)
		s.connection.mutex.Lock()
		if err != nil {
			return received, false, err
		}
		in.isUnreserved = false
		s.extendWindow(in.getMessageBytes())
	}
	return receivedMessage{}, false, s.call.getEndError()
}

// pollMessage may return neither a message nor an error, and then calls Call.wakeReceiver later.
func (s *stream) pollMessage() (receivedMessage, bool, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.takeMessage()
}

func (s *stream) waitForMessage() (receivedMessage, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for {
		if received, isReady, err := s.takeMessage(); err != nil {
			return received, err
		} else if isReady {
			err = s.confirmCall()
			if err == nil {
				err = s.confirmHeaders()
			}
			if err != nil {
				received.buffer.Free()
				return receivedMessage{}, err
			}
			return received, nil
		}
		s.call.memory.ExpectRequest()
		if err := s.waitForChange(); err != nil {
			return receivedMessage{}, err
		}
	}
}

// WaitForRequestData waits up to timeout until a call of a Connection has received a part of a request, or the end of all.
// It reports whether a part has arrived.
func (c *Call) WaitForRequestData(timeout time.Duration) (hasData bool) {
	s, deadline := c.stream, time.Now().Add(timeout)
	defer time.AfterFunc(timeout, s.wakeWaiters).Stop()
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.receivedBytes == 0 && !s.isRequestComplete && time.Until(deadline) > 0 {
		if s.waitForChange() != nil {
			return false
		}
	}
	return s.receivedBytes > 0
}

// Receive waits for the next message, and does not decode it. The caller frees it.
// Its memory is counted until the next Receive or the end of the call.
func (c *Call) Receive() (mem.Buffer, error) {
	received, err := c.stream.waitForMessage()
	c.memory.FinishBody()
	if err != nil {
		return nil, err
	}
	return c.decompress(received)
}

// RecvMsg decodes the result of Receive into message.
func (c *Call) RecvMsg(message any) error {
	buffer, err := c.Receive()
	if err != nil {
		return err
	}
	defer buffer.Free()
	if err := c.server.config.Codec.Unmarshal(mem.BufferSlice{buffer}, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

// decompress returns the buffer of received, or frees it if it is compressed.
func (c *Call) decompress(received receivedMessage) (mem.Buffer, error) {
	if !received.isCompressed {
		return received.buffer, nil
	}
	defer received.buffer.Free()
	if c.compressor == nil {
		return nil, status.Error(codes.Internal, "the message is compressed, but the request has no grpc-encoding")
	}
	// A message that proves to be large waits for its memory without a decompressor, and starts again.
	compressed, maxBytes := received.buffer.ReadOnlyData(), c.server.config.MaxMessageBytes
	data, err := c.decompressStart(compressed, streamWindowBytes+1)
	isLarge := len(data) > streamWindowBytes
	if isLarge {
		data = nil
	}
	if err == nil && len(compressed) <= streamWindowBytes {
		err = c.reserveDecompressed(len(data), isLarge)
	}
	if err == nil && isLarge {
		data, err = c.decompressStart(compressed, maxBytes+1)
	}
	if err != nil {
		return nil, err
	}
	if len(data) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", maxBytes)
	}
	return mem.SliceBuffer(data), nil
}

// decompressStart returns up to maxBytes of the message in compressed.
func (c *Call) decompressStart(compressed []byte, maxBytes int) (data []byte, err error) {
	waitErr := c.memory.RunOnProcessor(&c.ctx, func() {
		var reader io.Reader
		if reader, err = c.compressor.Decompress(bytes.NewReader(compressed)); err == nil {
			data, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)))
		}
	})
	if err != nil {
		return nil, status.Errorf(codes.Internal, "decompress the message: %v", err)
	}
	return data, waitErr
}

// reserveDecompressed counts the decompressed form of a small message, which has byteCount bytes unless isLarge.
func (c *Call) reserveDecompressed(byteCount int, isLarge bool) error {
	if isLarge {
		defer c.memory.FinishBody()
		return c.memory.ReserveBody(&c.ctx, c.server.config.MaxMessageBytes, true)
	}
	err := c.memory.Charge(byteCount)
	if err == nil {
		c.decompressedBytes = byteCount
	}
	return err
}

// AdjustCharge is admission.Call.AdjustCharge for the handler's own memory.
func (c *Call) AdjustCharge(deltaBytes int) bool { return c.memory.AdjustCharge(deltaBytes) }

// IsCompressed reports whether Compress copies a response.
func (c *Call) IsCompressed() bool { return c.compressor != nil }
