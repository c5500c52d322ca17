package raft

import (
	"testing"
	"time"
)

// One voter has rebooted and a minority less one is down, so every quorum includes the leader.
func TestStalledLeaderBesideUnverifiedDiskIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range uint64(10) {
			c, leader := newRunningCluster(t, voterCount, seed, Config{})
			others := c.getOtherNodes(leader)
			c.crash(others[1 : voterCount/2]...)
			c.block(func(m *Message) bool { return m.From == leader.id && !m.IsDatagram() })
			c.cutPower(others[0])
			c.start(others[0])
			c.runWithLoad(100*time.Millisecond, 100)
			c.waitUntilPromoted(others[0])
			c.commitCommand()
		}
	}
}

// Of the running voters, only the former leader has a committed entry, of its own term or of the previous one.
func TestFormerLeaderElectsNoLogWithoutCommittedEntry(t *testing.T) {
	for _, isOwnTerm := range []bool{true, false} {
		s := newCopyScenario(t, 1, Config{})
		s.start(s.lagging)
		if isOwnTerm {
			s.waitUntilPromoted(s.lagging)
			s.start(s.restored)
			s.waitUntilPromoted(s.restored)
			s.runFor(50 * time.Millisecond)
			restore := s.copyDisks()
			s.crash(s.lagging)
			s.commitCommand()
			restore(s.restored)
			s.cutPower(s.restored)
			s.packets = nil
			s.start(s.lagging)
		} else {
			s.crash(s.current)
			s.current.disk.commitHint = 0
			s.start(s.current)
		}
		s.route = func(m *Message) time.Duration {
			if m.Type == MessageAppend {
				return -1
			}
			// Only the election restriction protects the entry: no message shows that the copy is old.
			if m.From == s.current.id {
				m.DurableIndex, m.CommitIndex = 0, 0
			}
			return 0
		}
		s.start(s.restored)
		s.runWithLoad(300*time.Millisecond, 0)
		s.runUntil("the leader votes without its uncommitted entries", 5*time.Second, func() bool {
			return s.current.core.election.getVoteLogEnd() != s.current.core.log.getEnd()
		})
		// checkLeader fails the test if another member wins.
		s.runFor(5 * time.Second)
		s.heal()
		s.waitUntilPromoted(s.nodes...)
	}
}
