package raft

import (
	"fmt"
	"testing"
	"time"
)

// overwrittenLog has a minority whose logs end with an uncommitted entry, and a majority that has committed another term there.
type overwrittenLog struct {
	*testCluster
	minority, majority []*testNode
	uncommitted        LogEnd
	restore            func(...*testNode)
	commitCount        int
}

func newOverwrittenLog(t *testing.T, voterCount int) overwrittenLog {
	c := newClusterForJumps(t, voterCount, Config{})
	c.name += fmt.Sprintf(" voters=%d", voterCount)
	c.runFor(100 * time.Millisecond)
	leader := c.getLeader()
	others := c.getOtherNodes(leader)
	s := overwrittenLog{testCluster: c, minority: append([]*testNode{leader}, others[:voterCount/2-1]...), majority: others[voterCount/2-1:]}
	c.crash(s.majority...)
	if err := c.propose(leader, 10); err != nil {
		c.failf("Propose returned %v", err)
	}
	c.runFor(50 * time.Millisecond)
	s.uncommitted = leader.core.log.getEnd()
	c.crash(s.minority...)
	s.restore, s.commitCount, c.packets = c.copyDisks(), len(c.committed), nil
	c.start(s.majority...)
	c.commitCommand()
	c.runFor(100 * time.Millisecond)
	return s
}

// rollBack stops all voters, and returns their disks to the time before the majority's term.
func (s overwrittenLog) rollBack() {
	s.restore(s.nodes...)
	s.cutPower(s.nodes...)
	s.forgetCommitsAfter(s.commitCount)
	s.packets = nil
}

func (s overwrittenLog) requireDiscarded() {
	s.commitCommand()
	s.waitUntilPromoted(s.nodes...)
	for _, entry := range s.committed {
		if (LogEnd{entry.Index, entry.Term}) == s.uncommitted {
			s.failf("the recovery has committed the overwritten entry %+v", s.uncommitted)
		}
	}
}

// Bug 104.
func TestRecoveryCommitsNoEntryThatALostTermHasOverwritten(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		s := newOverwrittenLog(t, voterCount)
		// A second rollback has the same copies, and the records of the first recovery.
		for range 2 {
			s.rollBack()
			s.start(s.nodes...)
			s.requireDiscarded()
		}
	}
}

func TestOwnRecordDiscardsOverwrittenEntry(t *testing.T) {
	s := newOverwrittenLog(t, 3)
	s.start(s.minority...)
	s.waitUntilPromoted(s.nodes...)
	s.rollBack()
	for _, node := range s.majority {
		node.termStarts = nil
	}
	s.start(s.nodes...)
	s.requireDiscarded()
}

func TestTermStartDiscardsOnlyUncommittedEntriesThatItExcludes(t *testing.T) {
	s := newOverwrittenLog(t, 3)
	s.rollBack()
	node, end := s.minority[0], s.uncommitted
	for _, test := range []struct {
		start       RecoveryEntry
		isDiscarded bool
	}{
		{RecoveryEntry{end.Index, end.Term + 1, end.Term}, true},
		{RecoveryEntry{end.Index + 1, end.Term + 1, end.Term}, false},
		{RecoveryEntry{end.Index, end.Term, end.Term - 1}, false},
		{RecoveryEntry{end.Index, end.Term + minSkippedTerms, end.Term}, false},
		// This member knows that another entry is committed there.
		{RecoveryEntry{2, end.Term + 1, end.Term}, false},
	} {
		s.restore(node)
		node.termStarts = []RecoveryEntry{test.start}
		s.start(node)
		if actual := node.core.log.getEnd(); (actual != end) != test.isDiscarded {
			t.Errorf("%+v: the log ends at %+v, and ended at %+v", test, actual, end)
		}
	}
}
