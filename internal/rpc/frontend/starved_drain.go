package frontend

import "time"

// idleBatchSize is the number of GOAWAYs to connections without a waiting call between two searches for such calls.
const idleBatchSize = 32

// drainStarvedConnections runs while the priority gate is held. It prefers the connections on which a call waits, oldest
// first, and then those with streams. Its work for each connection must not grow with their number.
func (d *drain) drainStarvedConnections(selected []*Connection) {
	// gRPC repeats an excluded call only once, so without mayReject none is excluded. A fleet has few calls on each
	// connection, which are redirected in the packet of the GOAWAY. A second packet would outlast their timeouts.
	var pingTimeout time.Duration
	isFleet := len(selected) > maxBurstConnections
	if !d.mayReject && !isFleet {
		pingTimeout = starvedRejectionTimeout
	}
	isSelected, remaining := make(map[*Connection]bool, len(selected)), make([]*Connection, 0, len(selected))
	for _, hasStream := range []bool{true, false} {
		for _, conn := range selected {
			if !isSelected[conn] && (!hasStream || conn.client.hasStream.Load()) {
				isSelected[conn], remaining = true, append(remaining, conn)
			}
		}
	}
	var suspended []*Connection
	for len(remaining) > 0 && d.ctx.Err() == nil {
		readable := d.frontend.poller.listReadable()
		for _, conn := range readable {
			if isSelected[conn] && d.expectReconnection(conn) {
				conn.grpc.DrainStarved(pingTimeout, func() {
					if isFleet && !d.mayReject {
						conn.readWaitingInput()
					}
				})
			}
			conn.polled.setSuspended(true) // Otherwise each search would find it again.
		}
		suspended = append(suspended, readable...)
		idleCount := min(max(idleBatchSize-len(readable), 0), len(remaining))
		for _, conn := range remaining[:idleCount] {
			if d.expectReconnection(conn) {
				conn.grpc.DrainStarved(pingTimeout, nil)
			}
		}
		remaining = remaining[idleCount:]
	}
	for _, conn := range suspended {
		conn.polled.setSuspended(false)
	}
}

// listReadable returns up to maxPollEvents connections that have unread input. p may be nil.
func (p *poller) listReadable() (connections []*Connection) {
	if p == nil {
		return nil
	}
	var storage [maxPollEvents]socketEvent
	for _, event := range p.events.appendEvents(storage[:0]) {
		if conn := p.getConnection(event.descriptor); conn != nil && event.ready&conn.polled.getInterest()&readable != 0 {
			connections = append(connections, conn)
		}
	}
	return connections
}

// readWaitingInput reads a result of listReadable once although the priority gate is closed, unless the poller handles it.
func (c *Connection) readWaitingInput() {
	if c.polled.isHandled.Swap(true) {
		return
	}
	defer c.polled.isHandled.Store(false)
	buffers := readBufferPool.Get().(*readBuffers)
	defer readBufferPool.Put(buffers)
	c.readInput(buffers)
}
