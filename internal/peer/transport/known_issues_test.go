package transport

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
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

// The probes of four peers take 1 Mbit/s of an importing member's link, so a smaller window hardly lowers the delay.
func TestChannelDoesNotFloodASlowLinkBesideOtherTraffic(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1411, "times the link's capacity")
	const capacity, crossTrafficShare, duration, maxFactor = 1_500_000 / 8, 2.0 / 3, 10 * time.Second, 2
	for seed := range uint64(4) {
		s := newSimulation(t, seed, linkModel{roundTrip: time.Millisecond, bytesPerSecond: capacity, maxQueueDelay: 200 * time.Millisecond})
		s.advance(time.Second)
		sender := s.ends[0]
		for range 200 {
			s.sendMessage(sender, make([]byte, 20_000))
		}
		s.offerCrossTraffic(sender, crossTrafficShare, duration)
		sender.wireBytes = 0
		s.offerCrossTraffic(sender, crossTrafficShare, duration)
		if factor := float64(sender.wireBytes) / (capacity * duration.Seconds()); factor > maxFactor {
			t.Errorf("seed %d: the channel sent %.1f times the link's capacity, expected at most %d", seed, factor, maxFactor)
		}
	}
}
