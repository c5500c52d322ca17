package grpcclient

import (
	"net"
	"sync"
	"syscall"
)

// socket is a net.Conn whose Write never blocks, so that a caller can write its own request
// and still give up on a hung server. Its owner bounds the backlog with waitUntilSent.
type socket struct {
	net.Conn
	// raw is nil if Conn has no descriptor. All data then passes through backlog.
	raw syscall.RawConn

	mutex sync.Mutex
	sent  sync.Cond
	// backlog is what the kernel has not accepted. isSending is set while a goroutine writes it.
	backlog   []byte
	isSending bool
	// unwritten is the argument and the result of tryWrite, which is stored once in writeOnce.
	unwritten []byte
	writeOnce func(descriptor uintptr) bool
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	s.sent.L, s.writeOnce = &s.mutex, s.tryWrite
	switch conn := conn.(type) {
	case *net.TCPConn:
		// After a close or the end of the process, the kernel would still deliver abandoned writes, perhaps behind later ones.
		_ = conn.SetLinger(0) // It fails only for a closed socket.
		s.raw, _ = conn.SyscallConn()
	case *net.UnixConn:
		s.raw, _ = conn.SyscallConn()
	}
	return s
}

// tryWrite leaves any error to sendBacklog.
func (s *socket) tryWrite(descriptor uintptr) bool {
	s.unwritten = s.unwritten[writeWithoutBlocking(descriptor, s.unwritten):]
	return true
}

// Write reports no error. A failure closes the socket, which ends Read.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unwritten = data
	if !s.isSending && s.raw != nil {
		_ = s.raw.Write(s.writeOnce)
	}
	s.backlog, s.unwritten = append(s.backlog, s.unwritten...), nil
	if len(s.backlog) > 0 && !s.isSending {
		s.isSending = true
		go s.sendBacklog()
	}
	return len(data), nil
}

func (s *socket) sendBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		data := s.backlog
		s.backlog = nil
		s.mutex.Unlock()
		if _, err := s.Conn.Write(data); err != nil {
			s.Close()
		}
		s.mutex.Lock()
	}
	s.isSending = false
	s.sent.Broadcast()
}

func (s *socket) hasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isSending
}

func (s *socket) waitUntilSent() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isSending {
		s.sent.Wait()
	}
}
