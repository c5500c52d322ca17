package sim

import (
	"math"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// Bug 1171: the leader and one follower store an uncommitted entry and then become stale, while the other three lose power.
func TestOperatorRecoversBesideTwoStaleDisksWithTheLongestLog(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		leader := s.findLeader().host
		staleHosts := []*host{leader, s.getHost(leader.id%5 + 1)}
		for _, h := range s.hosts {
			if h != staleHosts[0] && h != staleHosts[1] {
				h.losePower()
				h.downUntil = s.now + time.Second
			}
		}
		leader.proposeHashCheck()
		s.runFor(500 * time.Millisecond)
		for _, h := range staleHosts {
			h.killProcess()
			h.marker, h.corruption = storage.MarkerValue{Term: math.MaxUint64}, corruption{isLost: true}
		}
		s.runFor(time.Second)
	})
}

// Bug 2543: all lose power while the leader's removal is uncommitted, and a follower returns with an earlier disk.
func TestOperatorRecoversBesideACopyWhileARemovalIsPending(t *testing.T) {
	counters := runScripted(t, 5, func(s *simulation) {
		s.faults.changesMembership = true
		leader := s.findLeader()
		copied := s.getHost(leader.id%5 + 1)
		backup := copied.disk.Clone()
		s.runFor(time.Second)
		leader.replica.ChangeMembership(raft.Change{Type: raft.ChangeRemove, Member: leader.describeMember()}, func(replica.Response, error) {})
		for leader.status.Configuration.IsVoter(leader.id) {
			s.runFor(10 * time.Microsecond)
		}
		for _, h := range s.hosts {
			if h != leader.host {
				h.losePower()
				h.downUntil = s.now + time.Second
			}
		}
		s.runFor(50 * time.Millisecond)
		leader.losePower()
		copied.installDisk(backup)
		copied.corruption = corruption{isLost: true, isUndetected: true}
		s.runFor(2 * time.Second)
	})
	if counters["operator accepted disks beside a copy"] == 0 {
		t.Error("the cluster recovered without the operator")
	}
}
