package grpcserver

import (
	"sync"
	"time"
)

// stream carries a call on a Connection.
type stream struct {
	call       Call
	connection *Connection
	// http is nil for a gRPC call.
	http *httpStream
	id   uint32

	// The connection's mutex guards the fields below.

	// isRemoved is set once no more frames may be sent.
	isRemoved                       bool
	isRequestComplete               bool
	hasSentHeaders, isInsideMessage bool
	// isConfirmed is set by handleConfirmation.
	isConfirmed bool
	// isTooOld is the result of Arrival.isTooOld for a gRPC call, and isOpenWrite is set by addOpenWrite.
	isTooOld, isOpenWrite bool
	// isFinalAttempt is that of the call's Arrival.
	isFinalAttempt bool
	// isSuspended excludes an open write from Connection.openWriteCount.
	isSuspended bool
	// openTime belongs to Call.GetOpenTime.
	openTime time.Time
	// changed is signaled when waitForMessage or sendMessage may be able to continue.
	changed sync.Cond
	input   input
	// receivedBytes counts the payload of DATA frames.
	receivedBytes int64
	// sendWindowOffset is the stream's window less Connection.initialSendWindow.
	sendWindowOffset int
	// windowWaitDuration is how long SendReserved has waited for the stream's own window, while it sent progressBytes.
	windowWaitDuration time.Duration
	progressBytes      int
}

func (s *stream) getSendWindow() int { return s.connection.initialSendWindow + s.sendWindowOffset }

// waitForChange waits for s.changed, or fails if the call is over or its deadline has passed.
func (s *stream) waitForChange() error {
	if s.isRemoved || s.call.HasExpired() {
		return s.call.getEndError()
	}
	s.changed.Wait()
	return nil
}

// wakeWaiters makes the callers of waitForChange check their conditions.
func (s *stream) wakeWaiters() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.changed.Broadcast()
}
