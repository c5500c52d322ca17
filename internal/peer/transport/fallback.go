package transport

import "time"

const (
	// impairmentMemory is how long a sign of loss or delay counts against a protocol.
	impairmentMemory = 2 * time.Second
	// comparisonPeriod is the time over which the progress of UDP and TCP is compared.
	comparisonPeriod = time.Second
	// maxDatagramInactivity is how long datagrams use only UDP without an acknowledgement.
	// It is well below every election timeout.
	maxDatagramInactivity = 40 * time.Millisecond
	// Copies are suspended for copySuspension if data still waits for minBacklogForSuspension after a
	// comparisonPeriod with them. During a stall of maxStallWithoutCopies they are sent regardless.
	copySuspension          = 10 * time.Second
	minBacklogForSuspension = 250 * time.Millisecond
	maxStallWithoutCopies   = 100 * time.Millisecond
	// sparseAcknowledgementDelay is the time that a sparse link may take to carry an acknowledgement on its next datagram.
	sparseAcknowledgementDelay = 2 * keepaliveInterval
	// maxPongDelay is the delay, beyond two round trips, from which TCP counts as stalled.
	maxPongDelay = 100 * time.Millisecond
)

// tcpFallback protects a link from faults that affect only UDP, such as a firewall's
// rate limit. Overdue data and datagrams are copied to TCP at once. If TCP then
// makes most of the progress, it takes over. If UDP does and a backlog remains, the copies of data are
// suspended: on a capped link they take half of the capacity, and cause the loss that prolongs them.
type tcpFallback struct {
	// isUDPInferior keeps all traffic on TCP, until UDP recovers or TCP stalls.
	isUDPInferior bool
	// isSparse is a copy of link.isSparse.
	isSparse bool

	// TCP has yet to send the stream's range [copyOffset, copyEnd) while the channel uses UDP.
	copyOffset, copyEnd  uint64
	lastOverdueCheck     time.Duration
	copiesSuspendedUntil time.Duration
	// unconfirmedSince is when the first datagram after the last acknowledgement was sent, or never.
	unconfirmedSince time.Duration

	lastUDPDelay, lastTCPStall, lastTCPLoss time.Duration
	tcpRetransmissions                      uint32

	// The current comparison started at this time and queue.start.
	comparisonStart  time.Duration
	comparisonOffset uint64
}

func newTCPFallback() tcpFallback {
	return tcpFallback{unconfirmedSince: never, lastUDPDelay: -never, lastTCPStall: -never, lastTCPLoss: -never}
}

// getAcknowledgementDelay returns for how much longer than on a dense link a datagram goes unacknowledged without a fault.
func (f *tcpFallback) getAcknowledgementDelay() time.Duration {
	if f.isSparse {
		return sparseAcknowledgementDelay
	}
	return 0
}

// isUDPImpaired is false for a queue that TCP shares, which copies would only lengthen.
func (c *channel) isUDPImpaired(now time.Duration) bool {
	return now-c.getLastImpairment() < impairmentMemory
}

func (c *channel) getLastImpairment() time.Duration {
	return max(c.fallback.lastUDPDelay, c.detector.lastLossyAt)
}

// getDeliveryLimit returns the time within which a working path acknowledges data.
func (c *channel) getDeliveryLimit() time.Duration {
	return 2*c.detector.roundTrip.base + acknowledgementDelay + c.detector.getSchedulingDelay()
}

// getOverdueTime returns when copyOverdueData next has work.
func (c *channel) getOverdueTime() time.Duration {
	if !c.path.isDegraded || c.queue.getSize() == 0 || c.fallback.copyEnd == c.queue.end {
		return never
	}
	return max(c.queue.messages.Items()[0].queuedAt+c.getDeliveryLimit(), c.fallback.lastOverdueCheck+acknowledgementDelay/2)
}

func (c *channel) copyOverdueData(now time.Duration) {
	if now < c.getOverdueTime() {
		return
	}
	c.fallback.lastOverdueCheck = now
	stallDuration := now - c.lastProgress - c.getDeliveryLimit() - c.detector.roundTrip.smoothed
	isStalled := stallDuration >= 0
	if isStalled {
		c.fallback.lastUDPDelay = now
	}
	if isStalled || c.detector.lossRate >= minLossForReduction {
		c.size.requestSearch()
	}
	if now < c.fallback.copiesSuspendedUntil && stallDuration < maxStallWithoutCopies {
		c.fallback.copyEnd = min(c.fallback.copyEnd, c.fallback.copyOffset)
	} else if c.isUDPImpaired(now) {
		c.fallback.copyEnd = c.queue.end
	}
}

// routeDatagram returns the protocols on which to send a datagram of size bytes now.
func (c *channel) routeDatagram(now time.Duration, size int) (usesUDP, usesTCP bool) {
	f := &c.fallback
	if c.path.isUDPBlocked(now) || size+dataOverheadBytes > c.size.packetBytes {
		return false, true
	}
	f.unconfirmedSince = min(f.unconfirmedSince, now)
	isUnresponsive := now-f.unconfirmedSince >= maxDatagramInactivity+f.getAcknowledgementDelay()
	if isUnresponsive {
		f.lastUDPDelay = now
	}
	// Moderate loss that TCP shares gets no copies, because the peer measures it by the missing probes.
	isTCPClean := now-max(f.lastTCPStall, f.lastTCPLoss) >= impairmentMemory
	return true, c.isUDPImpaired(now) && (isTCPClean || isUnresponsive || f.isUDPInferior || c.detector.lossRate >= minLossForReduction)
}

// observeTCPRetransmissions takes the kernel's count for the current connection.
func (c *channel) observeTCPRetransmissions(now time.Duration, count uint32) {
	if count > c.fallback.tcpRetransmissions {
		c.fallback.lastTCPLoss = now
	}
	c.fallback.tcpRetransmissions = count
}

// observeTCPDelay takes the time for which a ping has waited, or is still waiting, for its pong.
func (c *channel) observeTCPDelay(now, delay time.Duration) {
	if delay > c.getDeliveryLimit()+maxPongDelay {
		c.fallback.lastTCPStall, c.fallback.isUDPInferior = now, false
	}
}

// compareProgress runs once per keepaliveInterval.
func (c *channel) compareProgress(now time.Duration) {
	f, roundTrip := &c.fallback, &c.detector.roundTrip
	c.observeTCPDelay(now, now-c.tcpPingSentAt)
	if f.isUDPInferior && !c.path.isDegraded && c.queue.getSize() > 0 {
		// A full socket takes no ping, as when the path drops full segments.
		c.observeTCPDelay(now, now-c.lastProgress)
	}
	if udpDelay := min(roundTrip.latest, roundTrip.smoothed); roundTrip.isLongQueue(udpDelay) {
		c.isTCPPingDue = true
		if c.tcpPingSentAt == never && now-c.tcpPongAt < 2*keepaliveInterval && udpDelay > 2*c.tcpRoundTrip+c.getDeliveryLimit() {
			f.lastUDPDelay = now
		}
	}
	if !c.isUDPImpaired(now) {
		f.isUDPInferior = false
		c.startComparison(now)
		return
	}
	c.isTCPPingDue = true
	if now-f.comparisonStart < comparisonPeriod {
		return
	}
	udp := c.detector.progress
	hasTCPDeliveredMore := f.copyEnd > f.comparisonOffset && c.queue.start-f.comparisonOffset > 2*udp.deliveredBytes
	// A fault that has ended, such as one that smaller packets avoid, is no reason to leave UDP.
	isOngoing := now-c.getLastImpairment() < comparisonPeriod/2
	if isOngoing && f.lastTCPStall < f.comparisonStart && (hasTCPDeliveredMore || udp.lostCount > udp.deliveredCount) {
		f.isUDPInferior = true
		c.resetPacketSize(now)
	}
	hasBacklog := c.queue.getOldestAge(now) > c.getDeliveryLimit()+minBacklogForSuspension
	if c.path.isDegraded && hasBacklog && !hasTCPDeliveredMore && !f.isUDPInferior && f.comparisonStart >= f.copiesSuspendedUntil {
		f.copiesSuspendedUntil = now + copySuspension
	}
	c.startComparison(now)
}

func (c *channel) startComparison(now time.Duration) {
	c.fallback.comparisonStart, c.fallback.comparisonOffset, c.detector.progress = now, c.queue.start, udpProgress{}
}

// isTCPOnly reports whether the channel cannot use UDP, so that it does not mask loss.
func (c *channel) isTCPOnly(now time.Duration) bool {
	return c.fallback.isUDPInferior || c.path.isUDPBlocked(now)
}
