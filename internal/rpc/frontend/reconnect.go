package frontend

import (
	"strings"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// reconnectionHold exceeds the 0.5 s after which clientv3 reopens a keepalive stream, and its login.
const reconnectionHold = 800 * time.Millisecond

// extendedReconnectionHold also covers the client's attempts on two other servers without a route.
const extendedReconnectionHold = 2 * time.Second

// IsPolled reports whether Config.GRPCServer serves c. The other methods in this file require that.
func (c *Connection) IsPolled() bool { return c.frontend != nil }

// RetryWindow is open while the retry of a rejected call can arrive. Pings close it, so it includes the client's round trip.
type RetryWindow struct{ isOpen atomic.Bool }

// IsOpen reports whether a call that arrives now can be that retry.
func (w *RetryWindow) IsOpen() bool { return w.isOpen.Load() }

// OpenRetryWindow returns false if window is open already. backoff bounds the client's wait before its retry.
func (c *Connection) OpenRetryWindow(window *RetryWindow, backoff time.Duration) bool {
	if window.isOpen.Swap(true) {
		return false
	}
	c.grpc.Ping(func() {
		time.Sleep(backoff)
		c.grpc.Ping(func() { window.isOpen.Store(false) })
	})
	return true
}

// IsBalancer reports whether the HTTP/2 settings of c are those of a balancer, which may not forward REFUSED_STREAM.
func (c *Connection) IsBalancer() bool { return c.grpc.IsBalancer() }

// MayReachOtherServer reports whether the :authority of c can be that of a balancer.
func (c *Connection) MayReachOtherServer() bool {
	return c.mayReachOtherServer(c.frontend.config.ListEndpoints())
}

func (c *Connection) mayReachOtherServer(endpoints []string) bool {
	authority, _ := c.grpc.GetAuthority()
	return c.listener.network != "unix" && authority != "" && !strings.HasPrefix(authority, "#") &&
		!isEndpointOfOneServer(endpoints, authority)
}

// RequestReconnection sends GOAWAY, and reports whether it did. A drain does not expect the client's next connection, so it does not hold it.
func (c *Connection) RequestReconnection(blockedDuration time.Duration) bool {
	f, source, endTime := c.frontend, c.getSource(), time.Now().Add(reconnectionHold)
	if c.IsProbed() {
		return false
	}
	if !c.listener.delaysNameRound(blockedDuration) && c.startNameRound(false) {
		return true
	}
	f.reconnections.Store(source, &endTime)
	time.AfterFunc(reconnectionHold, func() { f.reconnections.CompareAndDelete(source, &endTime) })
	c.drain()
	return true
}

// holdExtension lasts until endTime, or until hasRoute returns true.
type holdExtension struct {
	endTime  time.Time
	hasRoute func() bool
}

// ExtendReconnectionHold follows RequestReconnection for a client that logs in before each stream. Its stream
// opens on the endpoint after the one that answered the login, so all that have no route must be held at once.
func (c *Connection) ExtendReconnectionHold(hasRoute func() bool) {
	f, source, extension := c.frontend, c.getSource(), &holdExtension{time.Now().Add(extendedReconnectionHold), hasRoute}
	f.holdExtensions.Store(source, extension)
	time.AfterFunc(extendedReconnectionHold, func() { f.holdExtensions.CompareAndDelete(source, extension) })
}

// delayReconnection keeps conn out of its client's round robin, so that the next stream opens on another endpoint.
func (f *Frontend) delayReconnection(conn *Connection) {
	if endTime, isExpected := f.reconnections.Load(conn.getSource()); isExpected {
		_ = wait.Sleep(f.ctx, time.Until(*endTime.(*time.Time)))
		if stored, isExtended := f.holdExtensions.Load(conn.getSource()); isExtended {
			extension := stored.(*holdExtension)
			_ = wait.Until(f.ctx, time.Until(extension.endTime), "the server has a route", extension.hasRoute)
		}
		conn.readmissionTime = time.Now()
	}
}

// HasReconnectedWithin reports whether c followed a RequestReconnection, at most duration ago.
func (c *Connection) HasReconnectedWithin(duration time.Duration) bool {
	return time.Since(c.readmissionTime) <= duration
}
