package sim

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
)

func TestFailoverIsFastIfOnlyACordonedVoterHasTheLog(t *testing.T) {
	runSeeded(t, 1, 3, func(p *parameters) {
		p.raft, p.health, p.routing, p.requestTimeout, p.maxBatchDelay = raft.Config{}, health.Config{}, routing.Config{}, 0, 0
		p.stepLatency, p.linkLatency, p.requestInterval = 100*time.Microsecond, 200*time.Microsecond, 40*time.Millisecond
	}, func(s *simulation) {
		s.runFor(3 * time.Second) // The backoff after the first election ends.
		leader := s.findLeader().host
		followers := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == leader })
		cordoned, distant := followers[0], followers[1]
		s.commitChange(raft.Change{Type: raft.ChangeCordon, Member: raft.Member{ID: cordoned.id, Placement: raft.Placement{IsCordoned: true}}})
		s.runFor(time.Second)
		// The last write reaches only the cordoned voter.
		s.cutLink(leader, distant, time.Hour)
		leader.measureCommit(20 * time.Millisecond)
		leader.crashPermanently()
		if duration := distant.measureCommit(5 * time.Second); duration > 250*time.Millisecond {
			t.Errorf("the failover beside a cordoned voter took %v, expected at most 250 ms", duration)
		}
		s.healFaults()
	})
}
