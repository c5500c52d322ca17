package grpcserver

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/timeline"
)

// Call is the grpc.ServerStream that each handler gets.
type Call struct {
	server *Server
	method *method
	stream *stream
	ctx    callContext
	// compressor is nil unless the client names one. It applies to responses too.
	compressor encoding.Compressor
	session    atomic.Pointer[sessionState]
	// memory is counted until the handler has returned, even if the client has reset the stream.
	memory admission.Call
	// budgetAccount is set during SendReserved.
	budgetAccount *admission.Account
	// decompressedBytes is charged for the last message, besides input.takenBytes.
	decompressedBytes int
}

func (c *Call) initialize(s *stream, headers *requestHeaders, now time.Time) {
	c.server, c.method, c.compressor, c.stream = headers.server, headers.method, headers.compressor, s
	c.ctx.values, c.ctx.metadata = s.connection.ctx, headers.metadata
	c.ctx.readAt = timeline.GetTimestamp(now)
}

// run runs the handler. The call must be counted in Server.tasks.
func (c *Call) run() {
	now := time.Now()
	c.ctx.startedAt = timeline.GetTimestamp(now)
	if !c.ctx.deadline.IsZero() && !now.Before(c.ctx.deadline) {
		c.Interrupt(context.DeadlineExceeded)
	}
	if result := c.method.handle(c); c.session.Load() == nil {
		c.finish(result)
	}
}

func (c *Call) finish(result error) {
	c.stream.sendStatus(result)
	c.memory.Close()
	c.server.tasks.Done()
}

// Context ends with the call, at its deadline, or by Interrupt.
func (c *Call) Context() context.Context { return &c.ctx }

// Interrupt ends the call's context with cause, unless it has ended. The call can still send.
func (c *Call) Interrupt(cause error) {
	if c.ctx.end(cause) {
		c.Wake()
	}
}

// GetCause returns nil until the call's context ends, and then the argument of Interrupt,
// context.DeadlineExceeded, or context.Canceled for a call that is over.
func (c *Call) GetCause() error { return c.ctx.getCause() }

// SetHeader is not supported.
func (*Call) SetHeader(metadata.MD) error { return errors.ErrUnsupported }

// SendHeader is not supported.
func (*Call) SendHeader(metadata.MD) error { return errors.ErrUnsupported }

// SetTrailer does nothing.
func (*Call) SetTrailer(metadata.MD) {}

// Charge counts byteCount against the connection's share of memory until the call ends, or returns the error that rejects it.
func (c *Call) Charge(byteCount int) error { return c.memory.Charge(byteCount) }

// HasExpired reports whether the client's deadline has passed.
func (c *Call) HasExpired() bool { return !c.ctx.deadline.IsZero() && time.Until(c.ctx.deadline) <= 0 }

var (
	errCanceled         = status.FromContextError(context.Canceled).Err()
	errDeadlineExceeded = status.FromContextError(context.DeadlineExceeded).Err()
)

// getEndError returns the status error for a call that can no longer send or receive.
func (c *Call) getEndError() error {
	if c.HasExpired() {
		return errDeadlineExceeded
	}
	return errCanceled
}
