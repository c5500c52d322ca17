package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// Of five voters, one is cut off and two have rebooted, so with a limit of one copy every quorum includes the leader until they are promoted.
func TestSlowLeaderBesideUnverifiedDisksIsReplaced(t *testing.T) {
	configure := func(p *parameters) {
		p.raft.MaxLogBytes, p.raft.MaxUnsyncedBytes, p.raft.MaxInflightBytes, p.maxValueBytes = 8<<20, 8<<20, 2048, 1500
		p.initialCopyLimit = new(raft.NewCopyLimit(1))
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

func TestStuckLeaderBesideMinimumBuffersStepsDown(t *testing.T) {
	configure := func(p *parameters) {
		p.raft.MaxUnsyncedBytes, p.raft.MaxInflightBytes, p.routing.HoldDown = 32<<10, 32<<10, time.Minute
	}
	runConfigured(t, 3, configure, func(s *simulation) {
		leader := s.findFollower()
		s.parameters.raft.MaxUnsyncedBytes *= 32
		leader.killProcess()
		s.injectDuringHoldDown(leader, func(end time.Duration) {
			for _, peer := range s.hosts {
				leader.getLink(peer.id).channelStalledUntil = end
			}
		})
		s.waitForSelfDemotion(leader)
	})
}

// Commits continue, but the entry that promotes the rebooted voter is behind a backlog.
func TestLeaderWhoseBacklogDelaysPromotionsStepsDown(t *testing.T) {
	configure := func(p *parameters) {
		p.raft.MaxLogBytes, p.raft.MaxUnsyncedBytes, p.raft.MaxInflightBytes, p.maxValueBytes = 8<<20, 8<<20, 1, 1500
		p.raft.ElectionTimeout, p.routing.HoldDown, p.initialCopyLimit = 0, time.Minute, new(raft.NewCopyLimit(1))
	}
	runConfigured(t, 5, configure, func(s *simulation) {
		leader := s.findFollower()
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
		s.injectDuringHoldDown(leader, func(end time.Duration) { leader.degradeLinks(end, 0, 0, 30*time.Millisecond) })
		s.runFor(3 * time.Second)
		for _, h := range others[:2] {
			h.injectPowerLoss()
			h.downUntil = s.now
		}
		s.waitUntil("the rebooted members follow the leader", func() bool {
			return !slices.ContainsFunc(others[:2], func(h *host) bool { return h.process == nil || h.process.status.Leader != leader.id })
		})
		s.faults.isPermanent = true
		others[2].injectIsolation()
		s.waitForSelfDemotion(leader)
	})
}

// injectDuringHoldDown gives leader a fault twice. The routing policy requests no handoff for the second, which is permanent.
func (s *simulation) injectDuringHoldDown(leader *host, injectUntil func(end time.Duration)) {
	s.moveLeader(leader)
	injectUntil(s.now + 3*time.Second)
	s.runFor(6 * time.Second)
	s.moveLeader(leader)
	injectUntil(s.now + time.Hour)
}

func (s *simulation) moveLeader(successor *host) {
	s.waitUntil("the successor leads", func() bool {
		leader := s.findLeader()
		if leader != nil && leader.host != successor {
			leader.replica.HandOff(successor.id, "the scenario asked for it")
		}
		return leader != nil && leader.host == successor
	})
	s.runFor(500 * time.Millisecond) // A sudden delay that begins after a second would not wait for the hold-down.
}

func (s *simulation) waitForSelfDemotion(former *host) {
	s.waitUntil("the leader has stepped down for lack of progress", func() bool {
		leader := s.findLeader()
		return leader != nil && leader.host != former && leader.status.LeaderChangeReason == raft.ReasonNoCommitProgress
	})
}
