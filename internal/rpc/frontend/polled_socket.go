package frontend

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
)

// maxBufferedBytes exceeds any write of gRPC. Only a client that requests TLS key
// updates without reading the replies reaches it.
const maxBufferedBytes = 1 << 20

// errWouldBlock is temporary, so a tls.Conn can continue after it.
const errWouldBlock = syscall.EAGAIN

// polledSocket is a net.Conn that never blocks, and whose descriptor only a poller
// observes. Write keeps what the kernel rejects, because a tls.Conn holds a lock
// during it that its Read also takes.
type polledSocket struct {
	poller *poller
	// progress is nil unless poller has a barrier.
	progress *inputProgress
	// remoteAddress is invalid unless the socket uses TCP.
	remoteAddress netip.AddrPort
	// interest holds the readiness that poller reports.
	interest atomic.Uint32
	// activityOffset, from pollOrigin, is the time of the latest change of interest, or read of minBacklogBytes.
	activityOffset atomic.Int64
	// isHandled is set while a goroutine of poller handles an event. That goroutine owns the next two fields.
	isHandled atomic.Bool
	// mayRead permits one system call, so that each ready socket gets an equal share.
	mayRead bool
	// hasFilledBuffer is set if the last system call may have left data in the socket.
	hasFilledBuffer bool

	// descriptor is -1 after Close, which holds both mutexes.
	descriptor int
	readMutex  sync.Mutex

	// mutex guards the fields below.
	mutex               sync.Mutex
	isStarted, isPaused bool
	// isSuspended is isPaused for the drain of a starved process.
	isSuspended bool
	// unsent is nil unless the kernel has rejected data. sent is signaled when it becomes nil.
	unsent   *pool.Buffer
	sent     sync.Cond
	writeErr error
}

func (s *polledSocket) Read(destination []byte) (int, error) {
	if !s.mayRead {
		return 0, errWouldBlock
	}
	s.mayRead = false
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	length, err := readDescriptor(s.descriptor, destination)
	if s.progress != nil {
		s.progress.readBytes += int64(length)
	}
	s.hasFilledBuffer = length == len(destination)
	if length == 0 && err == nil {
		return 0, io.EOF
	}
	return length, err
}

func (s *polledSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rest := data
	if s.unsent == nil {
		rest = s.writeToKernel(data)
	}
	if len(rest) > 0 && s.writeErr == nil {
		s.appendUnsent(rest)
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	return len(data), nil
}

// writeToKernel returns the part of data that the kernel has not accepted.
func (s *polledSocket) writeToKernel(data []byte) []byte {
	for len(data) > 0 && s.writeErr == nil {
		length, err := writeDescriptor(s.descriptor, data)
		if errors.Is(err, errWouldBlock) {
			break
		}
		data, s.writeErr = data[length:], err
	}
	return data
}

func (s *polledSocket) appendUnsent(data []byte) {
	if s.unsent == nil {
		s.unsent = pool.Clone(data)
		s.updateInterest()
		return
	}
	previous := s.unsent
	switch length := len(previous.Data) + len(data); {
	case length > maxBufferedBytes:
		s.writeErr = fmt.Errorf("the client has not read %d bytes", length)
		s.releaseUnsent()
		return
	case length > cap(previous.Data):
		s.unsent = pool.Get(2 * length)
		s.unsent.Data = append(s.unsent.Data[:0], previous.Data...)
		previous.Release()
	}
	s.unsent.Data = append(s.unsent.Data, data...)
}

// writeUnsent runs when the socket is writable.
func (s *polledSocket) writeUnsent() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent == nil {
		return
	}
	if rest := s.writeToKernel(s.unsent.Data); len(rest) > 0 && s.writeErr == nil {
		s.unsent.Data = append(s.unsent.Data[:0], rest...)
	} else {
		s.releaseUnsent()
	}
}

func (s *polledSocket) releaseUnsent() {
	if s.unsent != nil {
		s.unsent.Release()
		s.unsent = nil
		s.sent.Broadcast()
	}
	s.updateInterest()
}

// waitUntilSent waits until the kernel has accepted the data of every Write.
func (s *polledSocket) waitUntilSent() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsent != nil {
		s.sent.Wait()
	}
	return s.writeErr
}

// startReading passes the reading side to the poller.
func (s *polledSocket) startReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStarted = true
	s.updateInterest()
}

func (s *polledSocket) setPaused(isPaused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = isPaused
	s.updateInterest()
	if s.progress != nil {
		s.progress.publish()
	}
}

func (s *polledSocket) setSuspended(isSuspended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSuspended = isSuspended
	s.updateInterest()
}

func (s *polledSocket) getInterest() readiness { return readiness(s.interest.Load()) }

func (s *polledSocket) updateInterest() {
	var next readiness
	if s.isStarted && !s.isPaused && !s.isSuspended && s.descriptor >= 0 {
		next |= readable
	}
	if s.unsent != nil {
		next |= writable
	}
	if previous := readiness(s.interest.Swap(uint32(next))); previous != next {
		s.recordActivity()
		s.poller.changeInterest(s.descriptor, previous, next)
	}
}

func (s *polledSocket) Close() error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor := s.descriptor
	if descriptor < 0 {
		return net.ErrClosed
	}
	s.isPaused, s.writeErr = true, net.ErrClosed
	s.releaseUnsent()
	s.poller.removeConnection(descriptor)
	s.descriptor = -1
	if s.progress != nil {
		s.progress.close()
	}
	return syscall.Close(descriptor)
}

func (s *polledSocket) Control(use func(descriptor uintptr)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	use(uintptr(s.descriptor))
	return nil
}

func (s *polledSocket) RemoteAddr() net.Addr {
	if !s.remoteAddress.IsValid() {
		return &net.UnixAddr{Net: "unix"}
	}
	return net.TCPAddrFromAddrPort(s.remoteAddress)
}

// The local address is not kept, and no operation lasts until a deadline.
func (*polledSocket) LocalAddr() net.Addr              { return nil }
func (*polledSocket) SetDeadline(time.Time) error      { return nil }
func (*polledSocket) SetReadDeadline(time.Time) error  { return nil }
func (*polledSocket) SetWriteDeadline(time.Time) error { return nil }
