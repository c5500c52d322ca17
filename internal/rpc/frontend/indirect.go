package frontend

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// isIndirect reports whether the :authority of conn is that of a balancer, or a DNS name of several
// servers. A dialer tries a name's next address only if this one rejects the connection.
func (d *drain) isIndirect(conn *Connection) bool {
	// Only this server has the path of a Unix socket, whose listener must stay open.
	if conn.listener.network == "unix" {
		return false
	}
	authority, _ := conn.grpc.GetAuthority()
	// Old releases of clientv3 name no endpoint, or their first one on every connection.
	if authority == "" || strings.HasPrefix(authority, "#") || isEndpointOfOneServer(d.endpoints, authority) || conn.IsDraining() {
		return false
	}
	byCertificate, byAuthority := conn.countByCertificate(), conn.countByAuthority()
	if !isName(authority) {
		return byAuthority.peer > 0
	}
	// All clients of a name may be here, because they try its addresses in one order.
	// If peers have as many connections under other names, it is an alias of this server.
	return byAuthority.peer > 0 || byAuthority.local <= byCertificate.local-byCertificate.peer
}

// isName reports whether authority may resolve to several machines.
func isName(authority string) bool {
	host := (&url.URL{Host: authority}).Hostname()
	_, err := netip.ParseAddr(host)
	return err != nil && host != "localhost"
}

// isBalanced reports whether the address of c reaches a peer under the same :authority. Each server has its own clients of a loopback URL.
func (c *Connection) isBalanced(endpoints []string) bool {
	if c.countByAuthority().peer == 0 || !c.mayReachOtherServer(endpoints) {
		return false
	}
	authority, _ := c.grpc.GetAuthority()
	return !isLoopbackAuthority(authority)
}

// mayBeBalanced needs less evidence than isBalanced, because a needless delay of a stop fails no call. So it accepts
// a loopback :authority from another host, which is that of a balancer on that host, or of a container's mapped port.
func (c *Connection) mayBeBalanced(endpoints []string) bool {
	authority, _ := c.grpc.GetAuthority()
	if !c.mayReachOtherServer(endpoints) || isLoopbackAuthority(authority) && c.getSource().IsLoopback() {
		return false
	}
	// An :authority is an alias of this server if the client reaches peers only under other names.
	return c.countByAuthority().peer > 0 || c.countByCertificate().peer == 0
}

// isLoopbackAuthority accepts the usual names of a machine's own member. Any other loopback address may be a balancer's.
func isLoopbackAuthority(authority string) bool {
	host := (&url.URL{Host: authority}).Hostname()
	return host == "localhost" || host == "127.0.0.1" || host == "::1"
}

// isEndpointOfOneServer is false for the endpoint of a balancer that several servers advertise.
func isEndpointOfOneServer(endpoints []string, authority string) bool {
	index := slices.Index(endpoints, authority)
	return index >= 0 && !slices.Contains(endpoints[index+1:], authority)
}

// GetBalancerDelay returns the time after which a balancer avoids this server once its readiness probe fails.
// It returns 0 unless minConnectionCount connections seem to come through a balancer.
func (f *Frontend) GetBalancerDelay(minConnectionCount int) time.Duration {
	endpoints := f.config.ListEndpoints()
	balanced := slices.DeleteFunc(f.ListConnections(), func(conn *Connection) bool { return !conn.mayBeBalanced(endpoints) })
	if len(balanced) < minConnectionCount {
		return 0
	}
	return healthCheckDelay
}

// drainIndirectConnections drains them in rounds. A client that would only return stays, because
// a reconnection over a faulty link costs more than that. So a round needs a listener that may
// reject connections, or a balancer whose health check has failed, and a last round that had an effect.
func (d *drain) drainIndirectConnections() {
	startTime, drainedCount, hasCheckFailed := time.Now(), 0, false
	for interval := d.timing.indirectInterval; d.ctx.Err() == nil; interval = min(2*interval, maxIndirectInterval) {
		if !hasCheckFailed && time.Since(startTime) >= healthCheckDelay {
			drainedCount, hasCheckFailed = 0, true
		}
		selected := slices.DeleteFunc(d.frontend.ListConnections(), func(conn *Connection) bool { return !d.isIndirect(conn) })
		listeners := selectRejectingListeners(selected)
		selected = slices.DeleteFunc(selected, func(conn *Connection) bool {
			_, isRejected := listeners[conn.listener]
			authority, _ := conn.grpc.GetAuthority()
			canLeave := isRejected && conn.getClientKind() == ClientRetrying || hasCheckFailed && !isName(authority)
			return !canLeave
		})
		if len(selected) != drainedCount {
			drainedCount = len(selected)
			if !d.runIndirectRound(selected, listeners) {
				interval = d.timing.indirectInterval
			}
		}
		_ = wait.Sleep(d.ctx, interval)
	}
}

// selectRejectingListeners returns the listeners of the clients that wait through a refused connection,
// and for each whether one of those uses loopback. It leaves out a listener that JSON clients use.
func selectRejectingListeners(connections []*Connection) map[*listener]bool {
	hasLoopbackClient := make(map[*listener]bool)
	for _, conn := range connections {
		if l := conn.listener; conn.getClientKind() == ClientRetrying && !l.hasGatewayClients() {
			hasLoopbackClient[l] = hasLoopbackClient[l] || conn.getSource().IsLoopback()
		}
	}
	return hasLoopbackClient
}

// runIndirectRound returns false if maxAcceptPause passed before all connections had their GOAWAY.
func (d *drain) runIndirectRound(connections []*Connection, rejectingListeners map[*listener]bool) (isComplete bool) {
	for l, hasLoopbackClient := range rejectingListeners {
		reopen := l.rejectConnections(!hasLoopbackClient)
		defer reopen()
	}
	ctx, cancel := context.WithTimeout(d.ctx, maxAcceptPause)
	defer cancel()
	// Each of these connections costs a peer a handshake.
	visitAtRate(ctx, sortBusyFirst(connections), readmissionsPerSecond, func(conn *Connection) {
		d.holds.update(d.computeAddressKey(conn), func(address *heldAddress) { address.hasIndirectClients = true })
		conn.drain()
	})
	isComplete = ctx.Err() == nil
	waitForDelivery(ctx, connections)
	_ = wait.Sleep(d.ctx, d.timing.rejectionDuration)
	return isComplete
}
