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
			now = now.Add(LossSampleInterval)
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
			now := time.Unix(0, 0).Add(time.Duration(period) * LossSampleInterval)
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
		if isLocal := summarizeLinks(links).IsLocalFault(test.hasPeerLoss); isLocal != test.isLocal {
			t.Errorf("%s: isLocalFault is %v", name, isLocal)
		}
	}
}
