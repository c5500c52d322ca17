package streams

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/client/watchrelay"
)

// Session is a watch or keepalive stream. Its only goroutine is that of Run, which reads the member's stream.
type Session struct {
	call   Call
	method string
	driver *watchrelay.Driver
	// Exactly one of relay and renewals is set.
	relay      *watchrelay.Relay
	renewals   *watchrelay.Renewals
	isClientV3 bool
	// backlog is set for a watch stream of clientv3.
	backlog *watchrelay.Backlog
	// route is the latest, and belongs to the goroutine of Run.
	route  *upstream.Route
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// WatchOptions has the fields of watchrelay.Config that depend on the client.
type WatchOptions struct {
	IsClientV3, ResumesAfterProgress bool
	Budget                           watchrelay.Budget
}

// NewWatchSession returns a Session that ends with ctx.
func (c Call) NewWatchSession(ctx context.Context, options WatchOptions) *Session {
	c.Cluster.RetainCompactedHistory(c.Client.GetMetadata())
	s := &Session{call: c, method: pb.Watch_Watch_FullMethodName, isClientV3: options.IsClientV3}
	s.relay = watchrelay.New(watchrelay.Config{
		Send: c.Client.SendResponse, Budget: options.Budget, GetSeenRevision: c.Cluster.GetSeenRevision,
		IsClientV3: options.IsClientV3, ResumesAfterProgress: options.ResumesAfterProgress,
		SetIdleTimeout:         func(timeout time.Duration) { s.route.SetIdleTimeout(timeout) },
		MayReportEarlyProgress: func() bool { return s.route.MayReportEarlyProgress() },
	})
	s.driver = watchrelay.NewDriver(s.relay)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	if options.IsClientV3 {
		s.backlog = watchrelay.NewBacklog(s.driver, s.cancel)
	}
	return s
}

// NewKeepAliveSession returns a Session that ends with ctx.
func (c Call) NewKeepAliveSession(ctx context.Context) *Session {
	s := &Session{call: c, method: pb.Lease_LeaseKeepAlive_FullMethodName}
	s.renewals = watchrelay.NewRenewals(func(response []byte) error { return c.Client.SendResponse(response, nil) })
	s.driver = watchrelay.NewDriver(s.renewals)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// Run must be called once. It returns the status of the stream, or the cause of Cancel or of the context.
func (s *Session) Run() error {
	err := s.call.followRoutes(s.ctx, s.serveRoute)
	// After a failed send, progress would claim the delivery of its events.
	isResumable := s.call.Client.GetCause() == nil && (errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(context.Cause(s.ctx), upstream.ErrClosed))
	if s.isClientV3 && isResumable {
		s.driver.Update(func() { err = cmp.Or(s.relay.SendFinalProgress(), err) })
	}
	s.cancel(err)
	s.driver.Close()
	if s.relay != nil {
		s.relay.Close()
	}
	if cause := context.Cause(s.ctx); !errors.Is(cause, watchrelay.ErrFinished) {
		return cause
	}
	return nil
}

func (s *Session) serveRoute(route *upstream.Route) (canMove bool, err error) {
	s.route = route
	stream, err := s.call.openMemberStream(route.Context(), route, s.method, true)
	if err == nil {
		err = s.driver.Run(stream)
	}
	return !errors.Is(err, watchrelay.ErrFinished), err
}

// Cancel makes Run return cause.
func (s *Session) Cancel(cause error) { s.cancel(cause) }

// Submit takes the client's next request, which it does not retain. It may wait until the client has read responses.
func (s *Session) Submit(request []byte) {
	if s.backlog != nil {
		s.backlog.Add(request)
	} else if err := s.driver.Submit(request); err != nil {
		s.cancel(err)
	}
}

// HandleEOF follows the client's last request. Watches outlive it.
func (s *Session) HandleEOF() {
	if s.renewals == nil {
		return
	}
	s.driver.Update(func() {
		if err := s.renewals.HandleEOF(); err != nil {
			s.cancel(err)
		}
	})
}
