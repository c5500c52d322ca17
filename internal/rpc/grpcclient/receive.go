package grpcclient

import (
	"encoding/binary"
	"fmt"
	"math"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// input assembles the messages of a stream from DATA frames.
type input struct {
	// The first prefixBytes of prefix have arrived. Once all have, partial holds the start of the message.
	prefix      [grpcwire.MessagePrefixBytes]byte
	prefixBytes int
	partial     *pool.Buffer
	// acceptedBytes is the length of the partial message after AcceptMessage, and otherwise 0.
	acceptedBytes int
	messages      []*pool.Buffer
	// inline stores messages while there is only one.
	inline [1]*pool.Buffer

	// These count from the start of the stream. The server may send windowBytes beyond what the owner has taken or accepted.
	receivedBytes, takenBytes, grantedBytes int64
	windowBytes                             int
}

func (in *input) getMessageBytes() int { return int(binary.BigEndian.Uint32(in.prefix[1:])) }

// needsAcceptance reports whether the partial message cannot arrive within the initial window.
func (in *input) needsAcceptance() bool {
	return in.partial != nil && in.acceptedBytes == 0 && in.getMessageBytes() > StreamWindowBytes-grpcwire.MessagePrefixBytes
}

func (s *Stream) receiveData(f grpcwire.Frame) {
	in := &s.input
	in.receivedBytes += int64(f.PaddedBytes)
	in.takenBytes += int64(f.PaddedBytes - len(f.Payload))
	s.hasResponse = true
	if in.receivedBytes > in.grantedBytes || f.EndsStream() || !in.addData(f.Payload) {
		s.reset(fmt.Errorf("%w: a DATA frame exceeds the window, ends the stream, or has a compressed or oversized message", ErrLost))
		return
	}
	s.grantWindow()
	if len(in.messages) > 0 || in.needsAcceptance() {
		s.notifyReceived()
	}
}

func (in *input) addData(data []byte) (isValid bool) {
	for len(data) > 0 {
		copied := copy(in.prefix[in.prefixBytes:], data)
		in.prefixBytes, data = in.prefixBytes+copied, data[copied:]
		if in.prefixBytes < len(in.prefix) {
			break
		}
		messageBytes := in.getMessageBytes()
		if in.prefix[0] != 0 || messageBytes > math.MaxInt32 {
			return false
		}
		if in.partial == nil {
			in.partial = pool.Get(min(messageBytes, StreamWindowBytes))
		}
		count := min(len(data), messageBytes-len(in.partial.Data))
		in.partial.Data, data = append(in.partial.Data, data[:count]...), data[count:]
		if len(in.partial.Data) == messageBytes {
			if len(in.messages) == 0 {
				in.messages = in.inline[:0]
			}
			in.messages, in.partial, in.prefixBytes, in.acceptedBytes = append(in.messages, in.partial), nil, 0, 0
		}
	}
	return true
}

func (s *Stream) grantWindow() {
	in := &s.input
	limit := min(in.takenBytes+int64(in.windowBytes+in.acceptedBytes), in.receivedBytes+math.MaxInt32)
	increment := limit - in.grantedBytes
	if s.err == nil && (increment >= int64(in.windowBytes/4) || increment > 0 && in.receivedBytes == in.grantedBytes && len(in.messages) == 0) {
		s.connection.output.AddWindowUpdate(s.id, int(increment))
		in.grantedBytes = limit
	}
}

// growWindow doubles the window of a long stream, whose rate it would otherwise limit.
func (in *input) growWindow(c *Connection) {
	if in.takenBytes >= 4*int64(in.windowBytes) && in.windowBytes < maxStreamWindowBytes && c.windowGrowthBytes+in.windowBytes <= maxWindowGrowthBytes {
		c.windowGrowthBytes += in.windowBytes
		in.windowBytes *= 2
	}
}

func (in *input) release(c *Connection) {
	c.windowGrowthBytes -= in.windowBytes - StreamWindowBytes
	pool.ReleaseAll(in.messages)
	in.partial.Release()
	*in = input{windowBytes: StreamWindowBytes}
}

// Event is a result of Receive. At most one field is set, and none if nothing has arrived.
type Event struct {
	// Message is the next message, which the caller releases.
	Message *pool.Buffer
	// LargeBytes is the length of the next message, which arrives only after AcceptMessage.
	LargeBytes int
	// Err follows the last message: io.EOF, the server's status, ErrUnsent, ErrLost, or context.Canceled after Close.
	Err error
}

// Receive returns the next event of s.
func (s *Stream) Receive() (event Event) {
	in := &s.input
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	switch {
	case len(in.messages) > 0:
		event.Message, in.messages[0], in.messages = in.messages[0], nil, in.messages[1:]
		in.takenBytes += int64(grpcwire.MessagePrefixBytes + len(event.Message.Data))
		if len(in.messages) == 0 {
			in.growWindow(s.connection)
		}
		s.grantWindow()
	case s.err != nil:
		event.Err = s.err
	case in.needsAcceptance():
		event.LargeBytes = in.getMessageBytes()
	}
	return event
}

// CountPartialBytes returns how much of an incomplete message has arrived.
func (s *Stream) CountPartialBytes() int {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.input.partial == nil {
		return 0
	}
	return len(s.input.partial.Data)
}

// AcceptMessage allocates the message of byteCount bytes that Receive has announced, and lets the server send it.
func (s *Stream) AcceptMessage(byteCount int) {
	in, buffer := &s.input, pool.Get(byteCount)
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	if in.needsAcceptance() && len(in.messages) == 0 {
		buffer.Data = append(buffer.Data, in.partial.Data...)
		in.partial, buffer, in.acceptedBytes = buffer, in.partial, byteCount
		s.grantWindow()
	}
	buffer.Release()
}
