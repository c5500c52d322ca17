package grpcserver

import (
	"bytes"
	"encoding/binary"
	"io"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// maxInitialMessageBytes bounds the memory that a prefix claims before its message has arrived.
const maxInitialMessageBytes = 32 << 10

type receivedMessage struct {
	buffer       mem.Buffer
	isCompressed bool
}

// input assembles the messages of a stream from DATA frames.
type input struct {
	prefix       [messagePrefixBytes]byte
	prefixLength int
	// partial holds the start of the message that a complete prefix announces.
	partial  *[]byte
	messages []receivedMessage
	// inline stores messages while there is only one.
	inline [1]receivedMessage
	// unacknowledgedBytes were received since the stream's last WINDOW_UPDATE.
	unacknowledgedBytes int
	// err follows messages. Later data is discarded.
	err error
}

func (s *stream) receiveData(f frame) {
	in := &s.input
	if s.isRequestComplete {
		s.connection.resetStream(s.id, http2.ErrCodeStreamClosed)
		return
	}
	if in.unacknowledgedBytes += f.paddedBytes; in.unacknowledgedBytes > streamWindowBytes {
		s.connection.resetStream(s.id, http2.ErrCodeFlowControl)
		return
	}
	in.addData(f.payload, &s.call.server.config)
	s.isRequestComplete = f.endsStream()
	s.acknowledgeData()
	if len(in.messages) > 0 || in.err != nil || s.isRequestComplete {
		s.changed.Broadcast()
		s.call.wakeReceiver()
	}
}

func (in *input) addData(data []byte, config *Config) {
	for len(data) > 0 && in.err == nil {
		data, in.err = in.consume(data, config)
	}
}

// takeMessage removes the first message. Without one and without an error, more data must arrive.
func (in *input) takeMessage(isRequestComplete bool, called *method) (first receivedMessage, isReady bool, err error) {
	switch {
	case len(in.messages) > 0:
		first, in.messages[0], in.messages = in.messages[0], receivedMessage{}, in.messages[1:]
		if len(in.messages) == 0 {
			in.messages = nil
		}
		return first, true, nil
	case in.err != nil || !isRequestComplete:
		return first, false, in.err
	case in.prefixLength > 0 || !called.hasClientStream:
		return first, false, status.Error(codes.Internal, "the request ended before its message was complete")
	default:
		return first, false, io.EOF
	}
}

// consume takes the bytes of one message from data, and returns the rest.
func (in *input) consume(data []byte, config *Config) ([]byte, error) {
	copied := copy(in.prefix[in.prefixLength:], data)
	if in.prefixLength, data = in.prefixLength+copied, data[copied:]; in.prefixLength < messagePrefixBytes {
		return nil, nil
	}
	messageBytes := int(binary.BigEndian.Uint32(in.prefix[1:]))
	if messageBytes > config.MaxMessageBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", messageBytes, config.MaxMessageBytes)
	}
	if in.partial == nil {
		if len(data) >= messageBytes && mem.IsBelowBufferPoolingThreshold(messageBytes) {
			in.addMessage(mem.SliceBuffer(append(make([]byte, 0, messageBytes), data[:messageBytes]...)))
			return data[messageBytes:], nil
		}
		in.partial = newMessageBuffer(config.Buffers, messageBytes)
	}
	count := min(len(data), messageBytes-len(*in.partial))
	if len(*in.partial)+count > cap(*in.partial) {
		larger := config.Buffers.Get(min(messageBytes, 4*cap(*in.partial)))
		*larger = append((*larger)[:0], *in.partial...)
		config.Buffers.Put(in.partial)
		in.partial = larger
	}
	if *in.partial = append(*in.partial, data[:count]...); len(*in.partial) == messageBytes {
		in.addMessage(mem.NewBuffer(in.partial, config.Buffers))
	}
	return data[count:], nil
}

func (in *input) addMessage(buffer mem.Buffer) {
	if in.messages == nil {
		in.messages = in.inline[:0]
	}
	if in.messages = append(in.messages, receivedMessage{buffer, in.prefix[0] != 0}); len(in.messages) > 1 {
		clear(in.inline[:])
	}
	in.partial, in.prefixLength = nil, 0
}

// newMessageBuffer returns an empty buffer for the start of a message. A small one
// has the exact size, because mem.Buffer would not return it to pool.
func newMessageBuffer(pool mem.BufferPool, messageBytes int) *[]byte {
	if mem.IsBelowBufferPoolingThreshold(messageBytes) {
		return new(make([]byte, 0, messageBytes))
	}
	buffer := pool.Get(min(messageBytes, maxInitialMessageBytes))
	*buffer = (*buffer)[:0]
	return buffer
}

// acknowledgeData reopens the window unless a complete message waits for the handler.
func (s *stream) acknowledgeData() {
	if in := &s.input; len(in.messages) == 0 && in.unacknowledgedBytes >= streamWindowBytes/4 && !s.isRequestComplete && !s.isRemoved {
		s.connection.output.addWindowUpdate(s.id, in.unacknowledgedBytes)
		in.unacknowledgedBytes = 0
		s.connection.startFlush()
	}
}

func (s *stream) takeMessage() (receivedMessage, bool, error) {
	if s.isRemoved {
		return receivedMessage{}, false, s.call.getEndError()
	}
	received, isReady, err := s.input.takeMessage(s.isRequestComplete, s.call.method)
	s.acknowledgeData()
	return received, isReady, err
}

func (s *stream) pollMessage() (receivedMessage, bool, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.takeMessage()
}

func (s *stream) waitForMessage() (receivedMessage, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for {
		if received, isReady, err := s.takeMessage(); isReady || err != nil {
			return received, err
		}
		if err := s.waitForChange(); err != nil {
			return receivedMessage{}, err
		}
	}
}

// Receive waits for the next message, and does not decode it. The caller frees it.
func (c *Call) Receive() (mem.Buffer, error) {
	received, err := c.transport.waitForMessage()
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
	var data []byte
	maxBytes := c.server.config.MaxMessageBytes
	reader, err := c.compressor.Decompress(bytes.NewReader(received.buffer.ReadOnlyData()))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "decompress the message: %v", err)
	}
	if len(data) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", maxBytes)
	}
	return mem.SliceBuffer(data), nil
}
