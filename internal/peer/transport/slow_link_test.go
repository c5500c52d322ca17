package transport

import (
	"bufio"
	"io"
	"net"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

// offerCrossTraffic puts other packets into the queue of end's link for duration, at share of its capacity.
func (s *simulation) offerCrossTraffic(end *simulatedEnd, share float64, duration time.Duration) {
	const packetDuration = time.Millisecond
	for stopTime := s.now + duration; s.now < stopTime; s.advance(time.Duration(s.random.ExpFloat64() * float64(packetDuration) / share)) {
		if end.linkIdleAt-s.now <= s.model.maxQueueDelay {
			end.linkIdleAt = max(end.linkIdleAt, s.now) + packetDuration
		}
	}
}

// Bug 1411: the probes of four peers take 1 Mbit/s of an importing member's link, so a smaller window hardly lowers the delay.
func TestChannelDoesNotFloodASlowLinkBesideOtherTraffic(t *testing.T) {
	t.Parallel()
	const duration, maxFactor, minSpareShare = 10 * time.Second, 2, 0.7
	for _, test := range []struct {
		capacity, crossTrafficShare float64
		maxQueueDelay               time.Duration
	}{
		{1_500_000 / 8, 2.0 / 3, 200 * time.Millisecond},
		{1_500_000 / 8, 2.0 / 3, 50 * time.Millisecond},
		{2_000_000 / 8, 0.5, 200 * time.Millisecond},
		{500_000 / 8, 0.5, 400 * time.Millisecond},
	} {
		for seed := range uint64(4) {
			s := newSimulation(t, seed, linkModel{roundTrip: time.Millisecond, bytesPerSecond: test.capacity, maxQueueDelay: test.maxQueueDelay})
			s.advance(time.Second)
			sender := s.ends[0]
			for range 300 {
				s.sendMessage(sender, make([]byte, 20_000))
			}
			s.offerCrossTraffic(sender, test.crossTrafficShare, duration)
			sender.wireBytes = 0
			s.offerCrossTraffic(sender, test.crossTrafficShare, duration)
			capacityBytes := test.capacity * duration.Seconds()
			if factor := float64(sender.wireBytes) / capacityBytes; factor > maxFactor {
				t.Errorf("%+v, seed %d: the channel sent %.1f times the link's capacity, expected at most %d", test, seed, factor, maxFactor)
			}
			if share := float64(sender.channel.queue.start) / (2 * capacityBytes * (1 - test.crossTrafficShare)); share < minSpareShare {
				t.Errorf("%+v, seed %d: the channel delivered %.2f of the spare capacity, expected at least %v", test, seed, share, minSpareShare)
			}
		}
	}
}

// Bug 1412: a catch-up ends if no Read returns for 5 s, which is 25 KB at 40 kbit/s.
func TestServiceReadReturnsBeforeALargeWriteHasArrived(t *testing.T) {
	t.Parallel()
	const arrivedBytes = 25_000
	writerEnd, readerEnd := net.Pipe()
	defer readerEnd.Close()
	go func() { _, _ = (&serviceConn{Conn: writerEnd}).writePayload(make([]byte, maxFrameBytes)) }()
	reader := &serviceConn{frames: bufio.NewReaderSize(io.LimitReader(readerEnd, arrivedBytes), frameHeaderBytes+maxFrameBytes)}
	count, err := reader.readPayload(make([]byte, maxFrameBytes))
	require.NoError(t, err)
	if count == 0 {
		t.Errorf("read no byte of the %d that arrived", arrivedBytes)
	}
}
