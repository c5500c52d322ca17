package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
)

// The tests of this file script the cases that the random runs exclude, or exempt from a liveness check.

// This is the loss that canLoseData excludes during a membership change.
func TestErasureWhileAVoterIsAddedNeedsNoOperator(t *testing.T) {
	for _, isAddedDown := range []bool{true, false} {
		for _, delay := range []time.Duration{0, 3 * time.Millisecond, 30 * time.Millisecond, time.Second} {
			counters := runConfigured(t, 3, func(p *parameters) { p.holdProbability = 0 }, func(s *simulation) {
				leader, erased, added := s.findLeader(), s.findFollower(), s.addJoiner()
				if isAddedDown {
					added.crashPermanently()
				}
				leader.replica.ChangeMembership(raft.Change{Type: raft.ChangeAdd, Member: added.describeMember()}, func(replica.Response, error) {})
				leader.finishStep()
				s.runFor(delay)
				erased.replaceDisk(vfs.NewMemory(), corruption{isLost: true})
				leader.injectCrash()
			})
			if count := counters["operator accepted disks"] + counters["operator accepted old disks"]; count > 0 {
				t.Errorf("isAddedDown=%t delay=%v: the operator accepted disks %d times", isAddedDown, delay, count)
			}
		}
	}
}
