package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Of five voters, one is cut off and two have rebooted, so every quorum includes the leader until they are promoted.
func TestSlowLeaderBesideUnverifiedDisksIsReplaced(t *testing.T) {
	configure := func(p *parameters) {
		p.raft.MaxLogBytes, p.raft.MaxUnsyncedBytes, p.raft.MaxInflightBytes, p.maxValueBytes = 8<<20, 8<<20, 2048, 1500
	}
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSeeded(t, seed, 5, configure, func(s *simulation) {
				leader := s.findLeader().host
				others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
				for _, h := range others[:2] {
					h.injectPowerLoss()
					h.downUntil = s.now
				}
				s.faults.isPermanent = true
				others[2].injectIsolation()
				leader.degradeLinks(s.drawEnd(), 0.3, 0, 150*time.Millisecond)
				start := s.now
				s.waitUntil("another member leads, and both rebooted ones serve", func() bool {
					current := s.findLeader()
					return current != nil && current.host != leader && s.workload.lastWriteAt > start &&
						!slices.ContainsFunc(others[:2], func(h *host) bool { return h.process == nil || !h.process.isServing() })
				})
				t.Logf("recovered after %v", s.now-start)
			})
		})
	}
}
