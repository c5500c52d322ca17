package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The tests of this file script the cases that the random runs exclude, or exempt from a liveness check.

func TestCompareOfLostValueStopsNoWrites(t *testing.T) { runCompareOfLostValue(t, false) }

// checkMajorityLiveness exempts this case through waitsForLostValue.
func TestCompareOfLostValueStopsNoWritesWhileAMemberIsDown(t *testing.T) {
	knownbug.ExpectFailure(t, 120, "no write at member")
	runCompareOfLostValue(t, true)
}

// runCompareOfLostValue damages every copy of a value, commits a compare of it, and restarts all members before they apply that.
func runCompareOfLostValue(t *testing.T, isMemberDown bool) {
	runConfigured(t, 3, func(p *parameters) { p.keyCount, p.raft.MaxLogBytes, p.holdProbability = 48, 8<<20, 0 }, func(s *simulation) {
		var segments [][]segmentFile
		s.waitUntil("a current value can be damaged", func() bool {
			var values [][]byte
			segments, values = s.listDamageableValues()
			for _, current := range s.oracle.model.readRange([]byte(firstKey), []byte(endKey), s.oracle.model.revision) {
				if containsValue(values, current.Value) {
					s.faults.values.lost = append(s.faults.values.lost, current.Value)
				}
			}
			return len(s.faults.values.lost) > 0
		})
		s.workload.isPaused = true
		for i, h := range s.hosts {
			h.process.applier.starvedUntil, h.process.maintenance.starvedUntil = s.now+time.Hour, s.now+time.Hour
			for _, value := range s.faults.values.lost {
				s.damageValue(segments[i], value)
			}
		}
		leader := s.findLeader()
		leader.submitCompares()
		s.runFor(100 * time.Millisecond)
		absent := s.findFollower()
		for _, h := range s.hosts {
			h.killProcess()
			h.downUntil = 0
		}
		if isMemberDown {
			absent.crashPermanently()
		}
		s.waitUntil("the former leader runs", func() bool { return leader.process != nil })
		leader.measureCommit(progressTimeout)
		s.workload.isPaused = false
	})
}

// This is the loss that canLoseData excludes during a membership change.
func TestWipeWhileAVoterIsAddedNeedsNoOperator(t *testing.T) {
	for _, isAddedDown := range []bool{true, false} {
		for _, delay := range []time.Duration{0, 3 * time.Millisecond, 30 * time.Millisecond, time.Second} {
			counters := runConfigured(t, 3, func(p *parameters) { p.holdProbability = 0 }, func(s *simulation) {
				leader, wiped, added := s.findLeader(), s.findFollower(), s.addJoiner()
				if isAddedDown {
					added.crashPermanently()
				}
				leader.replica.ChangeMembership(raft.Change{Type: raft.ChangeAdd, Member: added.describeMember()}, func(replica.Answer, error) {})
				leader.finishStep()
				s.runFor(delay)
				wiped.replaceDisk(vfs.NewMemory(), damage{isLost: true})
				leader.injectCrash()
			})
			if count := counters["operator accepted disks"] + counters["operator accepted old disks"]; count > 0 {
				t.Errorf("isAddedDown=%t delay=%v: the operator accepted disks %d times", isAddedDown, delay, count)
			}
		}
	}
}
