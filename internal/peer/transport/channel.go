package transport

import "time"

const (
	// keepaliveInterval is the silence after which a session sends a ping.
	keepaliveInterval = 100 * time.Millisecond
	// inactivityTimeout is the silence after which a protocol counts as not working.
	inactivityTimeout = time.Second
	// tcpPongTimeout is the wait for a pong after which the TCP connection is replaced.
	// TLS waits indefinitely for the rest of a record whose length was corrupted.
	tcpPongTimeout = 5 * time.Second

	// acknowledgementDelay is how long TCP data waits for a piggybacked
	// acknowledgement before the sender requests one.
	acknowledgementDelay = 10 * time.Millisecond
	// partialProgressPeriod is how long the acknowledgement of a part of a message counts as current.
	partialProgressPeriod = 50 * time.Millisecond
	// maxUnreportedBytes is how much TCP data is acknowledged without a request.
	maxUnreportedBytes = 1 << 20
	// minProbeInterval is the resolution of Go's timers in an idle process.
	minProbeInterval = time.Millisecond
	// Pings back off only after this many, because loss is the usual cause, and a burst of it can last for a number of packets.
	probesBeforeBackoff = 64
	// After this many unanswered pings, the acknowledgement is requested over TCP too.
	probesBeforeTCPPing = 3

	// From minLossForThirdCopy, two copies are both lost too often.
	minLossForThirdCopy = 0.15
	// minRoundTripForCopies is the round trip from which every retransmission has copies.
	minRoundTripForCopies = 2 * time.Millisecond
	// sparseQueueBytes is the queue size up to which new data is duplicated too.
	sparseQueueBytes = 4 << 10
	// maxFrameBytes bounds the data that a datagram can wait for on TCP.
	maxFrameBytes = 128 << 10
	// A connection's frames start at initialFrameBytes, and grow by what it has carried.
	// Some data thus passes even if every connection soon ends at a corrupted frame.
	initialFrameBytes = 4 << 10
)

// channel is the protocol state of one end of a session. It has no I/O, clock
// or lock: the session passes in packets, frames and the time, and takes out
// what to send. path.go and fallback.go decide between TCP and UDP.
type channel struct {
	queue      sendQueue
	sendOffset uint64 // the first byte not yet sent on the current path
	sentEnd    uint64 // the first byte not yet sent on any path
	detector   lossDetector
	path       pathSelector
	fallback   tcpFallback
	size       sizeSearch

	frameBytes    int      // the payload of a full frame
	repeated      *segment // the segment of which repeatCount more copies are due
	repeatCount   int
	retransmitted uint64

	lastProgress time.Duration // when queue.start last advanced, or the queue became non-empty
	// partialProgressUntil is partialProgressPeriod after queue.start last advanced to the middle of a message.
	partialProgressUntil time.Duration
	lastProbe            time.Duration // the last data packet, ping or acknowledgement of one
	probeCount           int           // consecutive probe timeouts
	nextKeepalive        time.Duration
	pingsDue             int

	replay              replayWindow
	largestReceivedAt   time.Duration
	receivedOffset      uint64 // the reassembler's offset
	reportedOffset      uint64 // the last receivedOffset sent
	acknowledgementsDue int

	isTCPPingDue, isTCPPongDue bool
	tcpPingSentAt              time.Duration // never unless a pong is outstanding
	tcpRoundTrip, tcpPongAt    time.Duration
}

func newChannel(now time.Duration, maxQueuedBytes int) *channel {
	c := &channel{
		queue:         sendQueue{maxBytes: maxQueuedBytes},
		detector:      newLossDetector(),
		path:          newPathSelector(),
		fallback:      newTCPFallback(),
		nextKeepalive: now,
	}
	c.attachConnection(now, minPacketBytes)
	return c
}

// attachConnection starts over on a new TCP connection, whose maximum segment
// size bounds the size of UDP packets.
func (c *channel) attachConnection(now time.Duration, maxSegmentSize int) {
	c.size.raiseCeiling(maxSegmentSize)
	c.fallback.copyOffset = c.queue.start
	c.tcpPingSentAt, c.isTCPPongDue, c.isTCPPingDue = never, false, true
	c.frameBytes = initialFrameBytes
	c.path.lastContact, c.path.lastFrame = now, now
	if !c.path.isDegraded {
		c.sendOffset = c.queue.start
	}
}

func (c *channel) enqueue(now time.Duration, parts [][]byte) bool {
	if c.queue.getSize() == 0 {
		c.lastProgress = now
	}
	return c.queue.push(now, parts)
}

func (c *channel) advanceOffset(offset *uint64, length int) {
	*offset += uint64(length)
	c.sentEnd = max(c.sentEnd, *offset)
}

// discardUnsent drops the messages of which the peer cannot have any byte.
func (c *channel) discardUnsent() {
	c.queue.truncate(max(c.sentEnd, c.sendOffset))
	c.fallback.copyEnd = min(c.fallback.copyEnd, c.queue.end)
}

func (c *channel) acknowledgeOffset(now time.Duration, offset uint64) {
	if offset > c.queue.start && offset <= c.queue.end {
		c.queue.release(offset)
		c.sendOffset, c.fallback.copyOffset = max(c.sendOffset, offset), max(c.fallback.copyOffset, offset)
		c.lastProgress, c.probeCount = now, 0
		if c.queue.messages.Len() > 0 && c.queue.messages.Items()[0].start < offset {
			c.partialProgressUntil = now + partialProgressPeriod
		}
	}
}

// handlePacket processes an authenticated packet, except for its payload. It
// returns false, and changes nothing, if the packet is a replay.
func (c *channel) handlePacket(now time.Duration, p *packet) bool {
	if !c.replay.add(p.number) {
		return false
	}
	if p.number == c.replay.largest {
		c.largestReceivedAt = now
	}
	c.path.lastContact = now
	c.acknowledgeOffset(now, p.receivedOffset)
	if c.detector.handleAcknowledgement(now, p) {
		c.path.lastConfirmed, c.fallback.unconfirmedSince = now, never
		if c.path.isDegraded {
			c.lastProbe, c.probeCount = now, 0
		} else if !c.fallback.isUDPInferior && c.isTCPDegraded(now) {
			c.switchToUDP(now)
		}
	}
	c.updatePacketSize(now)
	if p.kind == kindPing || p.kind == kindData {
		c.acknowledgementsDue = c.getRedundancy()
		if !c.path.isUDPConfirmed(now) {
			c.pingsDue = 1
		}
	}
	return true
}

// handleFrame processes a TCP frame, except for its payload.
func (c *channel) handleFrame(now time.Duration, f *frame) {
	c.path.lastContact, c.path.lastFrame = now, now
	c.acknowledgeOffset(now, f.receivedOffset)
	if f.flags&flagPing != 0 {
		c.isTCPPongDue = true
	}
	if f.flags&flagPong != 0 && c.tcpPingSentAt != never {
		c.tcpRoundTrip, c.tcpPingSentAt, c.tcpPongAt = now-c.tcpPingSentAt, never, now
		c.handleTCPPong(now)
	}
}

func (c *channel) isTCPUnresponsive(now time.Duration) bool {
	return now-c.tcpPingSentAt > tcpPongTimeout
}

// getRedundancy returns the number of copies of a latency-critical packet.
func (c *channel) getRedundancy() int {
	switch {
	case c.detector.lossRate >= minLossForThirdCopy && c.isRoundTripLong():
		return 3
	case c.detector.isLossy():
		return 2
	}
	return 1
}

// isRoundTripLong excludes a path with a long queue, where copies would add to the loss.
func (c *channel) isRoundTripLong() bool {
	roundTrip := &c.detector.roundTrip
	return roundTrip.smoothed >= minRoundTripForCopies && !roundTrip.isLongQueue(roundTrip.latest)
}

// newPacket numbers a packet and fills in its acknowledgement fields.
func (c *channel) newPacket(now time.Duration, kind packetKind, data *segment) packet {
	c.reportedOffset = c.receivedOffset
	c.acknowledgementsDue = max(c.acknowledgementsDue-1, 0)
	return packet{
		number:         c.detector.recordSend(now, data),
		kind:           kind,
		receivedOffset: c.receivedOffset,
		largest:        c.replay.largest,
		delay:          now - c.largestReceivedAt,
		bitmap:         c.replay.getBitmap(),
	}
}

// takePacket returns the next UDP packet that is due. For kindData, the payload
// is length bytes of the queue at p.offset. A ping with a length is padded to that size.
func (c *channel) takePacket(now time.Duration) (p packet, length int, ok bool) {
	if data := c.takeSegment(now); data != nil {
		p = c.newPacket(now, kindData, data)
		p.offset = max(data.offset, c.queue.start)
		c.lastProbe = now
		if c.detector.isLossy() {
			// Pings after the last data reveal its loss without a timeout.
			c.pingsDue = c.getRedundancy()
		}
		return p, int(data.offset + uint64(data.length) - p.offset), true
	}
	if now >= c.getSizeProbeTime() {
		// The acknowledgement of the following ping reveals the loss of this one.
		p = c.newPacket(now, kindPing, nil)
		c.detector.sizeProbeNumber, c.pingsDue = p.number, max(c.pingsDue, 1)
		return p, c.size.startProbe(), true
	}
	if c.pingsDue > 0 {
		c.pingsDue--
		return c.newPacket(now, kindPing, nil), 0, true
	}
	if c.acknowledgementsDue > 0 {
		return c.newPacket(now, kindAcknowledgement, nil), 0, true
	}
	return p, 0, false
}

// appendPayload appends the payload for the results of takePacket.
func (c *channel) appendPayload(parts [][]byte, encoder *packetCodec, p *packet, length int) [][]byte {
	if p.kind == kindPing && length > 0 {
		return append(parts, encoder.getPadding(length))
	}
	return c.queue.appendRange(parts, p.offset, length)
}

// getUnsentBytes returns how much new data the receive window allows over UDP.
func (c *channel) getUnsentBytes() int {
	return int(min(c.queue.end, c.queue.start+receiveWindowBytes) - c.sendOffset)
}

// getSendTime returns when takeSegment next has a result, barring other events.
func (c *channel) getSendTime() time.Duration {
	if !c.path.isDegraded || c.getUnsentBytes() == 0 && c.detector.peekLostSegment(c.queue.start) == nil {
		return never
	}
	return c.detector.congestion.getSendTime(c.detector.inFlightBytes, &c.detector.roundTrip)
}

// takeSegment returns a reference to the next segment that is due, or nil.
func (c *channel) takeSegment(now time.Duration) *segment {
	if !c.path.isDegraded {
		return nil
	}
	if c.repeatCount > 0 {
		c.repeatCount--
		if c.repeated.offset+uint64(c.repeated.length) > c.queue.start {
			return c.repeated.addReference()
		}
	}
	data := c.detector.peekLostSegment(c.queue.start)
	if c.getSendTime() > now {
		if data != nil || c.getUnsentBytes() > 0 {
			c.detector.congestion.isLimited = true
		}
		return nil
	}
	if data != nil {
		c.detector.lostSegments.DropFirst(1)
		c.retransmitted++
	} else {
		data = newSegment(c.sendOffset, min(c.size.packetBytes-dataOverheadBytes, c.getUnsentBytes()))
		c.advanceOffset(&c.sendOffset, data.length)
	}
	data.attempts++
	// A copy saves a round trip whenever it alone arrives. It is worth its
	// bandwidth for small messages, for the few segments that were lost twice,
	// and on a long path for those that were lost once.
	isUrgent := data.attempts > 2 || data.attempts > 1 && c.isRoundTripLong()
	if c.queue.getSize() <= sparseQueueBytes || isUrgent && c.getUnsentBytes() < c.detector.congestion.window {
		c.repeated.dropReference()
		c.repeated, c.repeatCount = data.addReference(), c.getRedundancy()-1
	}
	return data
}

// getTCPRange returns the cursor and the end of the data that TCP has yet to send.
func (c *channel) getTCPRange() (offset *uint64, end uint64) {
	if c.path.isDegraded {
		return &c.fallback.copyOffset, c.fallback.copyEnd
	}
	return &c.sendOffset, c.queue.end
}

func (c *channel) getUnsentTCPBytes() int {
	offset, end := c.getTCPRange()
	return int(end - min(*offset, end))
}

func (c *channel) hasFrame() bool {
	return c.isTCPPingDue && c.tcpPingSentAt == never || c.isTCPPongDue ||
		c.receivedOffset-c.reportedOffset >= maxUnreportedBytes || c.getUnsentTCPBytes() > 0
}

// takeFrame returns the next TCP frame, if hasFrame. Its payload is f.length
// bytes of the queue at f.offset.
func (c *channel) takeFrame(now time.Duration) frame {
	f := frame{receivedOffset: c.receivedOffset}
	c.reportedOffset = c.receivedOffset
	// UDP may be unable to acknowledge a copy.
	unsentBytes := c.getUnsentTCPBytes()
	if (c.isTCPPingDue || c.path.isDegraded && unsentBytes > 0) && c.tcpPingSentAt == never {
		f.flags, c.tcpPingSentAt = flagPing, now
	}
	if c.isTCPPongDue {
		f.flags |= flagPong
	}
	c.isTCPPingDue, c.isTCPPongDue = false, false
	if unsentBytes > 0 {
		offset, _ := c.getTCPRange()
		f.offset, f.length = *offset, min(c.frameBytes, unsentBytes)
		c.frameBytes = min(c.frameBytes+f.length, maxFrameBytes)
		c.advanceOffset(offset, f.length)
	}
	return f
}

// getProbeTime returns when to request an overdue acknowledgement.
func (c *channel) getProbeTime() time.Duration {
	if c.queue.getSize() == 0 {
		return never
	}
	roundTrip := &c.detector.roundTrip
	interval := max(minProbeInterval, roundTrip.smoothed+2*roundTrip.variation)
	if c.probeCount > 0 {
		interval = max(minProbeInterval, roundTrip.smoothed/4) << min(max(c.probeCount-probesBeforeBackoff, 0), 7)
		interval = min(interval, keepaliveInterval)
	}
	if c.path.isDegraded {
		return c.lastProbe + interval
	}
	return max(c.lastProbe+interval, c.lastProgress+acknowledgementDelay+roundTrip.base)
}

// getDeadline returns when tick or takePacket next has work.
func (c *channel) getDeadline() time.Duration {
	return min(c.nextKeepalive, c.getProbeTime(), c.detector.getLossTime(), c.getSendTime(), c.getOverdueTime(), c.getSizeProbeTime())
}

func (c *channel) tick(now time.Duration) {
	c.detector.detectLosses(now)
	c.updatePacketSize(now)
	c.copyOverdueData(now)
	if now >= c.getProbeTime() {
		c.lastProbe = now
		c.probeCount++
		if c.isTCPOnly(now) || c.isUDPImpaired(now) || c.probeCount > probesBeforeTCPPing {
			c.isTCPPingDue = true
		}
		if !c.isTCPOnly(now) {
			c.pingsDue = c.getRedundancy()
		}
	}
	if now >= c.nextKeepalive {
		c.nextKeepalive = now + keepaliveInterval
		if now-c.path.lastConfirmed >= keepaliveInterval/2+c.fallback.getAcknowledgementDelay() {
			c.pingsDue = max(c.pingsDue, c.getRedundancy())
		}
		c.evaluatePath(now)
	}
}

func (c *channel) getStats(now time.Duration) LinkStats {
	stats := LinkStats{
		Mode:                 ModeUDP,
		IsDegraded:           c.path.isDegraded,
		RoundTrip:            c.detector.roundTrip.smoothed,
		OldestUnacknowledged: c.queue.getOldestAge(now),
		QueuedBytes:          c.queue.getSize(),
		RetransmittedPackets: c.retransmitted,
	}
	if now-c.path.lastContact > inactivityTimeout {
		stats.Mode = ModeDown
	} else if c.isTCPOnly(now) {
		stats.Mode, stats.RoundTrip = ModeTCP, c.tcpRoundTrip
	} else {
		stats.MasksLoss, stats.PacketBytes = true, c.size.packetBytes
	}
	return stats
}
