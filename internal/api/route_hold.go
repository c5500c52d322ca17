package api

import (
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// This file has what a member does with the clients whose trials return (redirect_trials.go). The
// trials speak only for most clients of a group, so each hold ends in time for another endpoint to help.

const (
	// maxHoldDuration bounds the hold of a call or a renewal, and replaces leaderlessStreamTimeout.
	// etcd ends the streams that require a leader 3 to 5 s after the loss of the quorum.
	maxHoldDuration = 4 * time.Second
	// minLongTTL, in seconds, is the shortest TTL whose renewals are held throughout an outage.
	minLongTTL = 20
	// A held call is redirected once, retryReserve before its deadline.
	retryReserve = time.Second
	// maxWatchHold replaces maxWatchWait for a watch stream that is no trial.
	maxWatchHold = 10 * time.Second
	// heldWatchMoveRate, per second, spreads the ends of held watch streams after those times.
	heldWatchMoveRate = 500
)

// outageClient is what a connection is in one outage.
type outageClient struct {
	outage *outage
	// group is nil for a client that is never held.
	group *clientGroup
	hash  uint32
	// hasPeers means that the client's identity also has connections to other members.
	hasPeers bool
}

// callHold applies the hold of a client's group to one of its calls.
type callHold struct {
	outageClient
	call *call
}

// getHold returns a callHold without a group unless the member is cut off and has too many clients to move them in vain.
// Others' trials say nothing about a client whose endpoints are unknown, as behind a balancer or a shared address. A proxy knows its other members.
func getHold(c *call, state *routeState) callHold {
	if !state.isCutOff || !c.isRetriedByClient() || !c.connection.IsPolled() || c.isProxyWithAlternative() {
		return callHold{}
	}
	conn := c.connection
	client := conn.outageClient.Load()
	if client == nil || client.outage != state.outage {
		client = &outageClient{outage: state.outage}
		if c.server.frontend.CountConnections() > routing.MoveBurst && !conn.MayReachOtherServer() && !conn.IsBalancer() {
			if identity, isKnown := conn.IdentifyClient(state.outage.startTime.Add(-2 * fetchInterval)); isKnown {
				client.group, client.hash, client.hasPeers = state.outage.getGroup(identity.PeerSetHash), identity.Hash, identity.PeerSetHash != 0
			}
		}
		conn.outageClient.Store(client)
	}
	if client.group == nil || client.group.check.hasFailed.Load() {
		return callHold{}
	}
	if conn.IsDraining() || conn.IsProbed() || conn.leftGroup.Load() == client.group || isRenewal(c) && getRenewalHold(c, time.Since(client.outage.startTime)) == 0 {
		return callHold{}
	}
	return callHold{*client, c}
}

func (h callHold) isActive() bool { return h.group.isHeld(time.Now()) }

// isTrialStream reports whether the call is a watch stream that all members keep rejecting. Its requests differ between attempts.
func (h callHold) isTrialStream() bool {
	return h.group != nil && !h.hasPeers && h.call.isWatch() && isSampled(uint64(h.hash))
}

// recordAttempt follows the arrival of the call, or the end of a watch stream, and reports whether to redirect it as a trial.
// A keepalive stream is no trial, because clientv3 reopens it late. Nor is a watch stream of a client with peers, because a groupCheck needs calls.
func (h callHold) recordAttempt() (needsRedirect bool) {
	c := h.call
	if h.group == nil || c.method.unaryHandler == nil && (!c.isWatch() || h.hasPeers) {
		return false
	}
	arrived, requestHash := c.describeAttempt()
	// All clients may send the same request.
	isInSample := h.isTrialStream() || !c.isWatch() && isSampled(requestHash+uint64(h.hash))
	isActive := h.group.isHeld(arrived.time)
	mayStart := hasTimeForTrial(arrived) && (isActive || c.canRedirect(arrived.time))
	return h.group.recordAttempt(trialKey{c.connection, requestHash}, arrived, isInSample, mayStart) && isActive
}

// delaysNoLeader reports whether the call waits although it requires a leader. clientv3 requires
// one for every keepalive stream and its login, and would repeat them twice a second.
func (h callHold) delaysNoLeader() bool {
	return h.isActive() && isRenewal(h.call)
}

// keepsOpenWatch reports whether a watch stream that was open before the outage stays.
func (h callHold) keepsOpenWatch(now time.Time) bool {
	return now.Sub(h.outage.startTime) < h.getWatchTimeout()
}

func (h callHold) getWatchTimeout() time.Duration {
	spread := time.Duration(h.call.server.streams.countWatchStreams()) * time.Second / heldWatchMoveRate
	spread = time.Duration(float64(spread) * float64(h.hash) / math.MaxUint32)
	if h.isTrialStream() {
		return maxWatchWait + spread
	}
	return maxWatchHold + spread
}

// getTimeout returns for how long the call is held, if it has waited since startTime. It returns 0 for a call that waits until its deadline.
func (h callHold) getTimeout(startTime time.Time) time.Duration {
	c := h.call
	if c.isWatch() {
		return h.getWatchTimeout()
	}
	if isRenewal(c) {
		return max(getRenewalHold(c, startTime.Sub(h.outage.startTime)), time.Nanosecond)
	}
	deadline, hasDeadline := c.ctx.Deadline()
	if !hasDeadline {
		return maxHoldDuration
	}
	if timeout := deadline.Sub(startTime) - retryReserve; timeout > 0 {
		return min(timeout, maxHoldDuration)
	}
	return 0
}

// isRenewal reports whether c is a keepalive stream, or may be its login.
func isRenewal(c *call) bool {
	return c.isStreamLogin() || c.method.stream.ClientStreams && !c.isWatch()
}

// recordLeaseTTL takes the TTL of a renewal on c's connection, in seconds.
func recordLeaseTTL(c *call, ttl int64) {
	if known := c.connection.minLeaseTTL.Load(); known == 0 || ttl < known {
		c.connection.minLeaseTTL.Store(ttl)
	}
	if ttl < minLongTTL {
		c.server.routes.hasShortLease.Store(true)
	}
}

// getRenewalHold returns for how long to hold a renewal that arrives at outageAge, which may be 0.
// One that was due at the onset had two thirds of its TTL left. A short lease needs half of that to find a member that serves again.
func getRenewalHold(c *call, outageAge time.Duration) time.Duration {
	switch ttl := c.connection.minLeaseTTL.Load(); {
	case ttl >= minLongTTL:
		return maxHoldDuration
	case ttl > 0 || c.server.routes.hasShortLease.Load():
		return min(max(time.Duration(ttl)*time.Second/3-outageAge, 0), maxHoldDuration)
	}
	return maxRedirectDelay
}

// expectRetry precedes the end of a held call or watch stream.
func (h callHold) expectRetry() {
	now := time.Now()
	h.call.connection.holdEndTime.Store(&now)
}

// rejectRetry reports whether to redirect a call that has just arrived, because it can be the retry after
// expectRetry. The client's other calls have advanced its round robin, which may thus select this member again.
func (h callHold) rejectRetry() bool {
	c := h.call
	if c.method.stream.ClientStreams && !c.isWatch() {
		return false
	}
	if endTime := c.connection.holdEndTime.Swap(nil); endTime == nil || time.Since(*endTime) > maxRedirectDelay {
		return false
	}
	if c.isWatch() {
		c.waitForReplayedRequest()
		c.Reject()
	}
	return true
}

// endHold returns the error of a call after getTimeout.
func (h callHold) endHold() error {
	c := h.call
	h.expectRetry()
	if !c.method.stream.ClientStreams {
		return apierror.ErrRedirect
	}
	if c.isWatch() {
		return errStreamMoved
	}
	// A login can return each keepalive stream to this member, which only a GOAWAY prevents.
	if age := time.Since(h.outage.startTime); serving.GetToken(c.ctx) != "" && age > 2*getRenewalHold(c, age) {
		c.reconnectIfStalled()
	}
	if c.server.isLeaderless.Load() && serving.RequiresLeader(c.ctx) {
		return rpctypes.ErrGRPCNoLeader
	}
	return errStreamMoved
}
