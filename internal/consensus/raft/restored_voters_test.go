package raft

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// rollbackScenario has voters that can return to copies of their stopped disks, and a learner that keeps its disk.
type rollbackScenario struct {
	*testCluster
	voters      []*testNode
	learner     *testNode
	restore     func(...*testNode)
	commitCount int
}

func newRollbackScenario(t *testing.T, voterCount int, config Config) rollbackScenario {
	c := newClusterForJumps(t, voterCount, config)
	c.name += fmt.Sprintf(" voters=%d max_version=%d", voterCount, config.MaxVersion)
	s := rollbackScenario{testCluster: c, learner: c.addLearners(1)[0], voters: c.nodes[:voterCount]}
	c.crash(s.voters...)
	s.restore, s.commitCount = c.copyDisks(), len(c.committed)
	return s
}

// commitAbandonedHistory starts the voters, and returns their last entry once the learner has applied it.
func (s rollbackScenario) commitAbandonedHistory() LogEnd {
	s.start(s.voters...)
	s.commitCommand()
	s.runWithLoad(200*time.Millisecond, 100)
	s.runFor(3 * time.Second)
	s.waitUntilApplied(s.learner)
	return s.getLeader().core.log.getEnd()
}

// rollBack starts the voters from the copies, and commits load for duration.
func (s rollbackScenario) rollBack(duration time.Duration) {
	s.restore(s.voters...)
	s.cutPower(s.voters...)
	s.forgetCommitsAfter(s.commitCount)
	s.packets = nil
	s.start(s.voters...)
	s.commitCommand()
	s.runWithLoad(duration, 100)
}

func TestRestoredVotersRepeatNoTermAndStopLearnerWithAbandonedEntries(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		for _, maxVersion := range []version.Cluster{version.Cluster3, version.MaxCluster} {
			// The new log is shorter than the abandoned one, or longer and trimmed.
			for _, duration := range []time.Duration{0, time.Second} {
				for _, beginsWithReboot := range []bool{false, true} {
					s := newRollbackScenario(t, voterCount, Config{MaxVersion: maxVersion, MaxLogBytes: 10_000})
					if beginsWithReboot {
						s.cutPower(s.voters...)
					}
					abandoned := s.commitAbandonedHistory()
					s.learner.isPaused = true
					s.rollBack(duration)
					term := s.getLeader().core.term
					if term <= abandoned.Term || s.learner.core.IsCoveredByReadIndex(term) {
						s.failf("term %d follows the abandoned term %d, and the learner would use its read index", term, abandoned.Term)
					}
					s.packets, s.learner.isPaused = nil, false
					s.runUntil("the learner stops", 2*time.Second, func() bool { return errors.Is(s.learner.core.failure, ErrCommittedConflict) })
				}
			}
		}
	}
}

func TestErasedVoterRejectsSourceWithHistoryThatRestoredVotersAbandoned(t *testing.T) {
	for _, maxVersion := range []version.Cluster{version.Cluster3, version.MaxCluster} {
		s := newRollbackScenario(t, 3, Config{MaxVersion: maxVersion, MaxLogBytes: 10_000})
		abandoned := s.commitAbandonedHistory()
		s.learner.isPaused = true
		s.rollBack(time.Second)
		erased := s.voters[0]
		s.erase(erased)
		s.start(erased)
		s.runUntil("the import is due", 2*time.Second, func() bool { return erased.core.Status().NeedsSnapshot })
		if kept := s.getLeader().core.log.getEnd(); !erased.core.IsAbandoned(abandoned) || erased.core.IsAbandoned(kept) {
			s.failf("expected that %+v is abandoned, and %+v is not", abandoned, kept)
		}
	}
}

func TestLearnerFollowsVotersAcrossPowerLosses(t *testing.T) {
	s := newRollbackScenario(t, 3, Config{})
	s.start(s.voters...)
	for range maxEarlierRecoveries + 3 {
		s.reboot(0, s.voters...)
		s.commitCommand()
		s.waitUntilApplied(s.learner)
	}
}

func TestCampaignWithoutSkippedTermsNeedsVerifiedMajority(t *testing.T) {
	c, leader := newRunningCluster(t, 3, 1, Config{})
	term, voters := leader.core.term, c.getOtherNodes(leader)
	c.block(func(m *Message) bool { return m.Type == MessageVoteRequest })
	c.reboot(0, leader)
	c.runUntil("a verified majority grants a poll", time.Second, func() bool {
		if voters[1].core.role == RoleCandidate {
			voters[0], voters[1] = voters[1], voters[0]
		}
		return voters[0].core.role == RoleCandidate
	})
	c.reboot(0, voters[1])
	c.heal()
	c.commitCommand()
	if newTerm := c.getLeader().core.term; !MaySpanRecovery(term, newTerm) {
		c.failf("term %d follows term %d, expected that it skips terms", newTerm, term)
	}
}

// Bug 1601: after quick reboots, the terms of a rollback do not exceed the abandoned term by minSkippedTerms.
func TestLearnerUsesNoReadIndexOfRollbackNearAbandonedTerm(t *testing.T) {
	s := newRollbackScenario(t, 3, Config{})
	s.cutPower(s.voters...)
	abandoned, learner := s.commitAbandonedHistory(), s.learner.core
	if !learner.IsCoveredByReadIndex(abandoned.Term) {
		s.failf("the learner accepts no read index of its own term %d", abandoned.Term)
	}
	for _, sourceTerm := range []uint64{abandoned.Term - minSkippedTerms, abandoned.Term - 1, abandoned.Term + 1} {
		if learner.IsCoveredByReadIndex(sourceTerm) {
			t.Errorf("the learner of term %d would use a read index of term %d", abandoned.Term, sourceTerm)
		}
	}
	learner.election.enterTerm(abandoned.Term + 1)
	if learner.IsCoveredByReadIndex(learner.term) {
		t.Errorf("the learner would use a read index of term %d before its log has matched that leader's", learner.term)
	}
}

func TestLearnerUsesReadIndexOfNextLeaderAfterPowerLoss(t *testing.T) {
	s := newRollbackScenario(t, 3, Config{})
	s.cutPower(s.voters...)
	previousTerm, learner := s.commitAbandonedHistory().Term, s.learner.core
	s.crash(s.getLeader())
	var uncoveredRoute uint64
	s.runUntil("the learner accepts a read index of the next term", 2*time.Second, func() bool {
		isCovered := learner.term > previousTerm && learner.IsCoveredByReadIndex(learner.term)
		if !isCovered {
			uncoveredRoute = learner.Status().FeedRoute
		}
		return isCovered
	})
	if learner.Status().FeedRoute == uncoveredRoute {
		t.Errorf("FeedRoute = %d, expected a rise that repeats the learner's queries", uncoveredRoute)
	}
}

// Bug 1700: a term that is ahead of the clock can exceed that of a later rollback.
func TestQuickRebootsKeepTermBehindClock(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := newClusterForJumps(t, voterCount, Config{})
		startTime := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
		for _, node := range c.nodes {
			node.startTime = startTime
		}
		for range 10 {
			previousTerm := c.getLeader().core.term
			c.cutPower(c.nodes...)
			c.start(c.nodes...)
			c.commitCommand()
			c.waitUntilPromoted(c.nodes...)
			if term, clock := c.getLeader().core.term, uint64(startTime.Add(c.now).UnixMicro()); term > clock || !MaySpanRecovery(previousTerm, term) {
				c.failf("term %d follows term %d at the clock %d, expected a skip to at most the clock", term, previousTerm, clock)
			}
		}
	}
}

// A founder that starts late has only the backup's entry, and must keep its keys if it has to import.
func TestFirstElectionAfterRestoreIsRecordedRecoveryAtClock(t *testing.T) {
	clock, restored := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC), LogEnd{1, 1}
	core := New(Config{
		ID: 1, Incarnation: 1, IsInitialMember: true, InitialConfiguration: &Configuration{Version: version.MaxCluster, Members: []Member{{ID: 1}}},
		Random: rand.New(rand.NewPCG(1, 2)), ReadWallClock: func() time.Time { return clock },
	}, Restored{Applied: Position{Index: restored.Index, Term: restored.Term}}, 0)
	core.ReportSynced(core.TakeOutput().WriteID)
	status := core.Status()
	if status.Role != RoleLeader || status.Term < uint64(clock.UnixMicro()) || !status.Configuration.HasRecoveryThatKept(restored) {
		t.Errorf("role=%v term=%d configuration=%+v, expected a leader in the term of its clock, and a recovery entry", status.Role, status.Term, status.Configuration)
	}
}
