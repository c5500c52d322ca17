package frontend

import (
	"slices"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
)

// Under heavy loss a busy connection falls behind for good, and every sign of its client's alternative waits in that backlog.

func (c *Connection) hasLostPackets() bool {
	sample, _ := readLinkSample(c.socket.raw)
	return sample.lossCount > 0
}

// drainIfStalled drains a lossy connection that leaves a ping unanswered for drainTiming.proofTimeout, although its GOAWAY awaits a proof.
func (d *drain) drainIfStalled(conn *Connection) {
	var awaitsResponse atomic.Bool
	for !conn.IsDraining() && !conn.IsClosed() {
		if conn.hasLostPackets() && !awaitsResponse.Swap(true) {
			conn.grpc.Ping(func() { awaitsResponse.Store(false) })
		}
		if wait.Sleep(d.ctx, d.timing.proofTimeout) != nil {
			return
		}
		// A starved process has not read the response.
		if awaitsResponse.Load() && conn.HasAlternative() && !d.frontend.config.PriorityGate.WasLateWithin(d.timing.proofTimeout) {
			d.drainProvenConnection(conn)
		}
	}
}

// trackMovingStreams sets heldAddress.moveTime while the streams of a drained connection end behind lost packets. It takes over drained.
func (d *drain) trackMovingStreams(drained []*Connection) {
	for startTime := time.Now(); len(drained) > 0 && time.Since(startTime) < d.timing.repeatedHold && wait.Sleep(d.ctx, d.timing.minHold) == nil; {
		drained = slices.DeleteFunc(drained, func(conn *Connection) bool { return conn.IsClosed() || !conn.client.hasStream.Load() })
		for _, conn := range drained[:min(len(drained), maxSampledConnections)] {
			if conn.hasLostPackets() && conn.HasUndeliveredData() {
				d.holds.update(d.computeAddressKey(conn), func(address *heldAddress) { address.moveTime = time.Now() })
			}
		}
	}
}

// hasMovingStreams reports whether a client of key may be about to open its streams again. A probe
// would receive some of them by chance, and take that client for one without an alternative.
func (d *drain) hasMovingStreams(key clientKey) (isMoving bool) {
	d.holds.update(key, func(address *heldAddress) { isMoving = time.Since(address.moveTime) < d.timing.firstHold })
	return isMoving
}
