package grpcserver

import (
	"runtime"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// minCallsToYield is the number of other calls on a connection from which a
// shared write is likely enough to pay for a pass through the scheduler.
const minCallsToYield = 4

// output collects frames for the next write. An idle connection holds no buffer.
type output struct {
	grpcwire.Output
	// isFlushing is set while one goroutine has the right to write to the socket.
	isFlushing bool
	// isWriting is set during a write.
	isWriting bool
	// hasPausedInput is set while the input waits for the write of buffer.
	hasPausedInput bool
}

// startFlush writes the output on another goroutine. Receive uses it, because
// a client may read nothing until its own write has completed.
func (c *Connection) startFlush() {
	if c.output.isFlushing || c.output.GetLength() == 0 {
		return
	}
	c.output.isFlushing = true
	c.server.workers.start((*flushJob)(c))
}

type flushJob Connection

func (j *flushJob) run() {
	c := (*Connection)(j)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.output.GetLength() > 0 {
		c.writeOutput()
	}
	c.output.isFlushing = false
}

// flush writes the output on the calling goroutine, unless another one is about
// to. It releases the mutex meanwhile, and makes one write at most.
func (c *Connection) flush() {
	if c.output.isFlushing || c.output.GetLength() == 0 {
		return
	}
	c.output.isFlushing = true
	// Calls that committed together are runnable now, and can share this write.
	if c.unaryCallCount >= minCallsToYield && c.output.GetLength() < grpcwire.MaxFrameBytes {
		c.mutex.Unlock()
		runtime.Gosched()
		c.mutex.Lock()
	}
	c.writeOutput()
	c.output.isFlushing = false
	c.startFlush()
}

func (c *Connection) writeOutput() {
	buffer := c.output.TakeBuffer()
	c.output.isWriting = true
	c.wakeFirstSender()
	if c.output.hasPausedInput {
		c.output.hasPausedInput = false
		go c.resumeReading()
	}
	c.mutex.Unlock()
	if _, err := c.transport.Write(*buffer); err != nil {
		c.Close()
	}
	grpcwire.ReleaseBuffer(buffer)
	c.mutex.Lock()
	c.output.isWriting = false
	c.closeIfDrained()
}

func (c *Connection) canSendData() bool {
	return c.sendWindow > 0 && c.output.GetLength() < grpcwire.WriteBytes
}

func (c *Connection) wakeFirstSender() {
	if len(c.senders) > 0 && c.canSendData() {
		c.senders[0].changed.Broadcast()
	}
}
