package grpcclient

import "steadykv.example/steadykv/internal/base/wait"

// Observer is told when Receive may have a new result on a stream of a polled connection.
type Observer interface{ NotifyReceived() }

// NewPolled returns a connection without a socket, TLS or goroutine. Its owner writes http2.ClientPreface
// and then each result of TakeOutput, and passes what it reads to Feed. It can so batch its system calls.
func NewPolled(authority string) *Connection {
	c := newConnection(authority)
	c.addInitialFrames()
	return c
}

func (c *Connection) isPolled() bool { return c.socket == nil }

// Feed handles bytes from the server.
func (c *Connection) Feed(data []byte) {
	c.readCount.Add(1)
	if err := c.receive(data); err != nil {
		c.Close(err)
	}
}

// TakeOutput returns the next bytes to write, for grpcwire.ReleaseBuffer, or nil.
func (c *Connection) TakeOutput() *[]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.fillOutput() {
		return nil
	}
	return c.output.TakeBuffer()
}

// SetObserver replaces the channel that s was started with. observer is called with the connection's
// lock held, so it must not call the connection or its streams.
func (s *Stream) SetObserver(observer Observer) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.observer = observer
	if s.err != nil {
		s.notifyReceived()
	}
}

func (s *Stream) notifyReceived() {
	if s.observer != nil {
		s.observer.NotifyReceived()
	} else {
		wait.Notify(s.received)
	}
}
