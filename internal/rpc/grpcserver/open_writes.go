package grpcserver

import (
	"context"
	"time"
)

// An open write is a stream that may change something, and that its client can still cancel. A proxy starts no write
// before it has parsed the input of the connections that have one. See frontend.Frontend.WaitForCancellations.

// addOpenWrite requires the connection's mutex, as does removeOpenWrite.
func (s *stream) addOpenWrite() {
	s.isOpenWrite = true
	s.connection.openWriteCount.Add(1)
	s.openTime = time.Now()
}

// GetOpenTime returns a time at which the call was an open write and had passed the rules of arrival.go, or else the current time.
// It follows the receipt of the request, on the handler's goroutine.
func (c *Call) GetOpenTime() time.Time {
	if c.stream.openTime.IsZero() {
		return time.Now()
	}
	return c.stream.openTime
}

// removeOpenWrite follows the end of the call's context.
func (s *stream) removeOpenWrite() {
	if s.isOpenWrite && !s.isSuspended {
		s.connection.openWriteCount.Add(-1)
	}
	s.isOpenWrite = false
}

// SuspendWrite precedes a long wait of a write that has not started. HasOpenWrites then treats it like one that is
// still unread, so that the connections of a flood delay no other write. It may start only after ResumeWrite.
func (c *Call) SuspendWrite() {
	s := c.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.isOpenWrite && !s.isSuspended {
		s.isSuspended = true
		s.connection.openWriteCount.Add(-1)
	}
}

// ResumeWrite renews GetOpenTime, and ends a delay of the connection's next read.
func (c *Call) ResumeWrite() {
	s := c.stream
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !s.isOpenWrite || !s.isSuspended {
		return
	}
	s.isSuspended = false
	s.addOpenWrite()
	if timer := s.connection.readTimer; timer != nil && timer.Stop() {
		timer.Reset(0)
	}
}

// HasOpenWrites requires Config.OrdersCancellations. It does not block.
func (c *Connection) HasOpenWrites() bool { return c.openWriteCount.Load() > 0 }

// CancelOpenWrites ends the contexts of the open writes. They can still respond.
func (c *Connection) CancelOpenWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.streams {
		if s.isOpenWrite {
			s.call.Interrupt(context.Canceled)
			s.removeOpenWrite()
		}
	}
}

// IsInputBlockedByOutput reports whether the client must read before more of its input is parsed.
func (c *Connection) IsInputBlockedByOutput() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.hasPausedInput
}
