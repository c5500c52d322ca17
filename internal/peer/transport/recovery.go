package transport

import (
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
)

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
	// referenceCount counts the pointers in sentPacket, lostSegments and channel.repeated.
	referenceCount int
}

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// newSegment returns a segment with one reference.
func newSegment(offset uint64, length int) *segment {
	data := segmentPool.Get().(*segment)
	*data = segment{offset: offset, length: length, referenceCount: 1}
	return data
}

func (s *segment) addReference() *segment {
	s.referenceCount++
	return s
}

// dropReference accepts nil.
func (s *segment) dropReference() {
	if s == nil {
		return
	}
	s.referenceCount--
	if s.referenceCount == 0 {
		*s = segment{}
		segmentPool.Put(s)
	}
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
	// acknowledgedBytes is lossDetector.acknowledgedBytes at sentAt.
	acknowledgedBytes uint32
}

// udpProgress counts the outcomes of UDP packets.
type udpProgress struct {
	deliveredCount, lostCount int
	deliveredBytes            uint64 // of the stream, without duplicates
}

// lossDetector tracks every sent UDP packet. As in RACK (RFC 8985), a packet is
// lost once a later one is acknowledged and the reordering window has passed.
// Datagrams and pings therefore measure a link whose data uses TCP.
type lossDetector struct {
	packets       pool.Queue[sentPacket]
	firstNumber   uint64 // the number of packets[0]
	cursor        uint64 // no packet below it is in flight
	largest       uint64 // the largest acknowledged number
	largestSentAt time.Duration

	// acknowledgedBytes sums the payloads of acknowledged packets, and wraps around. It last grew at acknowledgedAt.
	acknowledgedBytes uint32
	acknowledgedAt    time.Duration

	inFlightBytes    int
	lostSegments     pool.Queue[*segment] // awaiting retransmission, oldest loss first
	reorderingWindow time.Duration
	// reorderingDecayAt limits the decay of reorderingWindow to one step for each round trip with loss.
	reorderingDecayAt time.Duration

	lossRate             float64
	sentCount, lostCount int         // since the channel last reset them
	progress             udpProgress // likewise
	// lastLossyAt is the send time of the last packet that was lost while isLossy.
	lastLossyAt time.Duration

	// The loss of a padded ping indicates its size, and does not count as loss.
	sizeProbeNumber  uint64
	sizeProbeOutcome packetState

	// isCPUCongested applies to either end of the link.
	isCPUCongested bool

	roundTrip  roundTripEstimator
	congestion congestionController
}

func newLossDetector() lossDetector {
	return lossDetector{firstNumber: 1, cursor: 1, lastLossyAt: -never, congestion: congestionController{window: initialWindowBytes}}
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

func (d *lossDetector) getNextNumber() uint64 { return d.firstNumber + uint64(d.packets.Len()) }

func (d *lossDetector) getPacket(number uint64) *sentPacket {
	return &d.packets.Items()[number-d.firstNumber]
}

// recordSend returns the number for a new packet. It takes over a reference to data, which is nil if the packet has none.
func (d *lossDetector) recordSend(now time.Duration, data *segment) uint64 {
	if d.packets.Len() == maxTrackedPackets {
		if d.packets.Items()[0].state == stateInFlight {
			d.resolvePacket(d.firstNumber, stateLost)
		}
		d.discardPackets(d.firstNumber + 1)
	}
	d.packets.Push(sentPacket{sentAt: now, segment: data, acknowledgedBytes: d.acknowledgedBytes})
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
		count := int(below - d.firstNumber)
		for _, sent := range d.packets.Items()[:count] {
			sent.segment.dropReference()
		}
		d.packets.DropFirst(count)
		d.firstNumber, d.cursor = below, max(d.cursor, below)
	}
}

func (d *lossDetector) resolvePacket(number uint64, state packetState) {
	sent := d.getPacket(number)
	sent.state = state
	if number == d.sizeProbeNumber {
		d.sizeProbeOutcome = state
		return
	}
	d.lossRate -= d.lossRate / lossRateWeight
	if state == stateLost {
		d.lossRate += 1.0 / lossRateWeight
		d.lostCount++
		d.progress.lostCount++
		if d.isLossy() {
			d.lastLossyAt = sent.sentAt
		}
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
		d.lostSegments.Push(data.addReference())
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
	previousBytes := d.acknowledgedBytes
	for number := max(d.firstNumber, p.getBitmapStart()); number <= p.largest; number++ {
		sent := d.getPacket(number)
		if sent.state == stateAcknowledged || !p.acknowledges(number) {
			continue
		}
		d.progress.deliveredCount++
		if sent.segment != nil {
			if !sent.segment.isFinished {
				d.progress.deliveredBytes += uint64(sent.segment.length)
			}
			sent.segment.isFinished, newestData = true, sent
			d.acknowledgedBytes += uint32(sent.segment.length)
		}
		if sent.state == stateInFlight {
			d.resolvePacket(number, stateAcknowledged)
			continue
		}
		// The packet was reordered, not lost. Waiting longer than a round trip for
		// such packets would be slower than retransmitting them.
		sent.state = stateAcknowledged
		delay := now - sent.sentAt - d.roundTrip.latest
		d.reorderingWindow = min(max(d.reorderingWindow, delay), d.roundTrip.smoothed)
	}
	if newestData != nil {
		sample := now - newestData.sentAt - p.delay
		preceding := flight{int(previousBytes - newestData.acknowledgedBytes), d.acknowledgedAt - newestData.sentAt}
		d.acknowledgedAt = now
		if !d.isLossy() { // Loss causes gaps between acknowledgements too.
			d.congestion.detectLongerPath(now, sample, preceding, &d.roundTrip)
		}
		d.congestion.addSample(now, newestData.sentAt, sample, d.getDelayLimit(), &d.roundTrip)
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
		d.resolvePacket(d.cursor, stateLost)
	}
}

// peekLostSegment returns the next segment to retransmit, or nil.
func (d *lossDetector) peekLostSegment(acknowledgedOffset uint64) *segment {
	for ; d.lostSegments.Len() > 0; d.lostSegments.DropFirst(1) {
		data := d.lostSegments.Items()[0]
		if !data.isFinished && data.offset+uint64(data.length) > acknowledgedOffset {
			return data
		}
		data.dropReference()
	}
	return nil
}

// abandonSegments stops the retransmission of everything sent so far.
func (d *lossDetector) abandonSegments() {
	for index := range d.packets.Items() {
		d.packets.Items()[index].segment = nil
	}
	d.lostSegments, d.inFlightBytes = pool.Queue[*segment]{}, 0
}
