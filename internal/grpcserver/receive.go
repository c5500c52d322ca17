package grpcserver

import (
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
	// unacknowledgedBytes were received since the stream's last WINDOW_UPDATE.
	unacknowledgedBytes int
	// err follows messages. Later data is discarded.
	err error
}

func (s *stream) receiveData(frame *http2.DataFrame) error {
	in := &s.input
	if s.isRequestComplete {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	}
	if in.unacknowledgedBytes += int(frame.Length); in.unacknowledgedBytes > streamWindowBytes {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	for data := frame.Data(); len(data) > 0 && in.err == nil; {
		data, in.err = in.consume(data, &s.connection.server.config)
	}
	s.isRequestComplete = frame.StreamEnded()
	s.acknowledgeData()
	if len(in.messages) > 0 || in.err != nil || s.isRequestComplete {
		s.changed.Broadcast()
	}
	return nil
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
		in.messages = append(in.messages, receivedMessage{mem.NewBuffer(in.partial, config.Buffers), in.prefix[0] != 0})
		in.partial, in.prefixLength = nil, 0
	}
	return data[count:], nil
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

func (s *stream) RecvMsg(message any) error {
	received, err := s.takeMessage()
	if err != nil {
		return err
	}
	defer received.buffer.Free()
	data := mem.BufferSlice{received.buffer}
	if received.isCompressed {
		if data, err = s.decompress(data); err != nil {
			return err
		}
	}
	if err := s.connection.server.config.Codec.Unmarshal(data, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

func (s *stream) takeMessage() (receivedMessage, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for in := &s.input; ; {
		switch {
		case s.isRemoved:
			return receivedMessage{}, s.getContextError()
		case len(in.messages) > 0:
			first := in.messages[0]
			in.messages[0], in.messages = receivedMessage{}, in.messages[1:]
			s.acknowledgeData()
			return first, nil
		case in.err != nil:
			return receivedMessage{}, in.err
		case s.isRequestComplete && (in.prefixLength > 0 || !s.method.hasClientStream):
			return receivedMessage{}, status.Error(codes.Internal, "the request ended before its message was complete")
		case s.isRequestComplete:
			return receivedMessage{}, io.EOF
		}
		if err := s.waitForChange(); err != nil {
			return receivedMessage{}, err
		}
	}
}

func (s *stream) decompress(compressed mem.BufferSlice) (mem.BufferSlice, error) {
	if s.compressor == nil {
		return nil, status.Error(codes.Internal, "the message is compressed, but the request has no grpc-encoding")
	}
	source := compressed.Reader()
	defer source.Close()
	var data []byte
	maxBytes := s.connection.server.config.MaxMessageBytes
	reader, err := s.compressor.Decompress(source)
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "decompress the message: %v", err)
	}
	if len(data) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message after decompression larger than max %d", maxBytes)
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, nil
}
