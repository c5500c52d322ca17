package upstream

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
)

// routeRetryDelay follows the failure of a stream if every member is suspect. It also bounds the polling for a connection.
const routeRetryDelay = 100 * time.Millisecond

// Route opens streams on one member. It is a grpc.ClientConnInterface.
type Route struct {
	link                   *link
	metadata               Metadata
	clusterID              uint64
	acceptsRedirect        bool
	mayReportEarlyProgress bool
	proxyValue             string
	ctx                    context.Context
	cancel                 context.CancelCauseFunc
	hold                   transferHold
}

// OpenRoute waits until a member is connected or ctx ends. The caller closes the Route.
func (c *Cluster) OpenRoute(ctx context.Context, caller Metadata) (*Route, error) {
	if err := caller.validate(); err != nil {
		return nil, err
	}
	for startTime, delay := time.Now(), time.Millisecond; ctx.Err() == nil; delay = min(2*delay, routeRetryDelay) {
		if r, err := c.tryOpenRoute(ctx, caller, startTime); r != nil || err != nil {
			return r, err
		}
		_ = wait.Sleep(ctx, delay)
	}
	return nil, convertContextError(ctx)
}

func (c *Cluster) tryOpenRoute(ctx context.Context, caller Metadata, startTime time.Time) (*Route, error) {
	c.mutex.Lock()
	defer c.unlock()
	c.followEndpoints()
	m, retryDelay := c.policy.SelectMember(), routeRetryDelay
	if caller.RequiresLeader && c.leaderSearch.isActive(time.Now()) {
		retryDelay = leaderSearchRetryDelay
	}
	if m == nil || c.ctx.Err() != nil || m.IsSuspect() && max(time.Since(c.routeFailureTime), time.Since(startTime)) < retryDelay {
		return nil, context.Cause(c.ctx)
	}
	r := &Route{link: c.findLink(m), metadata: caller, clusterID: c.policy.GetClusterID(), acceptsRedirect: !m.IsSuspect()}
	r.proxyValue, r.mayReportEarlyProgress = getProxyValue(m, r.acceptsRedirect), m.GetIdentity().MayReportEarlyProgress
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if r.link.routes == nil {
		r.link.routes = make(map[*Route]struct{})
	}
	r.link.routes[r], r.link.hasMovableRoutes = struct{}{}, r.link.hasMovableRoutes || caller.isMovable()
	r.link.hasFinalRoutes = r.link.hasFinalRoutes || !r.acceptsRedirect
	r.link.startQuorumCheck()
	c.offerToken(caller.Token)
	return r, nil
}

// Context ends with that of OpenRoute, or with the cause ErrMoved once the member is unresponsive, slow,
// draining, removed or disconnected. A stream that cannot move is opened with another context.
func (r *Route) Context() context.Context { return r.ctx }

// GetClusterID returns the cluster of r's member. A stream must not continue in another one, which follows a restore.
func (r *Route) GetClusterID() uint64 { return r.clusterID }

// MayReportEarlyProgress is that of the hedging.Identity of r's member.
func (r *Route) MayReportEarlyProgress() bool { return r.mayReportEarlyProgress }

// Close ends Context.
func (r *Route) Close() {
	r.cancel(nil)
	r.link.cluster.update(func(time.Time) { delete(r.link.routes, r) })
}

// ShouldMove reports whether err, which ended a stream of r, concerns only r's member, so that the
// stream may continue on a new Route. OpenRoute then prefers another member, and paces the attempts.
func (r *Route) ShouldMove(err error) (shouldMove bool) {
	c := r.link.cluster
	isLocalFailure := status.Code(err) == codes.Unavailable || isRedirect(err)
	if r.ctx.Err() != nil {
		return errors.Is(context.Cause(r.ctx), ErrMoved) && (isLocalFailure || errors.Is(err, context.Canceled) || status.Code(err) == codes.Canceled)
	}
	if !isLocalFailure {
		return false
	}
	c.update(func(now time.Time) {
		isLeaderless := errors.Is(err, rpctypes.ErrGRPCNoLeader)
		if isLeaderless {
			c.leaderSearch.recordError(now, c.policy.GetStallTimeout())
		}
		shouldMove = !isLeaderless || r.acceptsRedirect || c.leaderSearch.isActive(now)
		c.routeFailureTime = now
		if isLeaderless {
			c.policy.SuspectMember(r.link.member, now)
		} else {
			c.policy.RecordRedirect(r.link.member, now)
		}
	})
	return shouldMove
}

// Invoke is Cluster.Call for protobuf messages. It is not bound to r's member.
func (r *Route) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := encodeRequest(request)
	if err != nil {
		return err
	}
	encoded, err := r.link.cluster.Call(ctx, Request{Method: method, Metadata: r.metadata, Body: body})
	if err != nil {
		return err
	}
	return DecodeResponse(encoded, response)
}
