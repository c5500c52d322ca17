package transport

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxWriteVectors is below IOV_MAX on every supported system.
const maxWriteVectors = 512

// peerSocket is a TCP connection below TLS. It applies injected faults, and can
// buffer writes so that neither a session nor TLS ever blocks on one.
type peerSocket struct {
	net.Conn
	raw             syscall.RawConn // nil if Conn has no descriptor
	closed          chan struct{}
	closeOnce       sync.Once
	isAuthenticated atomic.Bool

	// Set during the handshake.
	shaper      *shaper
	peer        uint64
	isBuffering bool

	delayLine delayLine

	mutex    sync.Mutex
	pending  []byte // accepted, but not yet written
	draining []byte // owned by drain
}

func newPeerSocket(conn net.Conn) *peerSocket {
	socket := &peerSocket{Conn: conn, closed: make(chan struct{})}
	if provider, ok := conn.(syscall.Conn); ok {
		socket.raw, _ = provider.SyscallConn() // Without it, only the optimizations are lost.
	}
	socket.control(shortenRetransmissions)
	return socket
}

// control calls action with the descriptor, unless the socket is closed.
func (s *peerSocket) control(action func(descriptor int)) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { action(int(descriptor)) })
	}
}

// getMaxSegmentSize returns 0 if the size is unknown.
func (s *peerSocket) getMaxSegmentSize() (size int) {
	s.control(func(descriptor int) { size, _ = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG) })
	return size
}

// limitUnsentBytes keeps a backlog out of the kernel, where datagrams could not
// pass it and a switch to UDP could not withdraw it.
func (s *peerSocket) limitUnsentBytes() {
	s.control(func(descriptor int) { setUnsentLimit(descriptor, maxFrameBytes) })
}

func (s *peerSocket) startBuffering() { s.isBuffering = true }

func (s *peerSocket) Close() (err error) {
	s.closeOnce.Do(func() {
		close(s.closed)
		err = s.Conn.Close()
	})
	return err
}

func (s *peerSocket) Read(buffer []byte) (int, error) {
	count, err := s.readBlocking(buffer)
	if s.shaper.isActive() {
		if !s.shaper.delayStream(inbound, s, count) {
			return 0, net.ErrClosed
		}
		s.shaper.corruptStream(inbound, s.peer, buffer[:count])
	}
	return count, err
}

func (s *peerSocket) readBlocking(buffer []byte) (count int, err error) {
	if s.raw == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	waitErr := s.raw.Read(func(descriptor uintptr) bool {
		count, err = readAvailable(int(descriptor), buffer)
		return !errors.Is(err, unix.EAGAIN)
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s *peerSocket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.writeBlocking(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, data...)
	return len(data), nil
}

func (s *peerSocket) writeBlocking(data []byte) (int, error) {
	if s.shaper.isActive() {
		if !s.shaper.delayStream(outbound, s, len(data)) {
			return 0, net.ErrClosed
		}
		data = slices.Clone(data)
		s.shaper.corruptStream(outbound, s.peer, data)
	}
	if s.shaper.postponeWrite(s, data) {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

// tryWrite writes the pending bytes and then buffers, with at most one system
// call. What does not fit becomes pending. It reports whether nothing is pending.
func (s *peerSocket) tryWrite(buffers [][]byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending) > 0 || len(buffers) > maxWriteVectors {
		for _, buffer := range buffers {
			s.pending = append(s.pending, buffer...)
		}
		// The loop below moves the unwritten remainder to the front.
		buffers, s.pending = [][]byte{s.pending}, s.pending[:0]
	}
	written := 0
	if !s.shaper.isActive() && s.delayLine.length.Load() == 0 {
		s.control(func(descriptor int) {
			// After an error the bytes stay pending, and drain reports it.
			written = writeVectors(descriptor, buffers)
		})
	}
	for _, buffer := range buffers {
		skipped := min(written, len(buffer))
		s.pending = append(s.pending, buffer[skipped:]...)
		written -= skipped
	}
	return len(s.pending) == 0
}

// drain blocks until the pending bytes are written. It must not run
// concurrently with tryWrite.
func (s *peerSocket) drain() error {
	s.mutex.Lock()
	s.pending, s.draining = s.draining[:0], s.pending
	s.mutex.Unlock()
	if len(s.draining) == 0 {
		return nil
	}
	_, err := s.writeBlocking(s.draining)
	return err
}

// getAddress returns a TCP or UDP address with IPv4 in its 4-byte form.
func getAddress(address net.Addr) netip.AddrPort {
	if provider, ok := address.(interface{ AddrPort() netip.AddrPort }); ok {
		return netip.AddrPortFrom(provider.AddrPort().Addr().Unmap(), provider.AddrPort().Port())
	}
	return netip.AddrPort{}
}
