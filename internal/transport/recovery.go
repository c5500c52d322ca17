package transport

import "time"

const (
	// maxTrackedPackets bounds the record of sent packets. The oldest is
	// declared lost when it overflows.
	maxTrackedPackets = 1 << 16
	// lossRateWeight is the number of packets over which lossRate is averaged.
	lossRateWeight = 64
	// minLossyRate is the lossRate from which packets are duplicated.
	minLossyRate = 0.02
)

// segment is a range of the stream that fits in one packet.
type segment struct {
	offset         uint64
	length         int
	attempts       int // rounds of transmission; the copies of one round count once
	copiesInFlight int
	isFinished     bool // acknowledged, or left to TCP
}

type packetState byte

const (
	stateInFlight packetState = iota
	stateAcknowledged
	stateLost
)

type sentPacket struct {
	sentAt  time.Duration
	segment *segment // nil unless the packet has kindData
	state   packetState
}

// lossDetector tracks every sent UDP packet. As in RACK (RFC 8985), a packet is
// lost once a later one is acknowledged and the reordering window has passed.
// Datagrams and pings therefore measure a link whose data uses TCP.
type lossDetector struct {
	packets       []sentPacket
	firstNumber   uint64 // the number of packets[0]
	cursor        uint64 // no packet below it is in flight
	largest       uint64 // the largest acknowledged number
	largestSentAt time.Duration

	inFlightBytes    int
	lostSegments     []*segment // awaiting retransmission, oldest loss first
	reorderingWindow time.Duration
	// reorderingDecayAt limits the decay of reorderingWindow to one step for each round trip with loss.
	reorderingDecayAt time.Duration

	lossRate             float64
	sentCount, lostCount int // since the channel last reset them

	// isCPUCongested applies to either end of the link.
	isCPUCongested bool

	roundTrip  roundTripEstimator
	congestion congestionController
}

func newLossDetector() lossDetector {
	return lossDetector{firstNumber: 1, cursor: 1, congestion: congestionController{window: initialWindowBytes}}
}

func (d *lossDetector) isLossy() bool { return d.lossRate >= minLossyRate }

func (d *lossDetector) getDelayLimit() time.Duration {
	if d.isLossy() {
		return d.roundTrip.getDelayLimit() + lossyQueueDelay
	}
	return d.roundTrip.getDelayLimit() + d.getSchedulingDelay()
}

// getSchedulingDelay returns the delay that is attributed to the CPUs and not to the path.
func (d *lossDetector) getSchedulingDelay() time.Duration {
	if d.isCPUCongested && !d.isLossy() {
		return maxSchedulingDelay
	}
	return 0
}

func (d *lossDetector) getNextNumber() uint64 { return d.firstNumber + uint64(len(d.packets)) }

func (d *lossDetector) getPacket(number uint64) *sentPacket { return &d.packets[number-d.firstNumber] }

// recordSend returns the number for a new packet. data is nil if it has none.
func (d *lossDetector) recordSend(now time.Duration, data *segment) uint64 {
	if len(d.packets) == maxTrackedPackets {
		if d.packets[0].state == stateInFlight {
			d.resolvePacket(&d.packets[0], stateLost)
		}
		d.discardPackets(d.firstNumber + 1)
	}
	d.packets = append(d.packets, sentPacket{sentAt: now, segment: data})
	d.sentCount++
	if data != nil {
		data.copiesInFlight++
		d.inFlightBytes += data.length + dataOverheadBytes
		d.congestion.recordSend(now, data.length+dataOverheadBytes, d.inFlightBytes, &d.roundTrip)
	}
	return d.getNextNumber() - 1
}

func (d *lossDetector) discardPackets(below uint64) {
	if below > d.firstNumber {
		clear(d.packets[:below-d.firstNumber])
		d.packets = d.packets[below-d.firstNumber:]
		d.firstNumber, d.cursor = below, max(d.cursor, below)
	}
}

func (d *lossDetector) resolvePacket(sent *sentPacket, state packetState) {
	sent.state = state
	d.lossRate -= d.lossRate / lossRateWeight
	if state == stateLost {
		d.lossRate += 1.0 / lossRateWeight
		d.lostCount++
		if sent.sentAt >= d.reorderingDecayAt {
			d.reorderingWindow -= d.reorderingWindow / 16
			d.reorderingDecayAt = sent.sentAt + d.roundTrip.smoothed
		}
	}
	data := sent.segment
	if data == nil {
		return
	}
	data.copiesInFlight--
	d.inFlightBytes -= data.length + dataOverheadBytes
	d.congestion.recordOutcome(state == stateLost)
	if state == stateLost && data.copiesInFlight == 0 && !data.isFinished {
		d.lostSegments = append(d.lostSegments, data)
	}
}

// handleAcknowledgement applies the acknowledgement fields of p, and reports
// whether they raise the largest acknowledged number.
func (d *lossDetector) handleAcknowledgement(now time.Duration, p *packet) bool {
	if p.largest < d.firstNumber || p.largest >= d.getNextNumber() {
		return false
	}
	isNewer := p.largest > d.largest
	if isNewer {
		d.largest, d.largestSentAt = p.largest, d.getPacket(p.largest).sentAt
		d.roundTrip.addSample(now - d.largestSentAt - p.delay)
	}
	var newestData *sentPacket
	for number := max(d.firstNumber, p.getBitmapStart()); number <= p.largest; number++ {
		sent := d.getPacket(number)
		if sent.state == stateAcknowledged || !p.acknowledges(number) {
			continue
		}
		if sent.segment != nil {
			sent.segment.isFinished, newestData = true, sent
		}
		if sent.state == stateInFlight {
			d.resolvePacket(sent, stateAcknowledged)
			continue
		}
		// The packet was reordered, not lost. Waiting longer than a round trip for
		// such packets would be slower than retransmitting them.
		sent.state = stateAcknowledged
		lateness := now - sent.sentAt - d.roundTrip.latest
		d.reorderingWindow = min(max(d.reorderingWindow, lateness), d.roundTrip.smoothed)
	}
	if newestData != nil {
		d.congestion.addSample(now, newestData.sentAt, now-newestData.sentAt-p.delay, d.getDelayLimit(), &d.roundTrip)
	}
	d.detectLosses(now)
	d.discardPackets(min(d.cursor, p.getBitmapStart()))
	return isNewer
}

// getLossTime returns when the oldest overtaken packet counts as lost.
func (d *lossDetector) getLossTime() time.Duration {
	for ; d.cursor < d.largest; d.cursor++ {
		if sent := d.getPacket(d.cursor); sent.state == stateInFlight {
			return sent.sentAt + d.roundTrip.latest + d.reorderingWindow
		}
	}
	return never
}

func (d *lossDetector) detectLosses(now time.Duration) {
	for d.getLossTime() <= now {
		d.resolvePacket(d.getPacket(d.cursor), stateLost)
	}
}

// peekLostSegment returns the next segment to retransmit, or nil.
func (d *lossDetector) peekLostSegment(acknowledgedOffset uint64) *segment {
	for ; len(d.lostSegments) > 0; d.lostSegments = d.lostSegments[1:] {
		if data := d.lostSegments[0]; !data.isFinished && data.offset+uint64(data.length) > acknowledgedOffset {
			return data
		}
	}
	return nil
}

// abandonSegments stops the retransmission of everything sent so far.
func (d *lossDetector) abandonSegments() {
	for index := range d.packets {
		d.packets[index].segment = nil
	}
	d.lostSegments, d.inFlightBytes = nil, 0
}
