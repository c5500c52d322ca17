package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A short stall of TCP first moves the channel onto the impaired UDP path.
func TestChannelFallsBackToCleanTCP(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		model    linkModel
		expected Mode
	}{
		"heavy loss":     {linkModel{loss: 0.9}, ModeTCP},
		"blocked":        {linkModel{isUDPBlocked: true}, ModeTCP},
		"policer":        {linkModel{bytesPerSecond: 1e4, maxQueueDelay: time.Microsecond}, ModeTCP},
		"shaper":         {linkModel{bytesPerSecond: 1e6, maxQueueDelay: time.Second}, ModeTCP},
		"moderate loss":  {linkModel{loss: 0.3}, ModeUDP},
		"MTU black hole": {linkModel{maxPacketBytes: 1000}, ModeUDP},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				s := newSimulation(t, seed, linkModel{roundTrip: time.Millisecond, isTCPUp: true})
				s.offerLoad(10000, time.Millisecond, 200*time.Millisecond)
				s.model.isTCPUp = false
				s.offerLoad(10000, time.Millisecond, 40*time.Millisecond)
				sender := s.ends[0]
				if !sender.channel.path.isDegraded {
					t.Fatalf("seed %d: the channel did not move to UDP", seed)
				}
				s.model, sender.latencies = test.model, nil
				s.model.roundTrip, s.model.isTCPUp = time.Millisecond, true
				s.offerLoad(10000, time.Millisecond, 2*time.Second)
				worst, stats := slices.Max(append(sender.latencies, sender.channel.queue.getOldestAge(s.now))), sender.channel.getStats(s.now)
				if worst > 40*time.Millisecond || stats.Mode != test.expected {
					t.Errorf("seed %d: worst latency %v and %+v, expected at most 40ms and mode %s", seed, worst, stats, test.expected)
				}
			}
		})
	}
}

// Bug 1050: copies on TCP overflowed the shared queue, and that loss caused further copies.
func TestChannelDrainsBacklogUnderSharedCap(t *testing.T) {
	const capacity, backlogBytes, size, duration = 5e6, 12_000_000, 40000, 5 * time.Second
	t.Parallel()
	var utilizations []float64
	for seed := range uint64(9) {
		s := newSimulation(t, seed, linkModel{
			roundTrip: time.Millisecond, isTCPUp: true, bytesPerSecond: capacity, maxQueueDelay: 50 * time.Millisecond, isCapShared: true,
		})
		s.advance(time.Second)
		sender := s.ends[0]
		for range backlogBytes / size {
			s.sendMessage(sender, make([]byte, size))
		}
		s.offerLoad(size, 10*time.Millisecond, duration)
		sender.latencies = nil
		s.offerLoad(size, 10*time.Millisecond, duration)
		utilizations = append(utilizations, float64(len(sender.latencies)*size)/(capacity*duration.Seconds()))
	}
	// The median of 40 seeds is 0.94, and 0.59 without the suspension of copies.
	slices.Sort(utilizations)
	if utilizations[len(utilizations)/2] < 0.9 {
		t.Errorf("the seeds have the goodputs %.2f of the capacity, expected a median of at least 0.9", utilizations)
	}
}

func TestPacketSizeFollowsThePathInBothDirections(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, linkModel{roundTrip: time.Millisecond, loss: 0.3})
	for _, limit := range []int{1392, 600, 1448, 1252} {
		s.model.maxPacketBytes = limit
		s.offerLoad(10000, 10*time.Millisecond, 3*time.Second)
		if size := s.ends[0].channel.size.packetBytes; size > limit || size < limit-sizeResolution || len(s.ends[0].sent) > 2 {
			t.Fatalf("packets have %d bytes, expected about %d; %d messages are undelivered", size, limit, len(s.ends[0].sent))
		}
	}
}

func TestResolverUsesThePreviousAddressDuringSlowLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resolver := newHostResolver()
		for i, step := range []struct {
			response, expected []string
			err                error
		}{
			{response: []string{"first"}},
			{err: errors.New("no name server answers"), expected: []string{"first"}},
			{response: []string{"second"}, expected: []string{"first"}},
			{err: &net.DNSError{IsNotFound: true}, expected: []string{"second"}},
			{response: []string{"third"}},
		} {
			resolver.lookupHost = func(context.Context, string) ([]string, error) {
				time.Sleep(5 * time.Second)
				return step.response, step.err
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			actual, _ := resolver.resolveHost(ctx, "peer")
			cancel()
			if !slices.Equal(actual, step.expected) {
				t.Errorf("dial %d got %q, expected %q", i, actual, step.expected)
			}
			time.Sleep(time.Minute)
			synctest.Wait()
		}
	})
}

// A path that drops full segments fills the socket, so that no ping is sent.
func TestChannelLeavesTCPThatStallsWithoutAPing(t *testing.T) {
	c := newChannel(0, DefaultMaxQueuedBytes)
	c.fallback.isUDPInferior, c.fallback.lastUDPDelay = true, 0
	c.enqueue(0, [][]byte{make([]byte, 100<<10)})
	for count, expected := range []bool{true, true, false} {
		c.compareProgress(time.Duration(count) * keepaliveInterval)
		if c.fallback.isUDPInferior != expected {
			t.Fatalf("after %d intervals isUDPInferior=%t, expected %t", count, c.fallback.isUDPInferior, expected)
		}
	}
}
