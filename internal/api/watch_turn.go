package api

import (
	"time"
)

const (
	// backlogPollInterval is the period at which one watch stream of a lossy connection checks its socket.
	backlogPollInterval = time.Millisecond
	// reservedWindowBytes keeps a response and the final progress from waiting for a lost WINDOW_UPDATE.
	reservedWindowBytes = 24 << 10
)

// sendInTurn is sendResponse, for which the streams of a lossy connection take turns. Each waits until the
// earlier responses are delivered, and sends nothing if a drain has ended it meanwhile.
func (w *watchSession) sendInTurn() (mayHaveMore bool, err error) {
	c, isMemberCall := w.call.(*call)
	if !isMemberCall || c.connection == nil || !c.connection.IsLossy() {
		return w.sendResponse()
	}
	conn := c.connection
	conn.watchTurn.Lock()
	defer conn.watchTurn.Unlock()
	c.Flush()
	for c.GetCause() == nil && conn.IsLossy() && (c.server.isLeaving() || conn.HasBacklog() || !c.CanSendAtOnce(reservedWindowBytes)) {
		time.Sleep(backlogPollInterval)
	}
	if c.mustLeaveConnection() {
		c.Interrupt(errStreamMoved)
	}
	if c.GetCause() != nil {
		return true, nil
	}
	defer c.Flush()
	return w.sendResponse()
}

// isLeaving reports whether a drain is about to move the clients, so that a socket should be empty for its GOAWAY.
func (s *Server) isLeaving() bool {
	decision, _ := s.member.GetDecision()
	return decision.ExpectsDrain || decision.IsDrained
}
