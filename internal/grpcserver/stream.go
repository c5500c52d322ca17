package grpcserver

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// messagePrefixBytes is the size of the compression flag and the length that precede a message.
const messagePrefixBytes = 5

// stream is one call. It implements grpc.ServerStream.
type stream struct {
	connection *connection
	id         uint32
	method     *method
	ctx        context.Context
	cancel     context.CancelFunc
	// compressor is nil unless the client names one. It applies to responses too.
	compressor encoding.Compressor

	// The connection's mutex guards the fields below.

	// changed is signaled when RecvMsg or SendMsg may be able to continue.
	changed            sync.Cond
	isObservingContext bool
	// isRemoved is set once no more frames may be sent.
	isRemoved bool

	input             input
	isRequestComplete bool

	sendWindow                      int
	hasSentHeaders, isInsideMessage bool
	defersWrites                    bool
}

func (s *stream) Context() context.Context { return s.ctx }

func (*stream) SetHeader(metadata.MD) error  { return errors.ErrUnsupported }
func (*stream) SendHeader(metadata.MD) error { return errors.ErrUnsupported }
func (*stream) SetTrailer(metadata.MD)       {}

// getContextError returns the status error for a call that was canceled or whose deadline has passed.
func (s *stream) getContextError() error { return status.FromContextError(s.ctx.Err()).Err() }

// waitForChange waits for s.changed, or fails if the context has ended.
func (s *stream) waitForChange() error {
	if err := s.getContextError(); err != nil {
		return err
	}
	if _, hasDeadline := s.ctx.Deadline(); hasDeadline && !s.isObservingContext {
		s.isObservingContext = true
		context.AfterFunc(s.ctx, func() {
			s.connection.mutex.Lock()
			defer s.connection.mutex.Unlock()
			s.changed.Broadcast()
		})
	}
	s.changed.Wait()
	return nil
}
