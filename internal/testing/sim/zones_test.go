package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// runInZones runs script on five voters in three zones, of which the first has the higher priority and leads.
func runInZones(t *testing.T, script func(s *simulation, preferred []*host)) {
	configure := func(p *parameters) {
		p.raft, p.health, p.routing, p.requestTimeout = raft.Config{}, health.Config{}, routing.Config{HoldDown: 2 * time.Second}, 0
		p.zones, p.initialCopyLimit, p.requestInterval = [maxHosts]string{"a", "a", "b", "b", "c"}, new(raft.AnyCopies), 50*time.Millisecond
	}
	runConfigured(t, 5, configure, func(s *simulation) {
		for _, h := range s.hosts[:2] {
			s.commitChange(raft.Change{Type: raft.ChangeLeaderPriority, Member: raft.Member{ID: h.id, Placement: raft.Placement{LeaderPriority: 1}}})
		}
		s.waitUntil("zone a leads", s.isFirstZoneLeading)
		s.runFor(time.Second)
		script(s, s.hosts[:2])
	})
}

func (s *simulation) isFirstZoneLeading() bool {
	leader := s.findLeader()
	return leader != nil && s.parameters.zones[leader.id-1] == s.parameters.zones[0]
}

func TestSlowZoneCausesOneLeaderChangeUntilItRecovers(t *testing.T) {
	const faultDuration = 15 * time.Second
	for name, inject := range map[string]func(*host){
		"disk stalls": func(h *host) {
			for offset := time.Duration(0); offset < faultDuration; offset += 3 * time.Second {
				h.schedule(offset, func() { h.stalledUntil = h.now + time.Second })
			}
		},
		"packet loss": func(h *host) { h.degradeLinks(h.now+faultDuration, 0.3, 0, 0) },
		"delay":       func(h *host) { h.degradeLinks(h.now+faultDuration, 0, 0, 50*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInZones(t, func(s *simulation, preferred []*host) {
				leader, term := s.findLeader().host, s.findLeader().status.Term
				// The fault reaches the zone's other member after the handoff.
				inject(leader)
				s.runFor(time.Second)
				for _, h := range preferred {
					inject(h)
				}
				s.runFor(faultDuration)
				if changeCount := s.findLeader().status.Term - term; changeCount != 1 || s.isFirstZoneLeading() {
					t.Errorf("member %d leads after %d changes, expected one change to another zone", s.findLeader().id, changeCount)
				}
				s.runFor(health.DefaultHealthyWindow + 3*time.Second)
				s.waitUntil("zone a leads again", s.isFirstZoneLeading)
			})
		})
	}
}

func TestClusterRecoversIfOnlyCordonedMembersHaveTheLog(t *testing.T) {
	runInZones(t, func(s *simulation, preferred []*host) {
		for _, h := range preferred {
			s.commitChange(raft.Change{Type: raft.ChangeCordon, Member: raft.Member{ID: h.id, Placement: raft.Placement{IsCordoned: true}}})
		}
		s.waitUntil("another zone leads", func() bool { return s.findLeader() != nil && !s.isFirstZoneLeading() })
		s.runFor(time.Second)
		// Only the leader and the cordoned members get the latest writes.
		leader := s.findLeader().host
		for _, h := range s.hosts[2:] {
			for _, peer := range s.hosts {
				if h != leader {
					s.cutLink(h, peer, time.Second)
				}
			}
		}
		s.runFor(900 * time.Millisecond)
		s.faults.isPermanent = true
		leader.injectCrash()
		crashedAt := s.now
		s.waitUntil("writes resume under a member without a cordon", func() bool {
			return s.workload.lastWriteAt > crashedAt+time.Second && s.findLeader() != nil && !s.isFirstZoneLeading()
		})
	})
}
