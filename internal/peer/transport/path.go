package transport

import "time"

const (
	// stallConfirmation is how long the peer must keep answering over UDP while
	// TCP delivers nothing. A peer that was merely descheduled reads both sockets
	// within that time, and moving to UDP would only cost it more CPU.
	stallConfirmation = 3 * time.Millisecond
	// congestionConfirmation is how long a standing queue or a backlog must last.
	congestionConfirmation = 30 * time.Millisecond
	// maxTCPBacklog is the age of queued data at which TCP counts as too slow.
	maxTCPBacklog = 20 * time.Millisecond
	// minLossForUDP is the loss rate that moves the channel before TCP stalls.
	minLossForUDP = 0.1
	// maxLossForTCP is the loss rate that a quiet period may have.
	maxLossForTCP = 0.002
	// The quiet period doubles whenever TCP fails again within maxQuietPeriod.
	minQuietPeriod = 2 * time.Second
	maxQuietPeriod = 32 * time.Second
)

// pathSelector is the state behind the choice of protocol. The channel uses TCP,
// which costs less CPU, until the link degrades.
type pathSelector struct {
	isDegraded bool // the channel uses UDP

	lastContact   time.Duration // the last packet or frame
	lastFrame     time.Duration
	lastConfirmed time.Duration // the last evidence that UDP works both ways

	stalledSince   time.Duration // the first acknowledgement that showed the current stall
	congestedSince time.Duration // likewise for a standing queue or a backlog

	returnedAt   time.Duration // the last switch to TCP
	quietPeriod  time.Duration
	evaluationAt time.Duration // the end of the current quiet period
	isQuiet      bool          // only a prompt TCP pong is still needed
}

func newPathSelector() pathSelector {
	return pathSelector{lastConfirmed: -never, stalledSince: -never, congestedSince: never, returnedAt: -never}
}

func (p *pathSelector) isUDPConfirmed(now time.Duration) bool {
	return now-p.lastConfirmed < inactivityTimeout
}

// isUDPBlocked reports whether TCP works and UDP does not. When neither works,
// UDP is preferred, because it recovers first and may still work one way.
func (p *pathSelector) isUDPBlocked(now time.Duration) bool {
	return p.lastConfirmed == -never || !p.isUDPConfirmed(now) && now-p.lastFrame < inactivityTimeout/2
}

// isTCPDegraded evaluates a new acknowledgement that arrived over UDP.
func (c *channel) isTCPDegraded(now time.Duration) bool {
	path, roundTrip := &c.path, &c.detector.roundTrip
	if c.detector.lossRate >= minLossForUDP {
		return true
	}
	// The acknowledged packet was sent this long after the oldest queued message was due to be read.
	lead := c.queue.getOldestAge(c.detector.largestSentAt) - c.detector.getSchedulingDelay()
	hasQueue := lead > 0 && roundTrip.latest > roundTrip.getDelayLimit()+targetQueueDelay
	if !hasQueue && lead < maxTCPBacklog {
		path.congestedSince = never
	} else if path.congestedSince = min(path.congestedSince, now); c.detector.largestSentAt-path.congestedSince >= congestionConfirmation {
		return true
	}
	if lead < acknowledgementDelay/2 || now-c.lastProgress < acknowledgementDelay {
		return false
	}
	if path.stalledSince < c.lastProgress {
		path.stalledSince = now
	}
	return c.detector.largestSentAt-path.stalledSince >= stallConfirmation
}

// switchToUDP sends everything unacknowledged again, over UDP.
func (c *channel) switchToUDP(now time.Duration) {
	path := &c.path
	if now-path.returnedAt < maxQuietPeriod {
		path.quietPeriod = min(2*path.quietPeriod, maxQuietPeriod)
	} else {
		path.quietPeriod = minQuietPeriod
	}
	c.fallback.copyOffset, c.fallback.copyEnd = c.sendOffset, 0
	path.isDegraded, c.sendOffset = true, c.queue.start
	c.lastProbe, c.probeCount = now, 0
	c.detector.congestion.restart(now, &c.detector.roundTrip)
	c.size.requestSearch()
	c.startComparison(now)
	c.startQuietPeriod(now)
}

func (c *channel) startQuietPeriod(now time.Duration) {
	c.path.evaluationAt, c.path.isQuiet = now+c.path.quietPeriod, false
	c.detector.sentCount, c.detector.lostCount = 0, 0
}

// switchToTCP sends everything unacknowledged again, over TCP.
func (c *channel) switchToTCP(now time.Duration) {
	c.path.isDegraded, c.path.returnedAt, c.path.congestedSince = false, now, never
	c.lastProgress, c.detector.lossRate, c.fallback.copyEnd = now, 0, 0
	c.rewindStream()
}

// rewindStream makes everything unacknowledged count as unsent.
func (c *channel) rewindStream() {
	c.sendOffset, c.repeatCount = c.queue.start, 0
	c.detector.abandonSegments()
}

// evaluatePath runs once per keepaliveInterval.
func (c *channel) evaluatePath(now time.Duration) {
	path := &c.path
	if now-path.lastConfirmed >= inactivityTimeout/2 {
		c.isTCPPingDue = true
	}
	c.compareProgress(now)
	switch {
	case !path.isDegraded:
	case c.isTCPOnly(now):
		c.switchToTCP(now)
	case now >= path.evaluationAt:
		isQuiet := float64(c.detector.lostCount) <= maxLossForTCP*float64(c.detector.sentCount)
		c.startQuietPeriod(now)
		if isQuiet {
			path.isQuiet, c.isTCPPingDue = true, true
		}
	}
}

// handleTCPPong returns to TCP after a quiet period, provided that the
// connection has left its retransmission backoff and no backlog remains. TCP restarts
// with a small window, so it would stall for many round trips with much data in flight.
func (c *channel) handleTCPPong(now time.Duration) {
	c.observeTCPDelay(now, c.tcpRoundTrip)
	limit := c.getDeliveryLimit()
	hasBacklog := c.queue.getOldestAge(now) >= limit || c.queue.getSize() > initialWindowBytes
	if c.path.isDegraded && c.path.isQuiet && c.tcpRoundTrip < limit && !hasBacklog {
		c.detector.congestion.isSlowLink = false
		c.switchToTCP(now)
	}
}
