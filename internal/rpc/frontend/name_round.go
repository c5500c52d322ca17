package frontend

import (
	"context"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// maxNameGoAwayDuration bounds the GOAWAYs of a name round, so that the rejection ends after reconnectionHold.
	maxNameGoAwayDuration = 100 * time.Millisecond
	// minNameRoundInterval doubles up to maxIndirectInterval, so that probes and operators rarely meet a rejection in an outage.
	minNameRoundInterval = 2 * time.Second
	// nameRoundResetDelay exceeds the time between the GOAWAYs of one client in an outage.
	nameRoundResetDelay = 10 * time.Second
)

// isClientOfName reports whether c is of a clientv3 whose dialer may have other addresses, which it tries only after a rejection.
func (c *Connection) isClientOfName() bool {
	authority, _ := c.grpc.GetAuthority()
	return c.getClientKind() == ClientRetrying && !c.IsDraining() && isName(authority) && c.MayReachOtherServer()
}

// isNew reports whether the client of c may have arrived from another server whose name round still lasts.
func (c *Connection) isNew() bool {
	return c.readmissionTime.IsZero() && time.Since(clockOrigin)-c.startOffset < reconnectionHold
}

// JoinNameRound is startNameRound for a new connection. A dialer begins at the first
// address of a name, so it passes two servers only if both reject at the same time.
func (c *Connection) JoinNameRound(blockedDuration time.Duration) bool {
	return c.isNew() && !c.IsProbed() && !c.listener.delaysNameRound(blockedDuration) && c.startNameRound(true)
}

// startNameRound reports whether it has sent GOAWAY to c. If so, the listener of c rejects
// connections for a moment, in which its other clients of a DNS name get a GOAWAY too.
// Unlike a drain it also rejects JSON clients, because this server could not answer them.
func (c *Connection) startNameRound(isJoining bool) bool {
	f, l := c.frontend, c.listener
	// A drain holds drainMutex, and runs its own rounds.
	if !c.isClientOfName() || !f.drainMutex.TryLock() {
		return false
	}
	schedule := &l.nameRounds
	if isJoining {
		schedule = &l.joinedNameRounds
	}
	if !schedule.takeTurn(time.Now(), isJoining) {
		f.drainMutex.Unlock()
		return false
	}
	selected := slices.DeleteFunc(f.ListConnections(), func(conn *Connection) bool {
		hasArrivedTogether := conn.getClientKind() == clientUnknown && conn.isNew() && isJoining
		return conn.listener != l || !conn.isClientOfName() && !hasArrivedTogether
	})
	reopen := l.rejectConnections(!selectRejectingListeners(selected)[l])
	c.drain()
	go func() {
		defer f.drainMutex.Unlock()
		defer reopen()
		reopenTime := time.Now().Add(reconnectionHold)
		ctx, cancel := context.WithTimeout(f.ctx, maxNameGoAwayDuration)
		defer cancel()
		visitAtRate(ctx, sortBusyFirst(selected), readmissionsPerSecond, (*Connection).drain)
		if ctx.Err() != nil {
			schedule.interval = minNameRoundInterval
		}
		_ = wait.Sleep(f.ctx, max(time.Until(reopenTime), f.timing.rejectionDuration))
	}()
	return true
}

// nameRoundSchedule has the start of the last round, and the time until the next.
type nameRoundSchedule struct {
	startTime time.Time
	interval  time.Duration
}

// takeTurn reports whether a round may start at now. A joining round may be a quarter
// early, so that the schedule of another server is never ahead of it.
func (s *nameRoundSchedule) takeTurn(now time.Time, isJoining bool) bool {
	switch elapsed := now.Sub(s.startTime); {
	case elapsed < s.interval*3/4, elapsed < s.interval && !isJoining:
		return false
	case elapsed > s.interval+nameRoundResetDelay:
		s.interval = minNameRoundInterval
	default:
		s.interval = min(2*s.interval, maxIndirectInterval)
	}
	s.startTime = now
	return true
}
