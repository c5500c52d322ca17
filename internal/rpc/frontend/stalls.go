package frontend

import (
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// Under heavy loss TCP delivers a few packets a second, so a busy connection falls behind for
// good, and every sign of its client's alternative waits in that backlog.

const (
	// stallCheckCount is the number of checks in drainTiming.stallTimeout.
	stallCheckCount = 4
	// doubtfulStallFactor multiplies the timeout of a client that may have no alternative, and whose reconnection would be slow too.
	doubtfulStallFactor = 3
	// maxPingsPerCheck bounds the packets that the checks add to a slow link.
	maxPingsPerCheck = 256
)

// drainStalledConnections bounds the harm of serving a client that has an alternative after all. It runs until the drain ends.
func (d *drain) drainStalledConnections() {
	for wait.Sleep(d.ctx, d.timing.stallTimeout/stallCheckCount) == nil {
		// A starved process has not read the answers.
		if d.frontend.config.PriorityGate.WasLateWithin(SampleInterval) {
			continue
		}
		pingCount := 0
		for _, conn := range d.frontend.ListConnections() {
			switch state := &conn.client.stall; {
			case conn.IsDraining() || conn.IsOnTrial() || conn.getClientKind() == ClientOther || conn.client.check.hasReturned.Load():
			case state.awaitsAnswer.Load():
				if state.checkCount++; d.isStalled(conn) {
					d.drainDirectConnection(conn)
				}
			case pingCount < maxPingsPerCheck && conn.GetWrittenBytes() > state.writtenBytes && conn.hasMatchingConnections():
				pingCount++
				conn.startStallCheck()
			}
		}
	}
}

// startStallCheck sends a ping if the connection has ever lost a packet.
func (c *Connection) startStallCheck() {
	// maxPingBytes exceeds a PING frame in a TLS record.
	const maxPingBytes = 48
	state := &c.client.stall
	state.checkCount, state.writtenBytes = 0, c.GetWrittenBytes()+maxPingBytes
	if sample, _ := readLinkSample(c.socket.raw); sample.lossCount > 0 {
		state.awaitsAnswer.Store(true)
		c.grpc.Ping(func() { state.awaitsAnswer.Store(false) })
	}
}

// isStalled counts checks instead of time, so that a pause of the process does not exhaust the timeout.
func (d *drain) isStalled(conn *Connection) bool {
	maxCheckCount := int32(stallCheckCount)
	if conn.client.isSoleEndpoint.Load() || conn.client.lastRequestTime.Load() == 0 {
		maxCheckCount *= doubtfulStallFactor
	}
	return conn.client.stall.checkCount >= maxCheckCount && conn.hasMatchingConnections() && !d.isIndirect(conn)
}

// trackMovingStreams records which addresses have a drained connection whose streams end behind
// lost packets. It takes over drained, and returns when all of it is closed or the drain ends.
func (d *drain) trackMovingStreams(drained []*Connection) {
	for deadline := time.Now().Add(d.timing.repeatedHold); len(drained) > 0 && time.Now().Before(deadline); {
		drained = slices.DeleteFunc(drained, func(conn *Connection) bool { return conn.IsClosed() || !conn.client.hasStream.Load() })
		for _, conn := range drained[:min(len(drained), maxSampledConnections)] {
			if sample, _ := readLinkSample(conn.socket.raw); sample.lossCount > 0 && conn.HasUndeliveredData() {
				d.holds.update(d.computeAddressKey(conn), func(address *heldAddress) { address.moveTime = time.Now() })
			}
		}
		if wait.Sleep(d.ctx, d.timing.moveDuration/stallCheckCount) != nil {
			return
		}
	}
}

// hasMovingStreams reports whether a client of key may be about to open its streams again. A trial
// would receive some of them by chance, and take that client for one without an alternative.
func (d *drain) hasMovingStreams(key clientKey) (isMoving bool) {
	d.holds.update(key, func(address *heldAddress) { isMoving = time.Since(address.moveTime) < d.timing.moveDuration })
	return isMoving
}
