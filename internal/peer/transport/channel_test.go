package transport

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// linkModel describes one simulated link, with the same conditions each way.
type linkModel struct {
	roundTrip, jitter     time.Duration
	loss, burstLength     float64
	duplication           float64
	bytesPerSecond        float64
	maxQueueDelay         time.Duration
	isUDPBlocked, isTCPUp bool
	maxPacketBytes        int
	// isOrdered keeps jitter from reordering packets, so that it adds more delay at higher rates.
	isOrdered bool
	// tcpBytesPerSecond, if not 0, models a TCP congestion window that is too small for the path.
	tcpBytesPerSecond int
	// isCapShared sends TCP's segments through the same queue as UDP packets.
	isCapShared bool
}

type simulatedEvent struct {
	due    time.Duration
	action func()
}

// simulatedEnd is a channel with the glue that a session would provide.
type simulatedEnd struct {
	channel     *channel
	reassembler reassembler
	codec       packetCodec
	peer        *simulatedEnd

	timerDue      time.Duration
	isInBurst     bool
	linkIdleAt    time.Duration
	tcpIdleAt     time.Duration
	lastFrameDue  time.Duration
	lastPacketDue time.Duration
	heldFrames    []func() // TCP data that waits for isTCPUp

	sent        [][]byte // not yet delivered
	sentTimes   []time.Duration
	latencies   []time.Duration
	queueDelays []time.Duration
	wireBytes   int
}

// simulation runs two channels in virtual time. Timers fire up to 1 ms late, as
// in an idle Go process.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	model  linkModel
	now    time.Duration
	events []simulatedEvent // latest first
	ends   [2]*simulatedEnd
}

func newSimulation(t *testing.T, seed uint64, model linkModel) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), model: model}
	for index := range s.ends {
		s.ends[index] = &simulatedEnd{channel: newChannel(0, 256<<20), codec: packetCodec{token: 1}, timerDue: never}
		s.ends[index].channel.attachConnection(0, 1448)
	}
	for index, end := range s.ends {
		sender := s.ends[1-index]
		end.peer = sender
		end.reassembler.deliver = func(message *pool.Buffer) {
			if len(sender.sent) == 0 || !bytes.Equal(message.Data, sender.sent[0]) {
				t.Fatalf("seed %d: message %d is not the one that was sent", seed, len(sender.latencies))
			}
			sender.latencies = append(sender.latencies, s.now-sender.sentTimes[0])
			sender.sent, sender.sentTimes = sender.sent[1:], sender.sentTimes[1:]
		}
		s.schedule(0, func() { s.flushEnd(end) })
	}
	return s
}

func (s *simulation) schedule(due time.Duration, action func()) {
	index, _ := slices.BinarySearchFunc(s.events, due, func(event simulatedEvent, due time.Duration) int {
		return cmp.Compare(due, event.due)
	})
	s.events = slices.Insert(s.events, index, simulatedEvent{due, action})
}

func (s *simulation) advance(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[len(s.events)-1].due <= end {
		event := s.events[len(s.events)-1]
		s.events = s.events[:len(s.events)-1]
		s.now = event.due
		event.action()
	}
	s.now = end
}

func (s *simulation) sendMessage(end *simulatedEnd, message []byte) {
	if end.channel.enqueue(s.now, [][]byte{message}) {
		end.sent, end.sentTimes = append(end.sent, message), append(end.sentTimes, s.now)
		s.flushEnd(end)
	}
}

func (s *simulation) flushEnd(end *simulatedEnd) {
	c := end.channel
	for c.hasFrame() && s.now >= end.tcpIdleAt {
		f := c.takeFrame(s.now)
		if rate := s.model.tcpBytesPerSecond; rate > 0 {
			end.tcpIdleAt = s.now + time.Duration(f.length)*time.Second/time.Duration(rate)
			s.schedule(end.tcpIdleAt, func() { s.flushEnd(end) })
		}
		if s.model.isCapShared {
			end.tcpIdleAt = never
			s.schedule(s.now, func() { s.transmitSegments(end, f.length) })
		}
		payload := bytes.Join(c.queue.appendRange(nil, f.offset, f.length), nil)
		end.heldFrames = append(end.heldFrames, func() {
			s.receivePayload(end.peer, f.offset, payload)
			end.peer.channel.handleFrame(s.now, &f)
			s.flushEnd(end.peer)
		})
	}
	if s.model.isTCPUp && end.tcpIdleAt != never {
		for _, action := range end.heldFrames {
			end.lastFrameDue = max(end.lastFrameDue, s.now+s.model.roundTrip/2)
			s.schedule(end.lastFrameDue, action)
		}
		end.heldFrames = nil
	}
	for p, length, ok := c.takePacket(s.now); ok; p, length, ok = c.takePacket(s.now) {
		s.transmitPacket(end, end.codec.appendPacket(make([]byte, 0, length+dataOverheadBytes), &p, c.appendPayload(nil, &end.codec, &p, length)...))
	}
	if deadline := c.getDeadline(); deadline < end.timerDue {
		end.timerDue = deadline
		s.schedule(max(deadline, s.now)+time.Duration(s.random.Int64N(int64(time.Millisecond))), func() {
			if end.timerDue == deadline {
				end.timerDue = never
				c.tick(s.now)
				s.flushEnd(end)
			}
		})
	}
}

// transmitSegments sends the last byteCount bytes of a frame through the link's queue, and repeats those that overflow it.
func (s *simulation) transmitSegments(end *simulatedEnd, byteCount int) {
	if byteCount == 0 {
		end.tcpIdleAt, end.lastFrameDue = s.now, end.linkIdleAt+s.model.roundTrip/2
		for _, action := range end.heldFrames {
			s.schedule(end.lastFrameDue, action)
		}
		end.heldFrames = nil
		s.flushEnd(end)
		return
	}
	size := min(byteCount, 1448)
	getDuration := func(rate float64) time.Duration { return time.Duration(float64(size) * float64(time.Second) / rate) }
	if end.linkIdleAt-s.now > s.model.maxQueueDelay {
		end.channel.observeTCPRetransmissions(s.now, end.channel.fallback.tcpRetransmissions+1)
	} else {
		end.linkIdleAt = max(end.linkIdleAt, s.now) + getDuration(s.model.bytesPerSecond)
		byteCount -= size
	}
	// TCP's congestion control finds the capacity, or 40% of it beside UDP data, as BBR did on a token bucket.
	rate := s.model.bytesPerSecond
	if end.channel.path.isDegraded {
		rate *= 0.4
	}
	s.schedule(s.now+getDuration(rate), func() { s.transmitSegments(end, byteCount) })
}

func (s *simulation) transmitPacket(end *simulatedEnd, data []byte) {
	model := s.model
	end.wireBytes += len(data)
	queueDelay := max(end.linkIdleAt-s.now, 0)
	if queueDelay > cmp.Or(model.maxQueueDelay, 50*time.Millisecond) {
		return
	}
	end.queueDelays = append(end.queueDelays, queueDelay)
	end.linkIdleAt = s.now + queueDelay + time.Duration(float64(len(data))*float64(time.Second)/cmp.Or(model.bytesPerSecond, 1e9))
	end.isInBurst = s.random.Float64() < getLossProbability(model.loss, model.burstLength, end.isInBurst)
	if end.isInBurst || model.isUDPBlocked || model.maxPacketBytes > 0 && len(data) > model.maxPacketBytes {
		return
	}
	for isDue := true; isDue; isDue = s.random.Float64() < model.duplication {
		due := end.linkIdleAt + model.roundTrip/2 + time.Duration(s.random.Int64N(int64(model.jitter)+1))
		if model.isOrdered {
			due = max(due, end.lastPacketDue+1)
			end.lastPacketDue = due
		}
		s.schedule(due, func() {
			p, payload, ok := end.codec.decodePacket(data)
			if !ok {
				s.t.Fatalf("cannot decode packet %x", data)
			}
			if end.peer.channel.handlePacket(s.now, &p) {
				if p.kind == kindData {
					s.receivePayload(end.peer, p.offset, payload)
				}
				s.flushEnd(end.peer)
			}
		})
	}
}

func (s *simulation) receivePayload(end *simulatedEnd, offset uint64, payload []byte) {
	if err := end.reassembler.add(offset, payload); err != nil {
		s.t.Fatal(err)
	}
	end.channel.receivedOffset = end.reassembler.offset
}

// offerLoad sends messages of size from the first end, once per interval.
func (s *simulation) offerLoad(size int, interval, duration time.Duration) {
	message := make([]byte, size)
	for range duration / interval {
		s.sendMessage(s.ends[0], message)
		s.advance(interval)
	}
}

func getPercentile(samples []time.Duration, percent int) time.Duration {
	if len(samples) == 0 {
		return never
	}
	return slices.Sorted(slices.Values(samples))[(len(samples)-1)*percent/100]
}

// TestChannelDeliversExactlyOnce changes the link at random, so that the channel
// switches protocols with data in flight on both.
func TestChannelDeliversExactlyOnce(t *testing.T) {
	t.Parallel()
	var switchCount, retransmitted uint64
	for seed := range uint64(25) {
		s := newSimulation(t, seed, linkModel{isTCPUp: true})
		random, messages := s.random, generateMessages(seed, 100, 64<<10)
		for range 8 {
			s.model = linkModel{roundTrip: 400 * time.Millisecond >> random.IntN(14), isTCPUp: random.IntN(2) == 0}
			if random.IntN(3) != 0 {
				s.model.loss, s.model.burstLength = random.Float64()*0.6, random.Float64()*10
				s.model.jitter, s.model.duplication = 20*time.Millisecond>>random.IntN(12), random.Float64()*0.3
				s.model.bytesPerSecond, s.model.isUDPBlocked = float64(int(1e6)<<random.IntN(10)), random.IntN(5) == 0
			}
			for range 40 {
				wasDegraded := s.ends[0].channel.path.isDegraded
				s.sendMessage(s.ends[random.IntN(2)], messages[random.IntN(len(messages))])
				s.advance(time.Second >> random.IntN(14))
				if wasDegraded && !s.ends[0].channel.path.isDegraded {
					switchCount++
				}
			}
		}
		// Either protocol alone must finish the delivery.
		s.model = linkModel{roundTrip: time.Millisecond, isTCPUp: seed%2 == 0, isUDPBlocked: seed%2 == 0}
		s.advance(10 * time.Second)
		for index, end := range s.ends {
			if stats := end.channel.getStats(s.now); len(end.sent) != 0 || stats.QueuedBytes != 0 {
				t.Fatalf("seed %d: end %d has %d undelivered messages and %+v", seed, index, len(end.sent), stats)
			}
			retransmitted += end.channel.retransmitted
		}
	}
	if switchCount == 0 || retransmitted == 0 {
		t.Fatalf("%d returns to TCP and %d retransmissions, expected some of each", switchCount, retransmitted)
	}
}

// measureLatency offers messages of size while TCP is stalled. It returns the p99
// latency and the wire bytes per payload byte of each of seedCount seeds, both sorted.
func measureLatency(t *testing.T, model linkModel, size int, interval time.Duration, seedCount uint64) (p99s []time.Duration, overheads []float64) {
	const messageCount = 500
	for seed := range seedCount {
		s := newSimulation(t, seed, linkModel{roundTrip: 100 * time.Microsecond})
		s.advance(time.Second)
		s.model = model
		s.offerLoad(size, interval, 100*time.Millisecond+20*model.roundTrip)
		sender := s.ends[0]
		sender.latencies, sender.wireBytes = nil, 0
		s.offerLoad(size, interval, messageCount*interval)
		p99s = append(p99s, getPercentile(sender.latencies, 99))
		overheads = append(overheads, float64(sender.wireBytes)/float64(messageCount*size))
	}
	slices.Sort(p99s)
	slices.Sort(overheads)
	return p99s, overheads
}

var burstLoss = linkModel{roundTrip: time.Millisecond, loss: 0.3, burstLength: 10}

// TestChannelLatency checks the protocol in virtual time. Each limit is just above the median or the
// maximum of 100 seeds (journal/safety-test-review.md). A case whose results vary more has more seeds.
func TestChannelLatency(t *testing.T) {
	const millisecond, microsecond = time.Millisecond, time.Microsecond
	t.Parallel()
	for _, test := range []struct {
		name                           string
		model                          linkModel
		size                           int
		seedCount                      uint64
		interval, maxMedianP99, maxP99 time.Duration
		maxMedianOverhead              float64
	}{
		{"loss", linkModel{roundTrip: 100 * microsecond, loss: 0.3}, 60000, 5, millisecond, 1500 * microsecond, 2 * millisecond, 1.7},
		{"loss and delay", linkModel{roundTrip: millisecond, loss: 0.3}, 60000, 5, millisecond, 6 * millisecond, 7 * millisecond, 1.7},
		{"sparse", linkModel{roundTrip: millisecond, loss: 0.3}, 100, 21, 10 * millisecond, 3500 * microsecond, 4500 * microsecond, 6.3},
		// TestBurstLossStallsNoChannel has the maximum.
		{"bursts", burstLoss, 20000, 21, millisecond, 15 * millisecond, never, 1.8},
		{"reordering", linkModel{roundTrip: millisecond, jitter: 2 * millisecond}, 20000, 5, millisecond, 3 * millisecond, 3 * millisecond, 1.4},
		{"loss on a slow path", linkModel{roundTrip: 4 * millisecond, loss: 0.3}, 20000, 21, millisecond, 13 * millisecond, 15 * millisecond, 2.2},
		{"loss and reordering", linkModel{roundTrip: 4 * millisecond, loss: 0.3, jitter: 3 * millisecond}, 20000, 21, millisecond, 24 * millisecond, 36 * millisecond, 2.2},
		{"loss and jitter", linkModel{roundTrip: 4 * millisecond, loss: 0.3, jitter: 4 * millisecond, isOrdered: true}, 20000, 21, millisecond, 95 * millisecond, 155 * millisecond, 2.2},
		{"long path", linkModel{roundTrip: 400 * millisecond, loss: 0.01}, 100000, 3, 10 * millisecond, 1050 * millisecond, 1100 * millisecond, 1.15},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			p99s, overheads := measureLatency(t, test.model, test.size, test.interval, test.seedCount)
			median, maximum, overhead := p99s[len(p99s)/2], slices.Max(p99s), overheads[len(overheads)/2]
			summary := fmt.Sprintf("p99 has the median %v and the maximum %v, with %.2f wire bytes per byte", median, maximum, overhead)
			t.Log(summary)
			if median > test.maxMedianP99 || maximum > test.maxP99 || overhead > test.maxMedianOverhead {
				t.Errorf("%s; expected at most %v, %v and %v", summary, test.maxMedianP99, test.maxP99, test.maxMedianOverhead)
			}
		})
	}
}

// requireLossyP99 checks seeds 0 and 1 on a link with a round trip of 4 ms and 30% loss.
func requireLossyP99(t *testing.T, jitter time.Duration, isOrdered bool, maxP99 time.Duration) {
	t.Helper()
	model := linkModel{roundTrip: 4 * time.Millisecond, loss: 0.3, jitter: jitter, isOrdered: isOrdered}
	if p99s, _ := measureLatency(t, model, 20000, time.Millisecond, 2); slices.Max(p99s) > maxP99 {
		t.Errorf("jitter=%v: the p99 latencies exceed their limit: %v, expected at most %v", jitter, p99s, maxP99)
	}
}

// These limits are below the maximum of TestChannelLatency, and do not hold for every seed (journal/loosened-tests.md).
func TestChannelLatencyOfTheFirstSeeds(t *testing.T) {
	t.Parallel()
	requireLossyP99(t, 0, false, 13*time.Millisecond)
	requireLossyP99(t, 3*time.Millisecond, false, 30*time.Millisecond)
}

func TestChannelLatencyUnderLossAndOrderedJitter(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 2291, "the p99 latencies exceed their limit")
	requireLossyP99(t, 4*time.Millisecond, true, 45*time.Millisecond)
}

// Bug 840.
func TestBurstLossStallsNoChannel(t *testing.T) {
	const maxP99 = 50 * time.Millisecond
	t.Parallel()
	p99s, _ := measureLatency(t, burstLoss, 20000, time.Millisecond, 21)
	if slices.Max(p99s) > maxP99 {
		t.Errorf("the channel stalled: the seeds have the p99 latencies %v, expected at most %v", p99s, maxP99)
	}
}

// TestChannelLeavesStalledTCP stalls TCP at a random time. Without replies, the
// sender learns of the last delivery up to acknowledgementDelay later.
func TestChannelLeavesStalledTCP(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSimulation(t, seed, linkModel{roundTrip: 200 * time.Microsecond, isTCPUp: true})
		limit, receiver := 20*time.Millisecond+acknowledgementDelay, s.ends[1]
		if deliver := receiver.reassembler.deliver; seed < 20 {
			limit = 20 * time.Millisecond
			receiver.reassembler.deliver = func(message *pool.Buffer) {
				deliver(message)
				s.schedule(s.now, func() { s.sendMessage(receiver, []byte("reply")) })
			}
		}
		s.offerLoad(1000, time.Millisecond, time.Duration(200+s.random.IntN(20))*time.Millisecond)
		if s.ends[0].channel.path.isDegraded {
			t.Fatalf("seed %d: the channel left TCP on a clean link", seed)
		}
		s.model.isTCPUp = false
		s.offerLoad(1000, time.Millisecond, 100*time.Millisecond)
		if worst := slices.Max(s.ends[0].latencies); worst > limit || len(s.ends[0].sent) > 1 {
			t.Fatalf("seed %d: worst latency %v, expected at most %v; %d messages undelivered", seed, worst, limit, len(s.ends[0].sent))
		}
	}
}

// TestChannelUnderBandwidthCap offers twice the capacity.
func TestChannelUnderBandwidthCap(t *testing.T) {
	const capacity, size, duration = 10e6, 20000, 2 * time.Second
	t.Parallel()
	for name, model := range map[string]linkModel{
		"deep queue":    {roundTrip: 100 * time.Microsecond},
		"shallow queue": {roundTrip: 100 * time.Microsecond, maxQueueDelay: time.Millisecond},
		"loss":          {roundTrip: time.Millisecond, loss: 0.3},
		"long path":     {roundTrip: 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model.bytesPerSecond = capacity
			s := newSimulation(t, 1, model)
			s.offerLoad(size, time.Millisecond, time.Second)
			sender := s.ends[0]
			sender.latencies, sender.queueDelays, sender.wireBytes = nil, nil, 0
			s.offerLoad(size, time.Millisecond, duration)
			utilization := float64(len(sender.latencies)*size) / (capacity * (1 - model.loss) * duration.Seconds())
			load, delay := float64(sender.wireBytes)/(capacity*duration.Seconds()), getPercentile(sender.queueDelays, 99)
			summary := fmt.Sprintf("goodput %.2f and load %.2f of the capacity, queue p99 %v", utilization, load, delay)
			t.Log(summary)
			if utilization < 0.75 || load > 2.2 || delay > 15*time.Millisecond {
				t.Errorf("%s; expected at least 0.75, at most 2.2 and at most 15ms", summary)
			}
		})
	}
}

func TestDiscardUnsentKeepsMessagesInTransit(t *testing.T) {
	c := newChannel(0, 1<<20)
	started, obsolete, next := bytes.Repeat([]byte{1}, maxFrameBytes+1), []byte{2}, []byte{3}
	c.enqueue(0, [][]byte{started[:maxFrameBytes], started[maxFrameBytes:]})
	c.enqueue(0, [][]byte{obsolete})
	c.takeFrame(0)
	// The switch rewinds sendOffset, but the peer may still receive the frame.
	c.switchToUDP(0)
	c.discardUnsent()
	c.enqueue(0, [][]byte{next})

	var messages [][]byte
	receiver := reassembler{deliver: func(message *pool.Buffer) { messages = append(messages, message.Data) }}
	err := receiver.add(0, bytes.Join(c.queue.appendRange(nil, 0, c.queue.getSize()), nil))
	if err != nil || !slices.EqualFunc(messages, [][]byte{started, next}, bytes.Equal) {
		t.Errorf("received %d messages, err=%v, expected the first and the third", len(messages), err)
	}
}

// A TCP reader that waits for a processor looks like a stalled connection.
func TestChannelStaysOnTCPDuringCPUCongestion(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, linkModel{roundTrip: 200 * time.Microsecond, isTCPUp: true})
	sender := s.ends[0].channel
	sender.detector.isCPUCongested = true
	s.offerLoad(1000, time.Millisecond, 200*time.Millisecond)
	s.model.isTCPUp = false
	for i, isUDPExpected := range []bool{false, true} {
		s.offerLoad(1000, time.Millisecond, maxSchedulingDelay*3/4<<i)
		if sender.path.isDegraded != isUDPExpected {
			t.Errorf("isDegraded is %t at %v, expected %t", sender.path.isDegraded, s.now, isUDPExpected)
		}
	}
}

func TestChannelKeepsItsWindowDuringCPUCongestion(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, linkModel{roundTrip: 200 * time.Microsecond})
	s.offerLoad(20000, time.Millisecond, 200*time.Millisecond)
	detector := &s.ends[0].channel.detector
	detector.isCPUCongested, s.model.roundTrip = true, 40*time.Millisecond
	for initialWindow := detector.congestion.window; s.now < time.Second; s.offerLoad(20000, time.Millisecond, time.Millisecond) {
		if window := detector.congestion.window; window < initialWindow {
			t.Fatalf("window fell from %d to %d bytes at %v", initialWindow, window, s.now)
		}
	}
}
