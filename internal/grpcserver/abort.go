package grpcserver

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/grpcwire"
)

const (
	// maxFinalMessageBytes exceeds a watch response without events, such as the revision at which to resume.
	maxFinalMessageBytes = 80
	// maxFinalOutputBytes bounds the output that such messages may fill.
	maxFinalOutputBytes = 2 * grpcwire.WriteBytes
)

// abortState is the progress of AbortInterruptedStreams with one stream.
type abortState uint8

const (
	abortNone abortState = iota
	abortScheduled
	// abortActive makes each send fail that would wait.
	abortActive
	// abortComplete follows a failed send. A later message could claim the delivery of that one.
	abortComplete
)

// AbortInterruptedStreams fails the blocked sends of each bidirectional stream that was interrupted with
// codes.Unavailable before the previous call of this method. Its status then needs no flow-control window,
// and does not wait for its remaining responses. The client must be one that resumes such a stream.
func (c *Connection) AbortInterruptedStreams() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.streams {
		isBidirectional := s.call.method.hasClientStream && s.call.method.hasServerStream
		if s.abort == abortNone && isBidirectional && status.Code(s.call.GetCause()) == codes.Unavailable {
			s.abort = abortScheduled
		} else if s.abort == abortScheduled {
			s.abort = abortActive
			s.changed.Broadcast()
		}
	}
}

// sendFinalMessage sends a short message of an aborted stream ahead of the waiting senders, or returns the stream's cause.
func (s *stream) sendFinalMessage(message *outgoingMessage) error {
	c := s.connection
	maxBytes := min(maxFinalMessageBytes, maxFinalOutputBytes-c.output.GetLength(), s.getSendWindow(), c.sendWindow)
	if s.isRemoved || !s.hasSentHeaders || message.byteCount > maxBytes {
		s.abort = abortComplete
		return s.call.GetCause()
	}
	s.addDataFrame(message, message.byteCount)
	c.startFlush()
	return nil
}
