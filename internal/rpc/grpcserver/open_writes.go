package grpcserver

import "context"

// An open write is a stream that may change something, and that its client can still cancel. A proxy starts no write
// before it has parsed the input of the connections that have one. See frontend.Frontend.WaitForCancellations.

// addOpenWrite requires the connection's mutex, as does removeOpenWrite.
func (s *stream) addOpenWrite() {
	s.isOpenWrite = true
	s.connection.openWriteCount.Add(1)
}

// removeOpenWrite follows the end of the call's context.
func (s *stream) removeOpenWrite() {
	if s.isOpenWrite {
		s.isOpenWrite = false
		s.connection.openWriteCount.Add(-1)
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
