package frontend

import (
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// The pauses of a throttled process add up, although it reads all sockets between them. That bound on the age of
// a write fails a client that does not repeat it. So the poller tells gRPC when such a client's socket was last empty.

const (
	emptyCheckInterval = 20 * time.Millisecond
	// A client has no backlog after minIdleDuration without a read of minBacklogBytes. One that a full window has stopped continues sooner.
	minIdleDuration = 300 * time.Millisecond
	minBacklogBytes = 1024
)

// runEmptyChecks updates emptyOffset until the frontend closes. The queue is level-triggered, so this takes no event away.
func (p *poller) runEmptyChecks() {
	var storage [maxPollEvents]socketEvent
	for wait.Sleep(p.frontend.ctx, emptyCheckInterval) == nil {
		if offset := time.Since(pollOrigin); len(p.events.appendEvents(storage[:0])) == 0 {
			p.emptyOffset.Store(int64(offset))
		}
	}
}

// reportInputStartTime must precede each read, because a pause can follow that.
func (c *Connection) reportInputStartTime() {
	s := c.polled
	if offset := time.Duration(s.poller.emptyOffset.Load()); offset-time.Duration(s.activityOffset.Load()) >= minIdleDuration {
		c.grpc.SetInputStartTime(pollOrigin.Add(offset))
	}
}

func (s *polledSocket) recordActivity() { s.activityOffset.Store(int64(time.Since(pollOrigin))) }
