package transport

import "time"

const (
	// sizeSearchInterval separates the searches of a link whose data is delivered in time.
	sizeSearchInterval = time.Second
	// sparseSizeSearchInterval applies instead to a sparse link, on which a padded ping would be most of the bytes.
	sparseSizeSearchInterval = 30 * time.Second
	sizeProbeInterval        = 2 * time.Millisecond
	// maxSizeProbeLosses consecutive losses rule a size out. At 30% loss, 1 search in 15,000 errs.
	maxSizeProbeLosses = 8
	// sizeResolution is the width of the interval at which a search ends.
	sizeResolution = 16
	// tcpHeaderExcessBytes is what a TCP header without options has more than a UDP header.
	tcpHeaderExcessBytes = 12
)

// sizeSearch finds the largest UDP packet that the path delivers, with padded pings
// as in RFC 8899, so it needs no ICMP. Each search tries ceiling, then packetBytes,
// and bisects if both fail.
type sizeSearch struct {
	packetBytes int // the size of a full data packet
	ceiling     int // the largest segment size of the session's TCP connections

	low, high   int // the current search's bounds; low is assumed or known to pass
	probeBytes  int // 0 between searches
	lossCount   int // of probes with probeBytes
	nextProbeAt time.Duration
	finishedAt  time.Duration // 0 until the first search has ended
}

// raiseCeiling assumes that packets of maxSegmentSize pass, until a search shows otherwise.
func (s *sizeSearch) raiseCeiling(maxSegmentSize int) {
	if size := min(max(maxSegmentSize, minPacketBytes), maxPacketBytes); size > s.ceiling {
		s.ceiling, s.packetBytes = size, size
	}
}

// requestSearch brings the next search forward.
func (s *sizeSearch) requestSearch() {
	if s.probeBytes == 0 {
		s.nextProbeAt = min(s.nextProbeAt, s.finishedAt+keepaliveInterval)
	}
}

// startProbe returns the size of the next probe. No other is due before finishProbe.
func (s *sizeSearch) startProbe() int {
	if s.probeBytes == 0 {
		s.low, s.high, s.probeBytes = minPacketBytes, s.ceiling, s.ceiling
	}
	s.nextProbeAt = never
	return s.probeBytes
}

func (s *sizeSearch) finishProbe(now time.Duration, isDelivered bool) {
	s.nextProbeAt = now + sizeProbeInterval
	isConfirmed := isDelivered && s.probeBytes == s.packetBytes
	if isDelivered {
		s.low, s.packetBytes = s.probeBytes, max(s.packetBytes, s.probeBytes)
	} else if s.lossCount++; s.lossCount < maxSizeProbeLosses {
		return
	} else if s.high = s.probeBytes - 1; s.packetBytes > s.high {
		s.packetBytes = s.low
	}
	s.lossCount = 0
	switch {
	case isConfirmed || s.high-s.low < sizeResolution:
		s.probeBytes, s.finishedAt, s.nextProbeAt = 0, now, now+sizeSearchInterval
	case s.packetBytes > s.low:
		s.probeBytes = s.packetBytes
	default:
		s.probeBytes = (s.low + s.high) / 2
	}
}

// getTCPSegmentLimit returns a maximum segment size with which TCP passes the path too.
func (s *sizeSearch) getTCPSegmentLimit() int {
	if s.packetBytes < s.ceiling {
		return s.packetBytes - tcpHeaderExcessBytes
	}
	return s.ceiling
}

// getSizeProbeTime returns when the next padded ping is due.
func (c *channel) getSizeProbeTime() time.Duration {
	if c.path.lastConfirmed == -never || c.fallback.isUDPInferior {
		return never
	}
	return c.size.nextProbeAt
}

// updatePacketSize passes the outcome of the padded ping, once it is known, to the search.
func (c *channel) updatePacketSize(now time.Duration) {
	outcome, previousBytes := c.detector.sizeProbeOutcome, c.size.packetBytes
	if outcome == stateInFlight {
		return
	}
	c.detector.sizeProbeOutcome = stateInFlight
	c.size.finishProbe(now, outcome == stateAcknowledged)
	if c.fallback.isSparse && c.size.probeBytes == 0 {
		c.size.nextProbeAt = now + sparseSizeSearchInterval
	}
	if c.size.packetBytes < previousBytes && c.path.isDegraded {
		c.rewindStream() // A retransmission would have its segment's previous size.
	}
}

// resetPacketSize discards the result of searches whose probes were lost at any size.
func (c *channel) resetPacketSize(now time.Duration) {
	c.size = sizeSearch{packetBytes: c.size.ceiling, ceiling: c.size.ceiling, finishedAt: now}
	c.detector.sizeProbeNumber, c.detector.sizeProbeOutcome = 0, stateInFlight
}
