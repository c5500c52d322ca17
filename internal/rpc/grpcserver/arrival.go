package grpcserver

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
)

// A timeout is a duration, which counts from the call's arrival. After a pause of the process (pause.go), that time is
// unknown. These rules hold for each call that may write, in gRPC and JSON, over HTTP/1 and HTTP/2:
//
//  1. Its deadline counts from the earliest time at which it may have arrived.
//  2. If that would take over half of its timeout, it is rejected without an effect. A gRPC client then sends
//     it again with the time that really remains. gRPC's C core does not, so its call starts while minFinalTimeout remains.
//  3. Unless a deadline of rule 1 ends it in time, it waits for the response to a PING, which follows its cancellation.
//
// Rules 1 and 2 also hold for the first requests of a connection that has waited before the server began to read it,
// and for a pipelined HTTP/1 request.

// minFinalTimeout is the latency that a write should not exceed beside a slow member.
const minFinalTimeout = 100 * time.Millisecond

// cCoreExcessDivisor divides a timeout of gRPC's C core into the part by which it can outlast the client's deadline.
// That library rounds a timeout up by 1% at most, and reuses an earlier one of the connection that is up to 3% longer.
const cCoreExcessDivisor = 25

var errUnknownArrival = status.Error(codes.Unavailable,
	"steadykv: the server was paused, and cannot tell how much of this request's timeout remains; it had no effect, so send it again")

// Arrival is what a Server knows about the arrival of a request.
type Arrival struct {
	// readTime is when its headers were read, and maxWait for how long they may have waited in a pause.
	readTime time.Time
	maxWait  time.Duration
	// stream is nil for a request that another server has read.
	stream *stream
	// isFinalAttempt means that the client does not repeat a rejected request.
	isFinalAttempt bool
}

// GetArrival takes the context of a request of HandleHTTP, or that of an HTTP/1 request whose handler has just started.
func (s *Server) GetArrival(ctx context.Context) Arrival {
	if found, isHTTP2 := ctx.Value(httpStreamKey{}).(*stream); isHTTP2 {
		return found.http.arrival
	}
	now := time.Now()
	return Arrival{readTime: now, maxWait: s.pauses.findPause(now).getMaxWait(now)}
}

type unreadInputKey struct{}

// unreadInput has the arguments of WithUnreadDuration.
type unreadInput struct {
	duration    time.Duration
	connectTime time.Time
}

// WithUnreadDuration returns the context for a new Connection whose input may have waited for duration.
// That applies to the calls that precede the client's acknowledgement of the server's SETTINGS.
// No input precedes connectTime, which is zero if it is unknown.
func WithUnreadDuration(ctx context.Context, duration time.Duration, connectTime time.Time) context.Context {
	if duration < minPauseDuration {
		return ctx
	}
	return context.WithValue(ctx, unreadInputKey{}, unreadInput{duration, connectTime})
}

// AddWait adds the time for which the request may have waited before the server began to read its connection.
func (a Arrival) AddWait(duration time.Duration) Arrival {
	if duration >= minPauseDuration {
		a.maxWait += duration
	}
	return a
}

// LimitWait applies another bound on the age of the request.
func (a Arrival) LimitWait(maxAge time.Duration) Arrival {
	a.maxWait = min(a.maxWait, maxAge)
	return a
}

// GetEarliestTime returns the time before which the request cannot have arrived.
func (a Arrival) GetEarliestTime() time.Time { return a.readTime.Add(-a.maxWait) }

// isTooOld implements rule 2. A timeout of 0 or less has expired in any case.
func (a Arrival) isTooOld(timeout time.Duration) bool {
	return timeout > 0 && timeout < 2*a.maxWait && (!a.isFinalAttempt || timeout-a.maxWait < minFinalTimeout)
}

// GetDeadline returns the deadline of a write, which may start only after ConfirmWrite.
func (a Arrival) GetDeadline(timeout time.Duration) time.Time {
	if a.isTooOld(timeout) {
		return a.readTime.Add(timeout)
	}
	return a.readTime.Add(timeout - a.maxWait)
}

// ConfirmWrite follows the last byte of an HTTP request, and returns nil if its write may start. timeout is 0 without one.
func (a Arrival) ConfirmWrite(timeout time.Duration) error {
	if s := a.stream; s != nil {
		s.connection.mutex.Lock()
		defer s.connection.mutex.Unlock()
		if err := s.waitForCancellation(timeout > 0 && !a.isTooOld(timeout)); err != nil {
			return err
		}
	}
	// An HTTP client would follow REFUSED_STREAM with the same timeout.
	if a.isTooOld(timeout) {
		return errUnknownArrival
	}
	return nil
}

// NeedsInputStartTime reports whether the client does not repeat a rejected write, so that SetInputStartTime is worth its cost.
func (c *Connection) NeedsInputStartTime() bool { return c.hasCCoreCall.Load() }

// SetInputStartTime takes a time before which the client had no input waiting, except that of earlier calls of Receive.
func (c *Connection) SetInputStartTime(startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inputStartTime = startTime
}

// recordArrival takes a new stream that may write. It requires the connection's mutex, as do the functions below.
func (s *stream) recordArrival(now time.Time) Arrival {
	c := s.connection
	if c.server.config.OrdersCancellations {
		s.addOpenWrite()
	}
	maxWait := c.checkForPause(now)
	if unread := c.unreadInput; unread.duration > 0 {
		// The wait in the listener's queue may have been that pause.
		maxWait = max(maxWait, min(maxWait+unread.duration, now.Sub(unread.connectTime)))
	}
	return Arrival{readTime: now, maxWait: maxWait, stream: s}
}

// markFinalAttempt takes a call of gRPC's C core. That computes a timeout as it sends the call, so one that follows its
// acknowledgement of the settings is no older than inputStartTime, unless its socket was not polled.
// A balancer could have held the call of another client.
func (c *Connection) markFinalAttempt(arrival Arrival) Arrival {
	if arrival.isFinalAttempt = true; c.areSettingsAcknowledged && !c.isBalancer && !c.pausePings.hasBlockedBacklog() {
		return arrival.LimitWait(arrival.readTime.Sub(c.inputStartTime))
	}
	return arrival
}

// waitForCancellation implements rule 3. It returns nil unless the client has canceled the call in a pause.
func (s *stream) waitForCancellation(hasSafeDeadline bool) error {
	c := s.connection
	if hasSafeDeadline && !c.server.config.OrdersCancellations {
		return nil
	}
	// The pause may have followed the headers.
	c.checkForPause(time.Now())
	c.startFlush()
	for pauseID := c.pausePings.sent.getID(); pauseID > c.pausePings.respondedID; {
		if err := s.waitForChange(); err != nil {
			return err
		}
		s.openTime = time.Now()
	}
	if s.isRemoved {
		return s.call.getEndError()
	}
	return nil
}

// confirmCall is ConfirmWrite for a gRPC call.
func (s *stream) confirmCall() error {
	if !s.call.method.isUnrepeatable {
		return nil
	}
	if err := s.waitForCancellation(!s.call.ctx.deadline.IsZero() && !s.isTooOld); err != nil || !s.isTooOld {
		return err
	}
	if s.isFinalAttempt {
		return errUnknownArrival
	}
	// gRPC repeats a refused call only once, and not a large one. clientv3 repeats any after this error.
	if _, isClientV3 := s.call.ctx.metadata.Lookup(rpctypes.MetadataClientAPIVersionKey); !isClientV3 {
		s.connection.resetStream(s.id, http2.ErrCodeRefusedStream)
	}
	return apierror.ErrRedirect
}
