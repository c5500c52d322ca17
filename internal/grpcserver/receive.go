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
	in.addData(frame.Data(), s.config)
	s.isRequestComplete = frame.StreamEnded()
	s.acknowledgeData()
	if len(in.messages) > 0 || in.err != nil || s.isRequestComplete {
		s.changed.Broadcast()
	}
	return nil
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
	received, err := s.waitForMessage()
	if err != nil {
		return err
	}
	return s.decodeRequest(received, message)
}

func (s *stream) waitForMessage() (receivedMessage, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for !s.isRemoved {
		received, isReady, err := s.input.takeMessage(s.isRequestComplete, s.method)
		if isReady {
			s.acknowledgeData()
			return received, nil
		}
		if err == nil {
			err = s.waitForChange()
		}
		if err != nil {
			return receivedMessage{}, err
		}
	}
	return receivedMessage{}, s.getContextError()
}

// decodeRequest decodes received into message and frees it.
func (s *callState) decodeRequest(received receivedMessage, message any) (err error) {
	defer received.buffer.Free()
	data := mem.BufferSlice{received.buffer}
	if received.isCompressed {
		if data, err = s.decompress(data); err != nil {
			return err
		}
	}
	if err := s.config.Codec.Unmarshal(data, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

func (s *callState) decompress(compressed mem.BufferSlice) (mem.BufferSlice, error) {
	if s.compressor == nil {
		return nil, status.Error(codes.Internal, "the message is compressed, but the request has no grpc-encoding")
	}
	source := compressed.Reader()
	defer source.Close()
	var data []byte
	maxBytes := s.config.MaxMessageBytes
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
