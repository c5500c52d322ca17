package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// offerLoadWithProbes offers 8 MB/s, and a datagram from each end every 10 ms, as members send them.
func (s *simulation) offerLoadWithProbes(duration time.Duration) {
	const probeInterval = 10 * time.Millisecond
	for range duration / probeInterval {
		for _, end := range s.ends {
			p := end.channel.newPacket(s.now, kindDatagram, nil)
			s.transmitPacket(end, end.codec.appendPacket(nil, &p, []byte("probe")))
		}
		s.offerLoad(8000, time.Millisecond, probeInterval)
	}
}

func TestChannelAdaptsToSuddenDelay(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{70 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond} {
		for _, startsOnTCP := range []bool{true, false} {
			t.Run(fmt.Sprintf("roundTrip=%v,startsOnTCP=%t", roundTrip, startsOnTCP), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, 1, linkModel{roundTrip: 200 * time.Microsecond, isTCPUp: startsOnTCP})
				s.offerLoadWithProbes(200 * time.Millisecond)
				s.model = linkModel{roundTrip: roundTrip, isTCPUp: true, tcpBytesPerSecond: 256 << 10}
				s.offerLoadWithProbes(12 * roundTrip)
				worst, limit := slices.Max(s.ends[0].latencies), 5*roundTrip
				t.Logf("worst latency %v", worst)
				if worst > limit {
					t.Errorf("worst latency %v, expected at most %v", worst, limit)
				}
			})
		}
	}
}

func TestChannelDoesNotReturnToTCPWithLargeWindowInFlight(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	s := newSimulation(t, 1, linkModel{roundTrip: roundTrip, isTCPUp: true, tcpBytesPerSecond: 256 << 10})
	sender := s.ends[0]
	s.offerLoadWithProbes(minQuietPeriod)
	sender.latencies = nil
	s.offerLoadWithProbes(2 * minQuietPeriod)
	if worst := slices.Max(sender.latencies); worst > roundTrip {
		t.Errorf("worst latency %v under a steady load, expected at most %v", worst, roundTrip)
	}
	s.advance(2 * minQuietPeriod)
	if sender.channel.path.isDegraded {
		t.Error("isDegraded is true after the load has ended, expected a return to TCP")
	}
}

func TestQueueIsNotTakenForLongerPath(t *testing.T) {
	const delay = 100 * time.Millisecond
	burst := flight{initialWindowBytes, 5 * time.Millisecond}
	for name, test := range map[string]struct {
		previousDelay, delay time.Duration
		preceding            flight
		isLongerPath         bool
	}{
		"longer path":          {delay, delay, burst, true},
		"single pause":         {0, delay, burst, false},
		"draining queue":       {delay, delay * 9 / 10, burst, false},
		"queue of six flows":   {delay, delay, flight{4 * initialWindowBytes, delay / 6}, false},
		"slow bottleneck":      {10 * delay, 10 * delay, flight{initialWindowBytes, delay}, false},
		"few acknowledgements": {delay, delay, flight{minWindowBytes, 0}, false},
	} {
		path := newControlledPath(initialWindowBytes)
		base := path.roundTrip.base
		path.addSamples(time.Millisecond, test.previousDelay, true)
		path.detectLongerPath(path.now, base+test.delay, test.preceding, &path.roundTrip)
		if isRaised := path.roundTrip.base > base; isRaised != test.isLongerPath {
			t.Errorf("%s: base=%v after %v, expected isLongerPath=%t", name, path.roundTrip.base, base, test.isLongerPath)
		}
	}
}
