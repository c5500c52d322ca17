package frontend

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"steadykv/internal/admission"
)

// socketBufferBytes is the size of the pooled read and write buffers. An idle
// connection holds neither.
const socketBufferBytes = 32 << 10

var readBufferPool = sync.Pool{New: func() any { return new([socketBufferBytes]byte) }}

// socket is an accepted connection below TLS.
type socket struct {
	net.Conn
	raw syscall.RawConn
	io  socketIO
	// budget gets the descriptor back from the first Close, which sets it to nil.
	budget atomic.Pointer[admission.Budget]

	// buffer is held only while unread is not empty.
	buffer *[socketBufferBytes]byte
	unread []byte
	// hasBacklog is true if the last read filled buffer.
	hasBacklog bool
	// offersHTTP1 is set if the client named HTTP/1.1 in its TLS handshake.
	offersHTTP1 bool
	// handshake is set during a TLS handshake. It holds a slot while it computes its
	// first reply, which is most of its cost, and never while it waits for the client.
	handshake *handshake
}

func newSocket(conn net.Conn, budget *admission.Budget) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &socket{Conn: conn, raw: raw}
	s.budget.Store(budget)
	s.io.initialize(raw)
	return s, err
}

func (s *socket) Close() error {
	err := s.Conn.Close()
	if budget := s.budget.Swap(nil); budget != nil {
		budget.Release()
	}
	return err
}

func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.handshake != nil {
			s.handshake.releaseSlot()
		}
		buffer, length, err := s.io.read()
		if err == nil && s.handshake != nil && s.io.writtenBytes.Load() == 0 {
			// A waiting handshake retains its few bytes instead of a whole buffer.
			hello := bytes.Clone(buffer[:length])
			readBufferPool.Put(buffer)
			if err = s.handshake.acquireSlot(); err == nil {
				s.unread = hello
				return s.Read(destination)
			}
		}
		if err != nil {
			return 0, err
		}
		s.buffer, s.unread, s.hasBacklog = buffer, buffer[:length], length == len(buffer)
	}
	length := copy(destination, s.unread)
	if s.unread = s.unread[length:]; len(s.unread) == 0 {
		if s.buffer != nil {
			readBufferPool.Put(s.buffer)
		}
		s.buffer, s.unread = nil, nil
	}
	return length, nil
}

func (s *socket) Write(data []byte) (int, error) { return s.io.write(data) }

// socketIO reads and writes a non-blocking socket. It takes a read buffer from
// the pool only for the duration of a system call that may fill it.
type socketIO struct {
	raw syscall.RawConn

	// The callbacks are stored so that no call allocates a closure.
	tryRead, tryWrite func(descriptor uintptr) bool

	readBuffer *[socketBufferBytes]byte
	readLength int
	readErr    error

	writeMutex sync.Mutex
	unwritten  []byte
	writeErr   error
	// writtenBytes counts the bytes that the kernel has accepted.
	writtenBytes atomic.Int64
}

func (s *socketIO) initialize(raw syscall.RawConn) {
	s.raw = raw
	s.tryRead = func(descriptor uintptr) bool {
		buffer := readBufferPool.Get().(*[socketBufferBytes]byte)
		s.readLength, s.readErr = readDescriptor(descriptor, buffer[:])
		if s.readErr == nil && s.readLength > 0 {
			s.readBuffer = buffer
			return true
		}
		readBufferPool.Put(buffer)
		return !errors.Is(s.readErr, syscall.EAGAIN)
	}
	s.tryWrite = func(descriptor uintptr) bool {
		for len(s.unwritten) > 0 {
			var length int
			if length, s.writeErr = writeDescriptor(descriptor, s.unwritten); s.writeErr != nil {
				return !errors.Is(s.writeErr, syscall.EAGAIN)
			}
			s.unwritten = s.unwritten[length:]
			s.writtenBytes.Add(int64(length))
		}
		return true
	}
}

// read waits for data and returns it in a buffer from readBufferPool.
func (s *socketIO) read() (*[socketBufferBytes]byte, int, error) {
	if err := s.raw.Read(s.tryRead); err != nil {
		return nil, 0, err
	}
	buffer := s.readBuffer
	s.readBuffer = nil
	if s.readErr == nil && buffer == nil {
		return nil, 0, io.EOF
	}
	return buffer, s.readLength, s.readErr
}

func (s *socketIO) write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unwritten, s.writeErr = data, nil
	err := s.raw.Write(s.tryWrite)
	if err == nil {
		err = s.writeErr
	}
	length := len(data) - len(s.unwritten)
	s.unwritten = nil
	return length, err
}
