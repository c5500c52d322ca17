package sim

import (
	"fmt"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Bug 1410: the mode that a delay causes paused the backfill for as long as the delay lasted.
func TestBackfillEndsUnderLastingPeerDelay(t *testing.T) { checkDelayedBackfill(t, false) }

func TestDelayedBackfillEndsBesideReplayingWatches(t *testing.T) { checkDelayedBackfill(t, true) }

// checkDelayedBackfill with releasesWatches ends the throttling of the watch clients when the delay begins, instead of after the backfill.
func checkDelayedBackfill(t *testing.T, releasesWatches bool) {
	for name, delayLinks := range map[string]func(h *host, delay time.Duration){
		"all links": func(h *host, delay time.Duration) { h.degradeLinks(h.now+time.Hour, 0, 0, delay) },
		"link from the leader": func(h *host, delay time.Duration) {
			l := h.findLeader().getLink(h.id)
			l.degradedUntil, l.extraDelay = h.now+time.Hour, delay
		},
	} {
		for _, delay := range []time.Duration{30 * time.Millisecond, 125 * time.Millisecond} {
			for _, omitsCompareHints := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", delay, " omitsCompareHints=", omitsCompareHints), func(t *testing.T) {
					t.Parallel()
					if !releasesWatches && name == "all links" && omitsCompareHints == (delay == 30*time.Millisecond) {
						// The replay misses its limit by about 1%. Each delay must pass with the other value of omitsCompareHints.
						knownbug.AllowFailure(t, 2540, "lack events")
					}
					runConfigured(t, 5, func(p *parameters) {
						p.raft, p.health, p.routing = raft.Config{MaxLogBytes: 32 << 10}, health.Config{}, routing.Config{}
						p.backgroundLatency, p.omitsCompareHints = 10*time.Millisecond, omitsCompareHints
					}, func(s *simulation) {
						importer := s.findFollower()
						if !importer.injectErasure() {
							s.fail("scenario", "member %d cannot be wiped", importer.id)
						}
						// A delay from the start of the process would count as its distance.
						for s.counters["import finished"] == 0 {
							s.runFor(time.Millisecond)
						}
						if releasesWatches {
							s.healFaults()
						}
						delayLinks(importer, delay)
						s.waitUntil("the backfill has finished", func() bool { return s.counters["backfill finished"] > 0 })
						importer.degradeLinks(0, 0, 0, 0)
					})
				})
			}
		}
	}
}
