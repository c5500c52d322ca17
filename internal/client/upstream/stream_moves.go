package upstream

import (
	"strings"
	"time"

	"steadykv.example/steadykv/internal/kv/auth/claims"
)

const (
	// A member opens a stream, and creates a watch, in about these times.
	streamMoveDuration, watchMoveDuration = 50 * time.Microsecond, 5 * time.Microsecond
	// jwtPrefix is the encoding of the `{"` and the letter with which a JWT's header begins.
	jwtPrefix = "eyJ"
	// minTokenLifetime is the time for which a JWT must remain valid, so that a move can create its watches again.
	minTokenLifetime = 2 * time.Second
)

// isMovable is false if the token may have expired while its stream was open, so that a move would end the stream for good.
func (m Metadata) isMovable() bool {
	isJWT := strings.HasPrefix(strings.TrimPrefix(m.Token, "Bearer "), jwtPrefix) && strings.Count(m.Token, ".") >= 2
	return !isJWT || m.CanLogIn
}

// survivesMove reports whether a stream's token is still valid after a move at now, or its client can log in again.
func (m Metadata) survivesMove(now time.Time) bool {
	expiry := claims.ReadStaticExpiry(m.Token)
	return m.CanLogIn || expiry.IsZero() || expiry.Sub(now) > minTokenLifetime
}

// moveRoutes ends the routes that should leave the member. It requires the mutex.
func (l *link) moveRoutes(now time.Time) {
	c, moveDuration := l.cluster, time.Duration(len(l.routes))*streamMoveDuration
	if c.config.CountWatches != nil {
		moveDuration += time.Duration(c.config.CountWatches()) * watchMoveDuration
	}
	if c.policy.MustMoveStreams(l.member) {
		l.moveRoutesWhere(func(*Route) bool { return true }, now)
	} else if l.hasMovableRoutes && (c.policy.CheckStreamInactivity(l.member, moveDuration, now) || c.policy.ShouldMoveStreams(l.member)) {
		l.hasMovableRoutes = l.moveRoutesWhere(func(r *Route) bool { return r.metadata.isMovable() }, now)
	} else if l.hasFinalRoutes && !c.policy.SelectMember().IsSuspect() {
		// The member keeps these streams while it has no quorum, now or later.
		l.hasFinalRoutes = l.moveRoutesWhere(func(r *Route) bool { return !r.acceptsRedirect && r.metadata.survivesMove(now.Add(moveDuration)) }, now)
	}
}

// moveRoutesWhere reports whether a selected route stays because of its transferHold.
func (l *link) moveRoutesWhere(isSelected func(*Route) bool, now time.Time) (hasDeferred bool) {
	// A saturated link loses retransmissions too.
	maxSilence := 2 * l.cluster.policy.GetStallTimeout()
	for r := range l.routes {
		switch {
		case !isSelected(r):
		case r.hold.defersMove(maxSilence, now):
			hasDeferred = true
		default:
			r.cancel(ErrMoved)
			delete(l.routes, r)
		}
	}
	if hasDeferred && !now.Before(l.recheckTime) {
		l.recheckTime = now.Add(holdCheckInterval)
		time.AfterFunc(holdCheckInterval, l.cluster.maintain)
	}
	return hasDeferred
}

// SetIdleTimeout starts the hedging.IdleProbe of r's member, whose quiet interval is timeout. It runs as long as the member has a route.
func (r *Route) SetIdleTimeout(timeout time.Duration) {
	if r.link.idleTimeout.Swap(int64(timeout)) == 0 {
		r.link.idleTimer.Reset(0)
	}
}

func (l *link) checkIdle() {
	c := l.cluster
	c.update(func(now time.Time) {
		if len(l.routes) == 0 {
			l.idleTimeout.Store(0)
			return
		}
		quietInterval := time.Duration(l.idleTimeout.Load())
		c.policy.RecordQuietInterval(quietInterval)
		shouldPing, interval := l.idleProbe.Advance(l.CountReads(), quietInterval)
		// The backoff skips pings and does not extend the timer, because it may end before the timer would.
		if shouldPing = shouldPing && now.Sub(l.pingTime) >= c.policy.GetProbeBackoff(); shouldPing {
			l.pingTime = now
		}
		if shouldPing && !l.isProbing.Swap(true) {
			go l.probe()
		} else if shouldPing {
			c.startPings(c.policy.StartPings(streamPingInterval, now))
		}
		l.idleTimer.Reset(interval)
	})
}

// probe pings only l's member. The other is pinged, for comparison, if the response is late.
func (l *link) probe() {
	defer l.isProbing.Store(false)
	defer time.AfterFunc(time.Duration(l.cluster.responseTimeout.Load()), l.cluster.compareMembers).Stop()
	l.cluster.pingConnection(l.Connection)
}
