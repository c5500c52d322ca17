package sim

import (
	"testing"
	"time"

	"steadykv/internal/raft"
	"steadykv/internal/replica"
)

// runScripted runs script on a loaded cluster without random faults or client
// compactions, and then checks convergence. It returns the counters.
func runScripted(t *testing.T, founderCount int, script func(*simulation)) map[string]int {
	t.Helper()
	result := runScenario(1, Options{}, func(s *simulation) {
		p := &s.parameters
		p.founderCount, p.raft.MaxLogBytes, p.chunkBytes, p.triggerProbability = founderCount, 32<<10, 256, 0
		p.keyCount, p.maxValueBytes, p.requestInterval, p.compactionInterval = 12, 300, 8*time.Millisecond, 1000*time.Hour
		p.applyLatency, p.backgroundLatency, p.syncLatency, p.linkLatency = time.Microsecond, 2*time.Millisecond, time.Millisecond, time.Millisecond
		s.foundCluster()
		s.startWorkload()
		s.runFor(4 * time.Second)
		script(s)
		s.checkConvergence()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result.Counters
}

func (s *simulation) waitUntil(description string, isDone func() bool) {
	s.runUntil("scenario", progressTimeout, func() string {
		if isDone() {
			return ""
		}
		return "still waiting until " + description
	})
}

func TestHistoryThatNoMemberHasIsCompacted(t *testing.T) {
	counters := runScripted(t, 2, func(s *simulation) {
		for _, h := range s.hosts {
			if !h.injectWipe() {
				s.fail("scenario", "member %d cannot be wiped", h.id)
			}
			s.waitUntil("the wiped member is promoted", func() bool { return !h.damage.isLost })
		}
	})
	if counters["lost history compacted"] == 0 {
		t.Errorf("no history was lost: %v", counters)
	}
}

func (s *simulation) commitChange(change raft.Change) {
	s.waitUntil("the change is committed", func() bool {
		if leader := s.findLeader(); leader != nil {
			leader.replica.ChangeMembership(change, func(replica.Answer, error) {})
		}
		return change.IsReflectedIn(s.oracle.configuration)
	})
}

func TestMemberImportsAfterAllItsPeersWereReplaced(t *testing.T) {
	counters := runScripted(t, 3, func(s *simulation) {
		absent := s.hosts[0]
		s.faults.isPermanent = true
		absent.injectCrash()
		for _, replaced := range s.hosts[1:3] {
			added := s.addJoiner()
			member := added.describeMember()
			member.IsLearner = true
			s.commitChange(raft.Change{Type: raft.ChangeAdd, Member: member})
			s.commitChange(raft.Change{Type: raft.ChangePromote, Member: member})
			s.commitChange(raft.Change{Type: raft.ChangeRemove, Member: replaced.describeMember()})
		}
		s.runFor(2 * time.Second)
		clear(s.counters)
	})
	if counters["import finished"] == 0 {
		t.Errorf("the absent member needed no import: %v", counters)
	}
}
