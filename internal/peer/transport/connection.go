package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
)

// After the handshake, a session's TCP connection carries frames:
//
//	 0  flags            1
//	 1  length           4
//	 5  received offset  8  the sender has every channel byte below it
//	13  offset           8  of the payload in the channel's stream
//	21  payload checksum 4
//	25  header checksum  4  of bytes 0 to 24, so that no reader waits for a corrupted length
//	29  payload
const (
	frameHeaderBytes = 29

	flagPing      = 1 << 0 // requests a frame with flagPong
	flagPong      = 1 << 1
	flagDatagram  = 1 << 2 // the payload is a datagram, and both offsets are 0
	flagChecksums = 1 << 3 // set in every frame
	flagCallback  = 1 << 4 // the payload is described in callback.go

	readBufferBytes = 2 * maxFrameBytes
	// maxQueuedDatagramBytes bounds the datagrams that wait for the TCP writer.
	// Further ones are dropped.
	maxQueuedDatagramBytes = 64 << 10
)

type frame struct {
	flags          byte
	length         int
	receivedOffset uint64
	offset         uint64
}

// appendFrameHeader appends the header of f, whose payload is the concatenation of payload.
func appendFrameHeader(buffer []byte, f *frame, payload ...[]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, f.flags|flagChecksums), uint32(f.length))
	buffer = binary.LittleEndian.AppendUint64(buffer, f.receivedOffset)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.offset)
	return appendChecksum(binary.LittleEndian.AppendUint32(buffer, computeChecksum(payload...)), start)
}

// readFrame returns the next frame. The payload is valid until the next read.
// An error consumes nothing.
func readFrame(source *bufio.Reader) (f frame, payload []byte, err error) {
	header, err := source.Peek(frameHeaderBytes)
	if err != nil {
		return f, nil, err
	}
	if _, isValid := cutChecksum(header); !isValid {
		return f, nil, errCorrupted
	}
	reader := wire.NewReader(header)
	f = frame{flags: reader.Byte() ^ flagChecksums, length: int(reader.Uint32()), receivedOffset: reader.Uint64(), offset: reader.Uint64()}
	payloadChecksum := reader.Uint32()
	if f.flags&^(flagPing|flagPong|flagDatagram|flagCallback) != 0 || uint(f.length) > maxFrameBytes || f.offset >= maxOffset {
		return f, nil, fmt.Errorf("%w: frame with flags %#x, length %d and offset %d", wire.ErrMalformed, f.flags, f.length, f.offset)
	}
	data, err := source.Peek(frameHeaderBytes + f.length)
	if err != nil {
		return f, nil, err
	}
	payload = data[frameHeaderBytes:]
	if computeChecksum(payload) != payloadChecksum {
		return f, nil, errCorrupted
	}
	_, err = source.Discard(len(data))
	return f, payload, err
}

// connection is the TCP connection of a session. Frames are written without
// blocking by whichever goroutine has them ready. The writer goroutine takes
// over only when the socket is full or more than one frame is waiting.
type connection struct {
	socket *peerSocket
	stream net.Conn // socket, or TLS over it
	wake   chan struct{}

	// Guarded by the session's mutex.
	isWriting bool   // a goroutine has the right to write
	datagrams []byte // encoded frames

	// Owned by the goroutine that has the right to write.
	headers, joined []byte
	buffers         [][]byte
}

// newConnection returns a connection whose writer goroutine has the right to
// write. Writes to stream are buffered until that goroutine runs.
func newConnection(socket *peerSocket, stream net.Conn) *connection {
	socket.startBuffering()
	c := &connection{socket: socket, stream: stream, wake: make(chan struct{}, 1), isWriting: true}
	wait.Notify(c.wake)
	return c
}

// writeBuffers writes c.buffers without blocking. It returns false if some
// bytes remain for peerSocket.drain.
func (c *connection) writeBuffers() bool {
	defer clear(c.buffers)
	if c.stream == net.Conn(c.socket) {
		return c.socket.tryWrite(c.buffers)
	}
	c.joined = c.joined[:0]
	for _, buffer := range c.buffers {
		c.joined = append(c.joined, buffer...)
	}
	if _, err := c.stream.Write(c.joined); err != nil {
		c.socket.Close()
	}
	return c.socket.tryWrite(nil)
}

// collectFrames moves the next frames into c.buffers, datagrams first. It
// requires s.mutex and the right to write.
func (s *session) collectFrames(c *connection) {
	c.headers = append(c.headers[:0], c.datagrams...)
	c.datagrams = c.datagrams[:0]
	c.buffers = append(c.buffers[:0], nil)
	var f frame
	if s.channel.hasFrame() {
		f = s.channel.takeFrame(s.transport.getTime())
		c.buffers = s.channel.queue.appendRange(c.buffers, f.offset, f.length)
		c.headers = appendFrameHeader(c.headers, &f, c.buffers[1:]...)
	}
	c.buffers[0] = c.headers
	s.link.metrics.sentBytes.Add(float64(len(c.headers) + f.length))
}

// writeFrames writes the next frames, and returns the result of writeBuffers. It requires
// the right to write and s.mutex, which it releases during the system call.
func (s *session) writeFrames(c *connection) (isComplete bool) {
	s.collectFrames(c)
	s.channel.queue.pin()
	s.mutex.Unlock()
	isComplete = c.writeBuffers()
	s.mutex.Lock()
	s.channel.queue.unpin()
	return isComplete
}

// sendUnsequencedFrame returns false if it drops the frame. It uses s.mutex as flushFrames does.
func (s *session) sendUnsequencedFrame(flags byte, payload []byte) bool {
	c := s.connection
	if c == nil || len(c.datagrams) >= maxQueuedDatagramBytes {
		return false
	}
	c.datagrams = append(appendFrameHeader(c.datagrams, &frame{flags: flags, length: len(payload)}, payload), payload...)
	s.flushFrames()
	return true
}

// hasFrames requires s.mutex.
func (s *session) hasFrames(c *connection) bool {
	return c == s.connection && (len(c.datagrams) > 0 || s.channel.hasFrame())
}

// flushFrames writes what is due on TCP. It requires s.mutex, and releases it
// during the system call.
func (s *session) flushFrames() {
	c := s.connection
	if c == nil || c.isWriting || !s.hasFrames(c) {
		return
	}
	c.isWriting = true
	if s.channel.getUnsentTCPBytes() <= maxFrameBytes {
		if s.writeFrames(c) && !s.hasFrames(c) {
			c.isWriting = false
			return
		}
	}
	wait.Notify(c.wake)
}

func (s *session) runWriter(c *connection) {
	for {
		select {
		case <-c.wake:
		case <-c.socket.closed:
			return
		}
		for isWriting := true; isWriting; {
			if c.socket.drain() != nil {
				c.socket.Close()
				return
			}
			s.mutex.Lock()
			isWriting = s.hasFrames(c)
			c.isWriting = isWriting
			if isWriting {
				s.writeFrames(c)
			}
			s.mutex.Unlock()
		}
	}
}

// deliveringReader calls Handler.FinishDelivery before each read, which may block.
type deliveringReader struct {
	source  io.Reader
	handler Handler
}

func (r deliveringReader) Read(buffer []byte) (int, error) {
	r.handler.FinishDelivery()
	return r.source.Read(buffer)
}

// readFrames processes frames until source fails or a frame is corrupted. The
// next connection repeats what was not acknowledged.
func (s *session) readFrames(source io.Reader) error {
	defer s.link.handler.FinishDelivery()
	reader := bufio.NewReaderSize(deliveringReader{source, s.link.handler}, readBufferBytes)
	for {
		if waitForTurn := s.transport.config.WaitForTurn; waitForTurn != nil {
			waitForTurn(s.ctx.Done())
		}
		f, payload, err := readFrame(reader)
		if err != nil {
			return err
		}
		s.link.metrics.receivedBytes.Add(float64(frameHeaderBytes + f.length))
		if f.flags&flagCallback != 0 {
			if err := s.handleCallbackFrame(payload); err != nil {
				return err
			}
			continue
		}
		s.link.deliveryMutex.Lock()
		s.deliverPayload(f.flags&flagDatagram != 0, f.offset, payload)
		s.link.deliveryMutex.Unlock()

		s.mutex.Lock()
		s.channel.handleFrame(s.transport.getTime(), &f)
		s.flushFrames()
		s.mutex.Unlock()
	}
}
