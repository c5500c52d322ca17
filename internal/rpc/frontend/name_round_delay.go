package frontend

import "time"

// A name round fails the JSON calls that connect during it, which would outlast a short cut. So a listener
// with JSON clients postpones its rounds, unless a client of a name could lose its lease meanwhile.

const (
	// gatewayRoundDelay is half of the time for which a JSON call waits for a route.
	gatewayRoundDelay = 5 * time.Second
	// minDelayableTTL leaves a lease, which clientv3 renews after a third of it, time for gatewayRoundDelay and a move.
	minDelayableTTL = 20 * time.Second
)

// RecordRenewal notes that the client has renewed a lease of ttlSeconds.
func (c *Connection) RecordRenewal(ttlSeconds int64) {
	c.client.hasRenewed.Store(true)
	if ttlSeconds < int64(minDelayableTTL/time.Second) {
		c.recordShortLease()
	}
}

// RecordBlockedRenewal notes a keepalive stream, or its login, that found no route. An unknown TTL counts as short.
func (c *Connection) RecordBlockedRenewal() {
	if !c.client.hasRenewed.Load() && c.readmissionTime.IsZero() {
		c.recordShortLease()
	}
}

func (c *Connection) recordShortLease() {
	if c.IsPolled() && !c.listener.hasShortLeaseWithin(time.Second) && c.isClientOfName() {
		c.listener.shortLeaseTime.Store(new(time.Now()))
	}
}

func (l *listener) hasShortLeaseWithin(duration time.Duration) bool {
	renewalTime := l.shortLeaseTime.Load()
	return renewalTime != nil && time.Since(*renewalTime) < duration
}

// delaysNameRound reports whether no round may start on a server that has had no route for blockedDuration.
func (l *listener) delaysNameRound(blockedDuration time.Duration) bool {
	return blockedDuration < gatewayRoundDelay && l.hasGatewayClients() && !l.hasShortLeaseWithin(minDelayableTTL)
}
