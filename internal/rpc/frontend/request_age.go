package frontend

import "time"

// socketActivity is what the kernel knows about the data of a TCP socket. Before any data, the durations are the socket's age.
type socketActivity struct {
	sinceSent, sinceReceived time.Duration
	receivedSegmentCount     uint32
	hasUndeliveredData       bool
}

// arrivalBounds has the times before which no request of a connection can have arrived. A zero time bounds nothing.
// Only the goroutine of an HTTP/1 connection changes it after initialize.
type arrivalBounds struct {
	// connectTime precedes the wait in the listener's queue. idleTime is that, or the end of the latest HTTP/1 handler.
	connectTime, idleTime time.Time
	// segmentCount is the number of segments that had arrived at the latest MeasureRequestAge.
	segmentCount uint32
	// unreadDuration is for how long the first requests may have waited in the listener's queue and in a hold.
	unreadDuration time.Duration
}

// initialize takes a socket that has sent nothing.
func (b *arrivalBounds) initialize(raw descriptorOwner) {
	now := time.Now()
	if activity, ok := readActivity(raw); ok {
		b.connectTime = now.Add(-activity.sinceSent)
		b.idleTime = b.connectTime
		// Without input, no request has waited in the listener's queue.
		_ = raw.Control(func(descriptor uintptr) {
			if countUnreadBytes(int(descriptor)) > 0 {
				b.unreadDuration = activity.sinceSent
			}
		})
	}
}

// TakeUnreadDuration returns for how long the first request may have waited before the server began to read. Later calls return 0.
func (c *Connection) TakeUnreadDuration() (duration time.Duration) {
	duration, c.socket.arrivals.unreadDuration = c.socket.arrivals.unreadDuration, 0
	return duration
}

// GetAge returns an upper bound on the time since the connection was established.
func (c *Connection) GetAge() time.Duration { return time.Since(c.socket.arrivals.connectTime) }

// MeasureRequestAge returns an upper bound on the time since the first byte of the HTTP/1 request whose handler has just started.
// isPipelined means that the client sent it before it had the previous response, in which case age bounds nothing.
func (c *Connection) MeasureRequestAge() (age time.Duration, isPipelined bool) {
	b := &c.socket.arrivals
	activity, ok := readActivity(c.socket.raw)
	if !ok {
		return time.Since(b.idleTime), false
	}
	// Any other request follows the last byte of that response, and acknowledges it. The first can precede a TLS session ticket.
	isPipelined = b.idleTime.After(b.connectTime) && (activity.hasUndeliveredData || activity.sinceSent < activity.sinceReceived)
	isOneSegment := activity.receivedSegmentCount-b.segmentCount == 1
	b.segmentCount = activity.receivedSegmentCount
	if isOneSegment {
		return activity.sinceReceived, isPipelined
	}
	// A pipelined request precedes idleTime.
	return max(time.Since(b.idleTime), activity.sinceReceived), isPipelined
}
