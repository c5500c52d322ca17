package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func (s *simulation) setCopyLimit(limit raft.CopyLimit) {
	s.commitChange(raft.Change{Type: raft.ChangeCopyLimit, CopyLimit: limit})
}

// waitUntilRepaired runs the operator's command where status asks for it, which the erasure of one of two voters needs.
func (s *simulation) waitUntilRepaired(erased *host) {
	s.waitUntil("the wiped member is promoted", func() bool {
		if len(s.hosts) == 2 {
			s.acceptDisksIfSafe()
		}
		return !erased.corruption.isLost
	})
}

func TestTwoRolledBackDisksLoseNoWrite(t *testing.T) {
	for seed := uint64(1); seed <= 5; seed++ {
		counters := runSeeded(t, seed, 5, func(p *parameters) { p.initialCopyLimit = new(raft.AnyCopies) }, func(s *simulation) {
			s.findLeader().injectSeveralRollbacks()
			s.runFor(3 * time.Second)
		})
		if counters["two disks rolled back"] != 1 || counters["operator accepted disks"] > 0 {
			t.Errorf("seed %d: expected two rolled-back disks and no operator: %v", seed, counters)
		}
	}
}

func TestOperatorRecoversPowerLossBesideDeadMachine(t *testing.T) {
	for limit, needsOperator := range map[raft.CopyLimit]bool{raft.AnyCopies: true, raft.NewCopyLimit(1): false} {
		counters := runScripted(t, 5, func(s *simulation) {
			s.setCopyLimit(limit)
			s.runFor(time.Second)
			s.injectOnEach(1, (*host).injectPowerLoss)
			s.hosts[0].downUntil = s.now + time.Hour
			s.runFor(2 * time.Second)
			start := s.now
			s.waitUntil("a write has succeeded", func() bool {
				s.acceptDisksIfSafe()
				return s.workload.lastWriteAt > start
			})
		})
		if count := counters["operator accepted disks"]; count > 0 != needsOperator {
			t.Errorf("limit %v: the operator accepted disks %d times, expected needsOperator=%t", limit, count, needsOperator)
		}
	}
}
