package proxy

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/client/watchrelay"
)

// errClusterReplaced leaves it to the client whether to resume in the history of a restored cluster.
var errClusterReplaced = status.Error(codes.Unavailable, "steadykv: the cluster of this stream was replaced")

// memberStream is the counterpart of a call on one member. It is a watchrelay.Upstream.
type memberStream struct {
	call     *call
	stream   grpc.ClientStream
	response upstream.Encoded
}

// openMemberStream returns a stream that ends with ctx.
func (c *call) openMemberStream(ctx context.Context, route *upstream.Route) (*memberStream, error) {
	stream, err := route.NewStream(ctx, &c.method.stream, c.method.fullName)
	return &memberStream{c, stream, upstream.Encoded{Reserve: c.reserveResponse}}, err
}

func (s *memberStream) Send(request []byte) { _ = s.stream.SendMsg(&upstream.Encoded{Data: request}) }

func (s *memberStream) Receive() ([]byte, error) {
	s.response.Data = nil
	s.call.releaseResponse()
	err := s.stream.RecvMsg(&s.response)
	return s.response.Data, err
}

// followRoutes calls serve with one route after another, while it fails because of the route's member and canMove.
func (c *call) followRoutes(ctx context.Context, serve func(*upstream.Route) (canMove bool, err error)) error {
	for clusterID := uint64(0); ; {
		route, err := c.cluster.OpenRoute(ctx, c.getMetadata())
		if err != nil {
			return err
		}
		if clusterID = cmp.Or(clusterID, route.GetClusterID()); clusterID != route.GetClusterID() {
			route.Close()
			return errClusterReplaced
		}
		canMove, err := serve(route)
		shouldMove := canMove && err != nil && ctx.Err() == nil && c.GetCause() == nil && route.ShouldMove(err)
		route.Close()
		if c.releaseResponse(); !shouldMove {
			return err
		}
		c.service.moveCount.Add(1)
	}
}

// sessionBytes is what a session needs beyond that of a member: a stack, a route and its stream.
const sessionBytes = 12 << 10

// session is the grpcserver.Session of a watch or keepalive stream. It has one goroutine, which reads the member's stream.
type session struct {
	call   *call
	driver *watchrelay.Driver
	// route is the latest, and belongs to the session's goroutine.
	route *upstream.Route
	// renewals is nil for a watch stream.
	renewals *watchrelay.Renewals
	cancel   context.CancelCauseFunc
	// result is set before isFinished.
	result     error
	isFinished atomic.Bool
}

func (c *call) serveWatch() error {
	c.cluster.RetainCompactedHistory(c.getMetadata())
	s := &session{call: c}
	relay := watchrelay.New(watchrelay.Config{
		Send: s.sendResponse, Budget: c.service.watchBudget, GetSeenRevision: c.service.seenRevision.Load,
		SetIdleTimeout: func(timeout time.Duration) { s.route.SetIdleTimeout(timeout) }, IsClientV3: serving.IsClientV3(c.Context()),
	})
	return s.start(relay, 0, relay.Close)
}

func (c *call) serveKeepAlive() error {
	s := &session{call: c}
	s.renewals = watchrelay.NewRenewals(func(response []byte) error { return s.sendResponse(response, nil) })
	gracePeriod := serving.RenewalGracePeriod
	if !serving.MayBeSingleRenewal(c.Context()) {
		gracePeriod = 0
	}
	return s.start(s.renewals, gracePeriod, func() {})
}

// start runs protocol until the call ends, or gracePeriod after the proxy has begun to stop, and then calls release.
func (s *session) start(protocol watchrelay.Protocol, gracePeriod time.Duration, release func()) error {
	c := s.call
	if err := c.Charge(sessionBytes); err != nil {
		return err
	}
	// A child of the call's context would cost a goroutine, so SendResponses passes its end on.
	ctx, cancel := context.WithCancelCause(context.Background())
	s.driver, s.cancel, c.isSession = watchrelay.NewDriver(protocol), cancel, true
	c.StartSession(s)
	go func() {
		defer context.AfterFunc(c.service.stopping, func() {
			time.AfterFunc(gracePeriod, func() { cancel(upstream.ErrClosed) })
		})()
		err := c.followRoutes(ctx, s.serveRoute)
		// A failed send sets the call's cause. Progress would then claim the delivery of its events.
		isResumable := c.GetCause() == nil && (errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(context.Cause(ctx), upstream.ErrClosed))
		if relay, isRelay := protocol.(*watchrelay.Relay); isRelay && isResumable && serving.IsClientV3(c.Context()) {
			s.driver.Update(func() { err = cmp.Or(relay.SendFinalProgress(), err) })
		}
		cancel(err)
		s.driver.Close()
		release()
		if s.result = context.Cause(ctx); errors.Is(s.result, watchrelay.ErrFinished) {
			s.result = nil
		}
		s.isFinished.Store(true)
		c.Wake()
	}()
	return nil
}

func (s *session) serveRoute(route *upstream.Route) (canMove bool, err error) {
	stream, err := s.call.openMemberStream(route.Context(), route)
	if s.route = route; err == nil {
		err = s.driver.Run(stream)
	}
	return !errors.Is(err, watchrelay.ErrFinished), err
}

// sendResponse leaves the write to SendResponses, so the responses that arrive meanwhile share it.
func (s *session) sendResponse(head, tail []byte) error {
	defer s.call.Wake()
	return s.call.sendResponse(head, tail)
}

func (s *session) HandleRequest(data []byte) error {
	s.call.method.counters.ReceivedMessages.Add(1)
	if err := s.driver.Submit(data); err != nil {
		s.cancel(err)
	}
	return nil
}

// HandleEOF lets watches outlive the client's half of the stream.
func (s *session) HandleEOF() {
	if s.renewals == nil {
		return
	}
	s.driver.Update(func() {
		if err := s.renewals.HandleEOF(); err != nil {
			s.cancel(err)
		}
	})
}

func (s *session) SendResponses() (bool, error) {
	if s.isFinished.Load() {
		return true, s.call.finish(s.result)
	}
	if cause := s.call.GetCause(); cause != nil {
		s.cancel(cause)
	}
	s.call.Flush()
	return false, nil
}
