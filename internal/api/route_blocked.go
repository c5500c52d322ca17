package api

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// This file has what a member that can neither serve nor forward does with clientv3. It cannot know whether
// the client has another endpoint, so it holds no stream for long, whatever its retryTracker presumes.

const (
	// streamRetryBackoff and loginRetryBackoff exceed the waits before gRPC repeats a rejected stream, and clientv3 a redirected call.
	streamRetryBackoff = 5 * time.Millisecond
	loginRetryBackoff  = 40 * time.Millisecond
	// maxWatchBackoff is the longest wait of clientv3 before it reopens a watch stream.
	maxWatchBackoff = 100 * time.Millisecond
	// maxWatchWait ends a watch stream whose client seems to have no other endpoint.
	maxWatchWait = 5 * time.Second
	// maxDatagramWait ends a keepalive stream of clientv3 whose renewals were sent by datagram.
	maxDatagramWait = 2 * time.Second
	// A connection that has found no route for reconnectionDelay gets a GOAWAY. A caller that
	// requires a leader needs leaderlessReconnectionDelay on one connection to get `no leader`.
	reconnectionDelay           = time.Second
	leaderlessReconnectionDelay = 5 * time.Second
	// balancerDetectionTimeout is how long a balancer may keep selecting a member that fails /readyz. HAProxy's defaults take 6 s.
	balancerDetectionTimeout = 8 * time.Second
	// minJoinDelay is the time without a route before which no new connection starts a name round.
	minJoinDelay = reconnectionDelay / 2
	// reconnectionRate, per second, bounds the handshakes while no member has a quorum.
	reconnectionRate = 500
)

// isBlocked reports whether calls can be neither served nor forwarded in mode. The routeState can be older.
func (s *Server) isBlocked(mode routing.Mode) bool {
	return !canServeLocally(mode) && s.member.SelectForwardTarget(false) == 0
}

// respondToPing tells a proxy that this member redirects new calls. Those that it has proposed cannot be redirected, and need copies.
func (s *Server) respondToPing(fullMethodName string) error {
	decision, _ := s.member.GetDecision()
	isRedirecting := decision.MayRedirect && decision.Mode != routing.ModeServe && decision.Mode != routing.ModeForward
	if fullMethodName == requestid.PingMethod && isRedirecting {
		return apierror.ErrRedirect
	}
	return nil
}

// isStreamLogin reports whether c is the login before a keepalive stream, or before a watch stream that requires a leader.
func (c *call) isStreamLogin() bool {
	return c.method.fullName == pb.Auth_Authenticate_FullMethodName && serving.RequiresLeader(c.ctx)
}

// redirectIfBlocked reports whether the caller must return getRedirectError for c, which has just arrived.
func (c *call) redirectIfBlocked() bool {
	// `no leader` for the login before a watch stream would close its watches.
	isLogin := c.isStreamLogin()
	if !isLogin && !c.method.stream.ClientStreams {
		return false
	}
	switch decision, _ := c.server.member.GetDecision(); {
	case !c.isRetriedByClient() || !c.connection.IsPolled() || !c.server.isBlocked(decision.Mode):
		return false
	case isLogin:
		return c.connection.MayReachOtherServer() && c.reconnectIfStalled() || c.connection.OpenRetryWindow(&c.connection.loginWindow, loginRetryBackoff)
	case c.isWatch():
		return c.rejectWatchStream()
	}
	return c.reconnectIfStalled()
}

// rejectWatchStream returns false if the client's rejected streams return at once.
//
// gRPC repeats a watch stream after REFUSED_STREAM on the next endpoint. After a status, clientv3 would
// log in first, and since calls and streams share one round robin, each attempt could select this member.
func (c *call) rejectWatchStream() bool {
	conn, tracker, now := c.connection, c.getRetryTracker(), time.Now()
	if conn.streamWindow.IsOpen() {
		tracker.recordReturnedStream(now)
	}
	duration, returnTime := tracker.recordStall(now)
	// Concurrent streams pass for retries, but only until they have left.
	isPremature := serving.RequiresLeader(c.ctx) && duration < leaderlessGrace
	if !c.shouldRedirect(infiniteServeCost) && now.Sub(returnTime) <= maxWatchBackoff && !isPremature {
		return false
	}
	// A stream that returns at once is kept after a few attempts.
	if !c.waitForReplayedRequest() || now.Sub(returnTime) <= maxWatchBackoff || !delayReturningWatch(c, now) {
		_ = wait.Sleep(c.ctx, minRetryInterval)
		c.reconnectIfStalled()
	}
	conn.OpenRetryWindow(&conn.streamWindow, streamRetryBackoff)
	c.Reject()
	return true
}

// reconnectIfStalled follows an attempt of clientv3 that found no route, and reports whether it sent a GOAWAY.
// A balancer then selects another member, and a client with several endpoints omits this one for its next stream.
func (c *call) reconnectIfStalled() bool {
	conn := c.connection
	if !conn.IsPolled() || conn.IsDraining() || c.session != nil {
		return false
	}
	duration, returnTime := c.getRetryTracker().recordStall(time.Now())
	isKeepAlive, isIndirect := c.method.stream.ClientStreams && !c.isWatch(), conn.MayReachOtherServer()
	if isKeepAlive || c.isStreamLogin() {
		conn.RecordBlockedRenewal()
	}
	state := c.server.routes.state.Load()
	blockedDuration := time.Since(state.blockedTime)
	if isIndirect && state.isBlocked() && blockedDuration >= minJoinDelay && !c.server.member.IsClusterLeaderless() && conn.JoinNameRound(blockedDuration) {
		return true
	}
	switch {
	case isKeepAlive && !conn.HasReconnectedWithin(leaderlessReconnectionDelay):
		// gRPC does not repeat a rejected keepalive stream of clientv3, and its lease is running out.
	case isIndirect && (isKeepAlive || c.isStreamLogin()) && blockedDuration < balancerDetectionTimeout:
		// The balancer may return the client several times within one TTL.
	case !isIndirect && !isKeepAlive && (!c.isWatch() || !returnTime.IsZero()):
		return false
	case serving.RequiresLeader(c.ctx) && duration < leaderlessReconnectionDelay:
		return false
	case isKeepAlive && !isIndirect, !isKeepAlive && duration < reconnectionDelay:
		return false
	}
	// A balancer without a ready member closes new connections, after which gRPC backs off for up to 120 s.
	if isIndirect && c.server.member.IsClusterLeaderless() {
		return false
	}
	if !state.isBlocked() { // blockedTime is that of an earlier outage.
		blockedDuration = 0
	}
	routes := c.server.routes
	if !routes.reconnections.Allow() || !conn.RequestReconnection(blockedDuration) {
		return false
	}
	if isKeepAlive && !isIndirect && serving.GetToken(c.ctx) != "" {
		conn.ExtendReconnectionHold(func() bool { return !routes.state.Load().isBlocked() })
	}
	return true
}

// getStreamWaitTimeout returns how long a stream of clientv3 waits on a blocked member.
func (c *call) getStreamWaitTimeout() time.Duration {
	// The waiting watches return at about routing.ClusterMoveRate.
	pacing := time.Duration(c.server.streams.countWatchStreams()) * time.Second / routing.ClusterMoveRate
	switch {
	case c.isWatch() && c.connection.IsPolled() && c.connection.MayReachOtherServer():
		return maxRedirectDelay + pacing
	case c.isWatch():
		return maxWatchWait + pacing
	case c.session != nil:
		return maxDatagramWait
	}
	return maxRedirectDelay
}
