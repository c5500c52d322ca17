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

// Bug 1600: the election after a power loss skips terms, and abandons no entry.
func TestImportAcrossPowerLossDiscardsNoKeys(t *testing.T) {
	for _, trigger := range []string{"before the import", "during the import", "leader and importer", "planned reboot"} {
		for seed := uint64(1); seed <= 3; seed++ {
			t.Run(fmt.Sprintf("%s/%d", trigger, seed), func(t *testing.T) {
				configure := func(p *parameters) {
					p.initialCopyLimit, p.keyCount, p.linkLatency = new(raft.AnyCopies), 200, 15*time.Millisecond
				}
				counters := runSeeded(t, seed, 3, configure, func(s *simulation) {
					importer := s.findFollower()
					importer.injectCrash()
					importer.downUntil = s.now + 5*time.Second
					s.runFor(5*time.Second - time.Millisecond)
					clear(s.counters)
					if trigger != "before the import" {
						hasSyncedChunk := func() bool {
							p := importer.process
							return p != nil && p.machine.IsImporting() && p.storage.IsTransferDurable()
						}
						// The whole import can fit between two polls of waitUntil.
						for deadline := s.now + progressTimeout; !hasSyncedChunk(); s.runFor(time.Millisecond) {
							if s.now >= deadline {
								s.fail("scenario", "the import has not synced a chunk after %v", progressTimeout)
							}
						}
					}
					leader := s.findLeader().host
					for _, h := range s.hosts[:3] {
						if trigger == "planned reboot" {
							h.injectCleanReboot()
						} else if trigger != "leader and importer" || h == leader || h == importer {
							h.injectPowerLoss()
						}
					}
					s.runFor(3 * time.Second)
				})
				if counters["import finished"] == 0 || counters["import discarded its keys"] > 0 {
					t.Errorf("expected an import that discards no keys: %v", counters)
				}
			})
		}
	}
}
