package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestRebootsBesideSlowVoterNeedNoOperator(t *testing.T) {
	for _, slowness := range []fault{
		{"no entries", func(h *host) bool {
			for _, peer := range h.hosts {
				peer.getLink(h.id).channelStalledUntil = h.now + time.Hour
			}
			return true
		}},
		{"long round trip", func(h *host) bool {
			h.degradeLinks(h.now+time.Hour, 0, 0, 200*time.Millisecond)
			return true
		}},
	} {
		for _, size := range []struct{ voterCount, rebootCount int }{{3, 1}, {3, 3}, {5, 2}, {5, 5}} {
			t.Run(fmt.Sprintf("%s/%+v", slowness.name, size), func(t *testing.T) {
				configure := func(p *parameters) { p.initialCopyLimit = new(raft.AnyCopies) }
				runConfigured(t, size.voterCount, configure, func(s *simulation) {
					slow := s.findFollower()
					slowness.inject(slow)
					s.runFor(time.Second)
					others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == slow })
					for _, h := range append(others, slow)[:size.rebootCount] {
						h.injectPowerLoss()
					}
					s.runFor(time.Second)
					start := s.now
					s.waitUntil("a write and a read have succeeded", func() bool { return min(s.workload.lastWriteAt, s.workload.lastReadAt) > start })
				})
			})
		}
	}
}
