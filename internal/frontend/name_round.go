package frontend

import (
	"context"
	"slices"
	"time"

	"steadykv/internal/wait"
)

const (
	// maxNameGoAwayDuration bounds the GOAWAYs of a name round. With drainTiming.refusalDuration, it bounds the refusal.
	maxNameGoAwayDuration = 100 * time.Millisecond
	// minNameRoundInterval doubles up to maxIndirectInterval, so that probes and operators rarely meet a refusal in an outage.
	minNameRoundInterval = 2 * time.Second
	// nameRoundResetDelay exceeds the time between the GOAWAYs of one client in an outage.
	nameRoundResetDelay = 10 * time.Second
)

// isClientOfName reports whether c is of a clientv3 whose dialer may have other addresses, which it tries only after a refusal.
func (c *Connection) isClientOfName() bool {
	authority, _ := c.grpc.GetAuthority()
	return c.getClientKind() == ClientRetrying && !c.IsDraining() && isName(authority) && c.MayReachOtherServer()
}

// startNameRound reports whether it has sent GOAWAY to c. If so, the listener of c refuses
// connections for a moment, in which its other clients of a DNS name get a GOAWAY too.
func (c *Connection) startNameRound() bool {
	f, l := c.frontend, c.listener
	// A drain holds drainMutex, and runs its own rounds.
	if !c.isClientOfName() || l.hasGatewayClients() || !f.drainMutex.TryLock() {
		return false
	}
	if !l.takeNameRoundTurn(time.Now()) {
		f.drainMutex.Unlock()
		return false
	}
	selected := slices.DeleteFunc(f.ListConnections(), func(conn *Connection) bool { return conn.listener != l || !conn.isClientOfName() })
	reopen := l.refuseConnections(!selectRefusingListeners(selected)[l])
	c.drain()
	go func() {
		defer f.drainMutex.Unlock()
		defer reopen()
		ctx, cancel := context.WithTimeout(f.ctx, maxNameGoAwayDuration)
		defer cancel()
		visitAtRate(ctx, sortBusyFirst(selected), readmissionsPerSecond, (*Connection).drain)
		if ctx.Err() != nil {
			l.nameRoundInterval = minNameRoundInterval
		}
		_ = wait.Sleep(f.ctx, f.timing.refusalDuration)
	}()
	return true
}

// takeNameRoundTurn reports whether a round may start at now. Frontend.drainMutex must be held.
func (l *listener) takeNameRoundTurn(now time.Time) bool {
	switch elapsed := now.Sub(l.nameRoundTime); {
	case elapsed < l.nameRoundInterval:
		return false
	case elapsed > l.nameRoundInterval+nameRoundResetDelay:
		l.nameRoundInterval = minNameRoundInterval
	default:
		l.nameRoundInterval = min(2*l.nameRoundInterval, maxIndirectInterval)
	}
	l.nameRoundTime = now
	return true
}
