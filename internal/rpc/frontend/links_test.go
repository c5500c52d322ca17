package frontend

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestLinkHistory(t *testing.T) {
	type period struct {
		segments, losses uint32
		isStalled        bool
	}
	burst := []period{{20, 6, false}, {20, 6, false}}
	for name, test := range map[string]struct {
		periods []period
		isSlow  bool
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
			now = now.Add(SampleInterval)
			sample = linkSample{segmentCount: sample.segmentCount + p.segments, lossCount: sample.lossCount + p.losses, isStalled: p.isStalled}
			link.observe(now, sample)
		}
		if link.isSlow() != test.isSlow {
			t.Errorf("%s: isSlow is %v", name, link.isSlow())
		}
	}
}

func TestAddedDelayMakesALinkSlow(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		var link sampledLink
		for period := range uint32(3) {
			link.observe(time.Unix(0, 0).Add(time.Duration(period)*SampleInterval), linkSample{segmentCount: 80 * period, isDelayed: isDelayed})
		}
		if link.isSlow() != isDelayed {
			t.Errorf("isDelayed=%v: isSlow is %v", isDelayed, link.isSlow())
		}
	}
}

func TestSlowShareIgnoresAMinorityOfNetworks(t *testing.T) {
	type network struct {
		firstByte               byte
		slowCount, healthyCount int
	}
	for name, test := range map[string]struct {
		networks      []network
		expectedShare float64
	}{
		"the only network":              {[]network{{10, 6, 2}}, 0.75},
		"one of many clients":           {[]network{{10, 1, 40}}, 0},
		"one of two networks":           {[]network{{10, 8, 0}, {10, 0, 2}}, 0},
		"one large network":             {[]network{{10, 50, 0}, {10, 0, 2}, {10, 0, 2}}, 0},
		"most networks":                 {[]network{{10, 2, 2}, {10, 1, 2}, {10, 2, 0}, {10, 0, 1}}, 0.5},
		"the only network and loopback": {[]network{{10, 4, 0}, {127, 0, 20}}, 1},
		"only loopback":                 {[]network{{127, 4, 4}}, 0.5},
	} {
		var links []sampledLink
		for index, n := range test.networks {
			prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{n.firstByte, 0, byte(index), 0}), 24)
			for i := range n.slowCount + n.healthyCount {
				link := sampledLink{linkHistory: linkHistory{network: prefix}}
				if i < n.slowCount {
					link.slowPeriodCount = minSlowPeriods
				}
				links = append(links, link)
			}
		}
		if share := computeSlowShare(links); share != test.expectedShare {
			t.Errorf("%s: share=%v, expected %v", name, share, test.expectedShare)
		}
	}
}
