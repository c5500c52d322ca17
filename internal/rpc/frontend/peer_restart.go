package frontend

import (
	"cmp"
	"time"
)

// A gRPC client whose server has stopped dials it after 1 s, and then after intervals that grow by 60% to 120 s,
// each within 20%. So its next attempt follows the restart by at most the outage's duration and baseBackoff.
const (
	baseBackoff = 1500 * time.Millisecond
	maxBackoff  = 144 * time.Second
	// reconnectionGap is the time without an additional connection after which a restarted server has no queue of handshakes.
	reconnectionGap = 2 * time.Second
)

// peerRestart describes the time in which clients return to a peer. See journal/rolling-restart.md.
type peerRestart struct {
	// previous is the last table of the peer's previous process.
	previous *connectionCountsTable
	// deadline is when the last client in backoff has reconnected.
	deadline time.Time
	// highestTotal is the highest sumCounts since the restart. It does not exceed previousTotal.
	highestTotal, previousTotal int
}

func (t *connectionCountsTable) sumCounts() (total int) {
	for _, shard := range t.shards {
		for _, count := range shard {
			total += int(count)
		}
	}
	return total
}

// trackRestart requires the mutex. previous, which may be nil, is the table that current replaces.
func (c *ConnectionCounts) trackRestart(id uint64, previous, current *connectionCountsTable) {
	now, restart := current.fetchTime, c.restarts[id]
	if restart != nil && now.After(restart.deadline) {
		restart = nil
	}
	if previous != nil && previous.incarnation != current.incarnation {
		// The clients that the previous process was still waiting for have been in backoff for longer.
		if restart != nil && restart.highestTotal < restart.previousTotal/2 {
			previous = restart.previous
		}
		backoff := min(baseBackoff+now.Sub(previous.fetchTime), maxBackoff)
		restart = &peerRestart{previous: previous, deadline: now.Add(backoff), previousTotal: previous.sumCounts()}
	}
	if restart == nil {
		delete(c.restarts, id)
		return
	}
	c.restarts[id] = restart
	if total := min(current.sumCounts(), restart.previousTotal); total > restart.highestTotal {
		restart.highestTotal = total
		if restart.deadline.Sub(now) < reconnectionGap {
			restart.deadline = now.Add(reconnectionGap)
		}
	}
}

// Reconnections describes the clients of this server that have not returned to a restarted peer.
type Reconnections struct {
	// PendingCount is the number of connections that may be their client's only one. StrandedCount is
	// the part of those whose address and certificate have no connection to any third server.
	PendingCount, StrandedCount int
	// Deadline is when the last of those clients is expected back.
	Deadline time.Time
}

// CountReconnections evaluates the last counts of the peer id.
func (f *Frontend) CountReconnections(id uint64) (result Reconnections) {
	c := f.connectionCounts
	c.mutex.RLock()
	var restart peerRestart
	if stored := c.restarts[id]; stored != nil {
		restart = *stored
	}
	c.mutex.RUnlock()
	if time.Now().After(restart.deadline) {
		return result
	}
	result.Deadline = restart.deadline
	endpoints := f.config.ListEndpoints()
	for _, conn := range f.ListConnections() {
		isPending, isStranded, sharesAuthority := c.classifyReconnection(conn, id, restart.previous)
		// A proxy, and the client of a balancer or a DNS name, has replaced its connection to the peer with another.
		if !isPending || conn.client.isProxy.Load() || sharesAuthority && conn.mayReachOtherServer(endpoints) {
			continue
		}
		result.PendingCount++
		if isStranded {
			result.StrandedCount++
		}
	}
	return result
}

// classifyReconnection compares previous with the current counts of the peer id, for the address and the certificate of conn.
// sharesAuthority means that the peer had connections from that address with the :authority of conn.
func (c *ConnectionCounts) classifyReconnection(conn *Connection, id uint64, previous *connectionCountsTable) (isPending, isStranded, sharesAuthority bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	keys, current := conn.client.keys, c.peers[id]
	key := cmp.Or(keys.certificate, keys.address)
	localCount := c.local.getCount(key)
	if current == nil || current.getCount(key) >= min(previous.getCount(key), localCount) {
		return false, false, false
	}
	isStranded = true
	for _, otherID := range c.servingPeers {
		if table := c.peers[otherID]; otherID != id && table != nil && table.getCount(key) > 0 {
			isStranded = false
		}
	}
	// The counts cannot say which of several clients with one key has that other connection.
	return isStranded || localCount > 1, isStranded, previous.getCount(keys.authority) > 0
}
