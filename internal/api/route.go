package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// maxWaitingCalls bounds the calls and streams that wait for a route.
	maxWaitingCalls = 1 << 17
	// defaultWaitTimeout ends the wait of a call without a deadline. etcd's timeout is 7 s.
	defaultWaitTimeout = 10 * time.Second
	// maxRenewalWait ends a keepalive stream, as in etcd, so that its client tries another member.
	maxRenewalWait = 7 * time.Second
	// maxRedirectDelay is how long a call of clientv3 waits before it is redirected in any
	// case, because another endpoint may have recovered. Its 100 attempts then last 50 s.
	maxRedirectDelay = 500 * time.Millisecond
	// The delay before a call is repeated on a route that has rejected it doubles between these.
	minRepeatDelay = 10 * time.Millisecond
	maxRepeatDelay = 160 * time.Millisecond
	// minServeCost is the least that a response outside ModeServe is assumed to take.
	minServeCost = 40 * time.Millisecond
)

// route redirects, serves or forwards the call, and waits while it can do none of these.
// A handler or peer that returns apierror.ErrRedirect has changed and sent nothing.
func (c *call) route() (err error) {
	if c.method.fullName == pb.KV_Range_FullMethodName && c.connection != nil && c.connection.CheckEndpoints(c.request.buffer.ReadOnlyData(), c.Reject) {
		return nil
	}
	s, wait := c.server, routeWait{}
	if c.redirectOnArrival() {
		return c.getRedirectError()
	}
	defer func() { wait.leaveBacklog(err) }()
	for {
		state := s.routes.state.Load()
		hold := getHold(c, state)
		if s.isLeaderless.Load() && s.reader.GetView().Leader == 0 && serving.RequiresLeader(c.ctx) && !hold.delaysNoLeader() {
			// `no leader` closes a client's watches, so a client first tries its other endpoints.
			if c.shouldRedirect(infiniteServeCost) {
				return c.getRedirectError()
			}
			return rpctypes.ErrGRPCNoLeader
		}
		if hold.isActive() && c.method.routing == routeAnywhere && (!c.method.stream.ClientStreams || !canServeLocally(state.mode)) {
			if err := wait.waitForChange(c, state); err != nil {
				return err
			}
			continue
		}
		decision, _ := s.member.GetDecision()
		// A watch that has begun to wait on a blocked member does so until getStreamWaitTimeout.
		isWaiting := c.isWatch() && !wait.startTime.IsZero() && state.isBlocked() && c.isRetriedByClient()
		// The peers have backlogs of their own, and those cause lag.
		isResumed := wait.endTurn != nil && decision.Mode == routing.ModeRedirectCalls && !decision.IsDrained
		if !isWaiting && !isResumed && c.isBetterServedElsewhere(decision) && c.shouldRedirect(c.estimateServeCost(decision, state)) {
			return c.getRedirectError()
		}
		err = c.response(decision.Mode)
		if !errors.Is(err, apierror.ErrRedirect) || c.isForwarded() {
			return err
		}
		decision, _ = s.member.GetDecision()
		if !isWaiting && c.mayRedirect(decision) && c.shouldRedirect(infiniteServeCost) {
			return c.getRedirectError()
		}
		if err := wait.waitForChange(c, state); err != nil {
			return err
		}
	}
}

// redirectOnArrival reports whether the caller must return getRedirectError for c, which has just arrived.
func (c *call) redirectOnArrival() bool {
	hold := getHold(c, c.server.routes.state.Load())
	isTrial := hold.recordAttempt()
	switch {
	case hold.checkGroup(), isTrial && !c.isWatch():
		return true
	case !hold.isActive(), hold.isTrialStream(), c.isWatch() && serving.RequiresLeader(c.ctx):
		return c.redirectIfBlocked() || c.rejectDeferredWatch()
	}
	return hold.rejectRetry()
}

// redirectIfStarved reports whether admitCall must redirect a call that has crossed the GOAWAY of a starved member, and counts it.
func (s *Server) redirectIfStarved(ctx context.Context, conn *connection, m *method, md grpcserver.Metadata) bool {
	if !conn.IsLeavingStarvedServer() || m.routing != routeAnywhere || !serving.IsClientV3(grpcserver.WithMetadata(ctx, md)) {
		return false
	}
	s.counters.countRedirect(apierror.ErrRedirect)
	m.counters.CountRejections(codes.Unavailable, 1)
	return true
}

func (c *call) isBetterServedElsewhere(decision routing.Decision) bool {
	if decision.Mode == routing.ModeServe || decision.Mode == routing.ModeForward || c.method.routing != routeAnywhere {
		return false
	}
	return c.mayRedirect(decision) && (decision.Mode != routing.ModeRedirectCalls || !c.method.stream.ClientStreams)
}

// mayRedirect is decision.MayRedirect, unless the redirect would be in vain. It fails a clientv3 that has no attempt left.
func (c *call) mayRedirect(decision routing.Decision) bool {
	if !decision.IsDrained || decision.Mode != routing.ModeRedirectCalls || !c.isRetriedByClient() || c.isProxyWithAlternative() {
		return decision.MayRedirect
	}
	return decision.MayRedirect && !c.connection.HasNoAlternative() && (decision.Cause != routing.CauseDrained || c.connection.NeedsRedirect())
}

// estimateServeCost returns the delay of a response under decision. A watch would pay it for every event.
func (c *call) estimateServeCost(decision routing.Decision, state *routeState) time.Duration {
	suspendsReplication := !decision.IsLightlyLoaded && c.server.member.GetPriorityGate().WasLateWithin(maxRetryInterval)
	// An earlier response would end the peers' trials of this request.
	mayBeTrial := getHold(c, state).group != nil
	if c.isWatch() || suspendsReplication || mayBeTrial || !canServeLocally(decision.Mode) && (state.mode != decision.Mode || state.isBlocked()) {
		return infiniteServeCost
	}
	return max(time.Duration(c.server.routes.serveDuration.Load()), minServeCost)
}

// response serves or forwards the call.
func (c *call) response(mode routing.Mode) (err error) {
	if mode != routing.ModeServe && c.method.countsAsLoad() {
		defer func(startTime time.Time) {
			if err == nil {
				c.server.routes.serveDuration.Store(int64(time.Since(startTime)))
			}
		}(time.Now())
	}
	if mode == routing.ModeUnavailable && c.method.fullName == pb.Maintenance_Alarm_FullMethodName {
		// "etcdctl endpoint health" ends with this call, and must not pass for a member that is catching up.
		return apierror.ErrRedirect
	}
	isLocal := c.method.routing == routeToThisMember || c.method.routing == routeBestEffort && mode == routing.ModeUnavailable
	if !isLocal && !canServeLocally(mode) {
		return c.forward()
	}
	switch err = c.serveLocally(); {
	case errors.Is(err, errNeedsPeer):
		return explainForwardError(c.forward(), err)
	case err != nil && c.isIncrementRejected(err):
		return c.forwardIncrement(err)
	case errors.Is(err, apierror.ErrRedirect) && c.method.routing == routeBestEffort:
		return c.forward()
	}
	return err
}

func (c *call) serveLocally() (err error) {
	m := c.method
	if m.stream.ClientStreams {
		c.session, err = c.openSession()
		return err
	}
	if m.unaryHandler == nil {
		return m.stream.Handler(m.service, c)
	}
	return c.serveUnary()
}

func (c *call) isWatch() bool { return c.method.fullName == pb.Watch_Watch_FullMethodName }

// isRetriedByClient reports whether the caller is clientv3, and repeats the call after getRedirectError.
func (c *call) isRetriedByClient() bool {
	return c.isRedirectable() && serving.IsClientV3(c.ctx)
}

func (c *call) isRedirectable() bool {
	return c.connection != nil && (c.method.routing == routeAnywhere || c.method.routing == routeBestEffort)
}

func (c *call) getRetryTracker() *retryTracker {
	c.connection.retries.resetAfterOutage(c.server.routes.outageCount.Load())
	return &c.connection.retries
}

// canRedirect reports whether the caller repeats a redirected call, and may have another endpoint.
func (c *call) canRedirect(now time.Time) bool {
	return c.isProxyWithAlternative() || c.isRetriedByClient() && !c.getRetryTracker().isSingleEndpoint(now)
}

// shouldRedirect reports whether to redirect a call whose response would take serveCost. If so, the caller must.
func (c *call) shouldRedirect(serveCost time.Duration) bool {
	if c.isProxyWithAlternative() {
		return true
	}
	// After a probe, a client without an alternative could return only at the next one.
	if !c.isRetriedByClient() || c.connection.HasWaitedInHold() || c.connection.IsProbed() && c.method.stream.ClientStreams {
		return false
	}
	// A watch gets here only as a trial, or before `no leader`.
	if !c.isWatch() && getHold(c, c.server.routes.state.Load()).isActive() {
		return false
	}
	arrived, requestHash := c.describeAttempt()
	if arrived.timeout == 0 && !c.method.stream.ClientStreams {
		// Without a timeout, one request that arrives again need not be a retry.
		serveCost = infiniteServeCost
	}
	isRedirected := c.getRetryTracker().shouldRedirect(requestHash, arrived, serveCost)
	c.connection.SetSingleEndpoint(!isRedirected && c.connection.retries.isSingleEndpoint(arrived.time))
	if isRedirected && c.method.unaryHandler != nil {
		c.connection.RecordRedirect(c.request.buffer.ReadOnlyData())
	}
	return isRedirected
}

func (c *call) describeAttempt() (arrived attempt, requestHash uint64) {
	arrived.time = time.Now()
	if deadline, hasDeadline := c.ctx.Deadline(); hasDeadline {
		arrived.timeout = deadline.Sub(arrived.time)
	}
	var request []byte
	if !c.method.stream.ClientStreams {
		request = c.request.buffer.ReadOnlyData()
	}
	return arrived, hashRequest(c.method.fullName, request)
}

// getRedirectError returns the error after which clientv3 tries its next endpoint.
func (c *call) getRedirectError() error {
	if c.method.stream.ClientStreams || c.method.stream.ServerStreams {
		return errStreamMoved
	}
	return apierror.ErrRedirect
}

// routeWait is the state of a call that waits for a route. The zero value has not waited yet.
type routeWait struct {
	startTime   time.Time
	repeatDelay time.Duration
	// endTurn is nil unless the call has a turn of the callBacklog.
	endTurn func()
}

// leaveBacklog takes the result of the call, or nil if it waits again.
func (w *routeWait) leaveBacklog(err error) {
	switch {
	case w.endTurn == nil:
	case errors.Is(err, apierror.ErrRedirect):
		time.AfterFunc(redirectedTurnDuration, w.endTurn)
	default:
		w.endTurn()
	}
	w.endTurn = nil
}

// waitForChange returns nil when c, which found no route after state was loaded, should try again.
func (w *routeWait) waitForChange(c *call, state *routeState) error {
	routes := c.server.routes
	defer routes.waitingCount.Add(-1)
	if routes.waitingCount.Add(1) > maxWaitingCalls || state.isStopping && state.isBlocked() {
		return c.getRedirectError()
	}
	if w.startTime.IsZero() {
		w.startTime = time.Now()
	}
	w.leaveBacklog(nil)
	if c.isLoad() && getCallMemory(c.ctx).isWorking {
		// The call uses no CPU time while it waits.
		c.server.overload.callCount.Add(-1)
		defer c.server.overload.callCount.Add(1)
	}
	var err error
	hold := getHold(c, state)
	isHeld := hold.isActive()
	if isHeld {
		err = w.waitInHold(hold, state)
	} else {
		err = w.waitForRoute(c, state)
	}
	if err != nil || !c.isLoad() || !isHeld && !state.isBlocked() {
		return err
	}
	if next := routes.state.Load(); !next.isBlocked() && !getHold(c, next).isActive() {
		w.endTurn, err = routes.backlog.waitForTurn(c.ctx, w.startTime)
	}
	return err
}

func (w *routeWait) waitInHold(hold callHold, state *routeState) error {
	var finalTimeout <-chan time.Time
	if timeout := hold.getTimeout(w.startTime); timeout > 0 {
		finalTimeout = time.After(timeout - time.Since(w.startTime))
	}
	select {
	case <-state.changed:
	case <-finalTimeout:
		return hold.endHold()
	case <-hold.call.ctx.Done():
	}
	return hold.call.ctx.Err()
}

func (w *routeWait) waitForRoute(c *call, state *routeState) error {
	var repeatTimeout, finalTimeout <-chan time.Time
	if !state.isBlocked() {
		w.repeatDelay = min(max(2*w.repeatDelay, minRepeatDelay), maxRepeatDelay)
		repeatTimeout = time.After(w.repeatDelay)
	} else if c.isRetriedByClient() && c.reconnectIfStalled() {
		return c.getRedirectError()
	}
	finalErr := rpctypes.ErrGRPCTimeout
	switch _, hasDeadline := c.ctx.Deadline(); {
	case c.method.stream.ClientStreams && state.isBlocked() && c.isRetriedByClient():
		finalTimeout, finalErr = time.After(c.getStreamWaitTimeout()-time.Since(w.startTime)), errStreamMoved
	case c.isWatch():
	case c.method.stream.ClientStreams:
		// Patroni changes its endpoint after its own timeout, but demotes PostgreSQL after an error.
		if c.origin != originGateway {
			finalTimeout = time.After(maxRenewalWait - time.Since(w.startTime))
		}
	case c.isRetriedByClient():
		finalTimeout, finalErr = time.After(maxRedirectDelay-time.Since(w.startTime)), apierror.ErrRedirect
	case !hasDeadline:
		finalTimeout = time.After(defaultWaitTimeout - time.Since(w.startTime))
	}
	select {
	case <-state.changed:
	case <-repeatTimeout:
	case <-finalTimeout:
		return finalErr
	case <-c.ctx.Done():
	}
	return c.ctx.Err()
}
