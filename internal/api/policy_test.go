package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

// TestRetryTrackerDetectsOnlyASoleEndpoint simulates one minute of a client whose
// requests are half unique and half identical, and are retried after 25 ms.
func TestRetryTrackerDetectsOnlyASoleEndpoint(t *testing.T) {
	const retryMillis, durationMillis = 25, 60000
	for _, endpointCount := range []int{1, 3, 5} {
		for _, periodMillis := range []int{1, 5} {
			random := rand.New(rand.NewPCG(uint64(periodMillis), uint64(endpointCount)))
			var tracker retryTracker
			arrivals := make(map[int][]uint64)
			firstServedMillis := durationMillis
			for millis := range durationMillis {
				if millis%periodMillis == 0 {
					arrivals[millis] = append(arrivals[millis], random.Uint64()*random.Uint64N(2))
				}
				for _, id := range arrivals[millis] {
					switch {
					case random.IntN(endpointCount) != 0:
					case tracker.shouldDeflect(time.UnixMilli(int64(millis)), "Range", binary.AppendUvarint(nil, id)):
						arrivals[millis+retryMillis] = append(arrivals[millis+retryMillis], id)
					default:
						firstServedMillis = min(firstServedMillis, millis)
					}
				}
			}
			if endpointCount == 1 && firstServedMillis > 100 || endpointCount > 1 && firstServedMillis < durationMillis {
				t.Errorf("%d endpoints, a request every %d ms: one was served after %d ms", endpointCount, periodMillis, firstServedMillis)
			}
		}
	}
}

func TestLinkHistory(t *testing.T) {
	type period struct {
		segments, losses uint32
		isStalled        bool
	}
	burst := []period{{20, 6, false}, {20, 6, false}}
	for name, test := range map[string]struct {
		periods []period
		isLossy bool
	}{
		"clean":                    {[]period{{200, 0, false}, {200, 0, false}}, false},
		"one percent":              {[]period{{200, 2, false}, {200, 2, false}, {200, 2, false}}, false},
		"one burst":                {[]period{{200, 50, false}, {200, 0, false}, {200, 50, false}}, false},
		"thirty percent":           {[]period{{200, 60, false}, {20, 6, false}}, true},
		"retransmission timeout":   {[]period{{0, 0, true}, {0, 0, true}}, true},
		"client waits to resend":   {[]period{{20, 6, false}, {0, 0, false}, {1, 0, false}, {4, 1, false}}, true},
		"recovered":                {[]period{{20, 6, false}, {20, 6, false}, {200, 0, false}}, false},
		"recovered at a low rate":  {slices.Concat(burst, slices.Repeat([]period{{4, 0, false}}, 4)), false},
		"rare loss at a low rate":  {slices.Repeat([]period{{8, 0, false}, {8, 0, false}, {8, 1, false}}, 3), false},
		"idle long after the loss": {slices.Concat(burst, make([]period, 40)), false},
	} {
		// The counters wrap around during the test.
		sample, now := linkSample{segmentCount: 1<<32 - 10, lossCount: 1<<32 - 1}, time.Unix(0, 0)
		link := sampledLink{linkHistory: linkHistory{previous: sample}}
		for _, p := range test.periods {
			now = now.Add(lossSampleInterval)
			sample = linkSample{segmentCount: sample.segmentCount + p.segments, lossCount: sample.lossCount + p.losses, isStalled: p.isStalled}
			link.observe(now, sample)
		}
		if link.isLossy() != test.isLossy {
			t.Errorf("%s: isLossy is %v", name, link.isLossy())
		}
	}
}

func TestLossBehindAQueueIsNotEvidence(t *testing.T) {
	for queueDelay, isLossExpected := range map[time.Duration]bool{time.Millisecond: true, 60 * time.Millisecond: false} {
		var link sampledLink
		for period := range uint32(10) {
			now := time.Unix(0, 0).Add(time.Duration(period) * lossSampleInterval)
			link.observe(now, linkSample{segmentCount: 8 * period, lossCount: period, queueDelay: queueDelay})
		}
		if link.isLossy() != isLossExpected {
			t.Errorf("queueDelay=%v: isLossy is %v", queueDelay, link.isLossy())
		}
	}
}

func TestLossIsLocalOnlyWithIndependentEvidence(t *testing.T) {
	type network struct{ lossyCount, healthyCount int }
	for name, test := range map[string]struct {
		networks             []network
		hasPeerLoss, isLocal bool
	}{
		"only client is lossy":          {[]network{{8, 0}}, false, false},
		"one large lossy network":       {[]network{{50, 0}, {0, 2}, {0, 2}}, false, false},
		"minority of networks":          {[]network{{2, 0}, {2, 0}, {2, 0}, {0, 2}, {0, 2}, {0, 2}, {0, 2}}, false, false},
		"most networks":                 {[]network{{2, 2}, {1, 2}, {2, 0}, {0, 1}}, false, true},
		"only client and peers":         {[]network{{1, 0}}, true, true},
		"only peers":                    {[]network{{0, 8}}, true, false},
		"peers and one of many clients": {[]network{{1, 40}}, true, false},
	} {
		var links []sampledLink
		for index, n := range test.networks {
			prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index), 0}), 24)
			for i := range n.lossyCount + n.healthyCount {
				link := sampledLink{linkHistory: linkHistory{network: prefix}}
				if i < n.lossyCount {
					link.lossyPeriods = minLossyPeriods
				}
				links = append(links, link)
			}
		}
		if isLocal := summarizeLinks(links).isLocalFault(test.hasPeerLoss); isLocal != test.isLocal {
			t.Errorf("%s: isLocalFault is %v", name, isLocal)
		}
	}
}

func TestDrainPolicy(t *testing.T) {
	var policy drainPolicy
	now := time.Unix(1e9, 0)
	run := func(duration time.Duration, input drainInput, isDrainExpected bool) {
		t.Helper()
		for end := now.Add(duration); now.Before(end); now = now.Add(lossSampleInterval) {
			policy.update(now, input)
		}
		if policy.isDrained != isDrainExpected {
			t.Fatalf("after %v of %+v, isDrained is %v", duration, input, policy.isDrained)
		}
	}
	lossy, recovered := drainInput{isLocalFault: true, hasPeerLoss: true, isPermitted: true}, drainInput{isPermitted: true}
	run(time.Second, drainInput{isLocalFault: true, hasPeerLoss: true}, false)
	run(2*lossSampleInterval, lossy, true)
	run(time.Minute, drainInput{hasPeerLoss: true, isPermitted: true}, true)
	run(lossSampleInterval, recovered, false)

	// A repeat lasts twice as long.
	run(2*lossSampleInterval, lossy, true)
	run(minDrainDuration+time.Second, recovered, true)
	run(minDrainDuration, recovered, false)

	// The drain ends at once when too few other members remain.
	run(2*lossSampleInterval, lossy, true)
	run(lossSampleInterval, drainInput{hasPeerLoss: true}, false)

	run(2*maxDrainDuration, recovered, false)
	run(2*lossSampleInterval, drainInput{isLocalFault: true, isPermitted: true}, true)
	run(unobservedDrainDuration-time.Second, recovered, true)
	run(2*time.Second, recovered, false)
}

func FuzzReadPreface(f *testing.F) {
	f.Add([]byte("GET /livez HTTP/1.1\r\n\r\n"))
	f.Add([]byte(http2.ClientPreface + "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x01\x00\x00rest"))
	f.Add([]byte(http2.ClientPreface + "\xff\xff\xff\x04\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		prefix, _, err := readPreface(reader)
		if rest, _ := io.ReadAll(reader); err == nil && !bytes.Equal(append(prefix, rest...), input) {
			t.Errorf("prefix %q and rest %q do not form the input %q", prefix, rest, input)
		}
	})
}

func TestGoAwayTimeoutGrowsWhenFewConnectionsStall(t *testing.T) {
	for stalledCount, expected := range map[int]time.Duration{10: goAwayTimeout, 5: 2 * goAwayTimeout, 1: maxGoAwayTimeout} {
		var timeout time.Duration
		for budget := (goAwayBudget{connectionCount: 10}); budget.spend(stalledCount); {
			timeout += lossSampleInterval
		}
		if timeout != expected {
			t.Errorf("timeout=%v with %d of 10 connections stalled, expected %v", timeout, stalledCount, expected)
		}
	}
}
