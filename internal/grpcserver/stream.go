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

// callState is the part of a call that does not depend on its transport.
type callState struct {
	config *Config
	method *method
	ctx    context.Context
	// compressor is nil unless the client names one. It applies to responses too.
	compressor encoding.Compressor
}

func (s *Server) newCallState(parent context.Context, headers requestHeaders, selected *method) (callState, context.CancelFunc) {
	state, cancel := callState{config: &s.config, method: selected, compressor: headers.compressor}, context.CancelFunc(nil)
	if ctx := metadata.NewIncomingContext(parent, headers.metadata); headers.hasTimeout {
		state.ctx, cancel = context.WithTimeout(ctx, headers.timeout)
	} else {
		state.ctx, cancel = context.WithCancel(ctx)
	}
	return state, cancel
}

func (s *callState) Context() context.Context { return s.ctx }

func (*callState) SetHeader(metadata.MD) error  { return errors.ErrUnsupported }
func (*callState) SendHeader(metadata.MD) error { return errors.ErrUnsupported }
func (*callState) SetTrailer(metadata.MD)       {}

// getContextError returns the status error for a call that was canceled or whose deadline has passed.
func (s *callState) getContextError() error { return status.FromContextError(s.ctx.Err()).Err() }

// stream is one call on a connection. It implements grpc.ServerStream.
type stream struct {
	callState
	connection *Connection
	id         uint32
	cancel     context.CancelFunc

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
