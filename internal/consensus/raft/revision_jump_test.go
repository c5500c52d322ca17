package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// newClusterForJumps returns a running cluster at the highest version that template allows.
func newClusterForJumps(t *testing.T, voterCount int, template Config) *testCluster {
	c, leader := newRunningCluster(t, voterCount, 1, template)
	c.runUntil("the version rises", time.Second, func() bool {
		return leader.core.members.getCommitted().GetVersion() == template.WithDefaults().MaxVersion
	})
	c.commitCommand()
	return c
}

// listJumps commits a command, and returns the jumps of all committed entries.
func (c *testCluster) listJumps() (jumps []RevisionJump) {
	c.commitCommand()
	for index, entry := range c.committed {
		configuration, err := DecodeConfiguration(entry.Data)
		if entry.Type != EntryConfiguration || err != nil || configuration.RevisionJump.Index != entry.Index {
			continue
		}
		if c.committed[index-1].Term == entry.Term {
			c.failf("the jump at index %d is not the first entry of term %d", entry.Index, entry.Term)
		}
		jumps = append(jumps, configuration.RevisionJump)
	}
	return jumps
}

func TestRevisionJumpsExactlyWithoutVerifiedMajority(t *testing.T) {
	for _, test := range []struct {
		voterCount, rebootedCount int
		maxVersion                version.Cluster
		expectsJump               bool
	}{
		{1, 0, version.Cluster4, false}, {1, 1, version.Cluster4, true},
		{2, 0, version.Cluster4, false}, {2, 2, version.Cluster4, true},
		{3, 0, version.Cluster4, false}, {3, 1, version.Cluster4, false}, {3, 2, version.Cluster4, true},
		{5, 2, version.Cluster4, false}, {5, 3, version.Cluster4, true}, {5, 5, version.Cluster4, true},
		{3, 3, version.Cluster3, false},
	} {
		c := newClusterForJumps(t, test.voterCount, Config{MaxVersion: test.maxVersion})
		c.crash(c.nodes...)
		c.cutPower(c.nodes[:test.rebootedCount]...)
		if !test.expectsJump && test.maxVersion == version.Cluster4 {
			// The verified voters elect the leader.
			c.start(c.nodes[test.rebootedCount:]...)
			c.commitCommand()
			c.start(c.nodes[:test.rebootedCount]...)
		} else {
			c.start(c.nodes...)
		}
		if jumps := c.listJumps(); len(jumps) > 0 != test.expectsJump {
			t.Errorf("%+v: the jumps are %v", test, jumps)
		}
	}
}

func TestRecoveryJumpsWithClockThatWasCorrectedAfterStart(t *testing.T) {
	c := newClusterForJumps(t, 3, Config{})
	c.cutPower(c.nodes...)
	c.start(c.nodes[:2]...)
	c.expectNoLeader()
	for _, node := range c.nodes[:2] {
		node.startTime = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	}
	c.nodes[0].core.AcceptUnverifiedDisks()
	if jumps := c.listJumps(); len(jumps) == 0 || int64(jumps[0].ClockMicros) < c.nodes[0].startTime.UnixMicro() {
		t.Errorf("the jumps are %v, expected one with the corrected clock", jumps)
	}
}

func TestJumpIgnoresWrongClocksOfMinority(t *testing.T) {
	for _, test := range []struct {
		years    []int
		expected int
	}{
		{[]int{2100, 2027, 2027}, 2027}, {[]int{2027, 2100, 2027}, 2027}, {[]int{2027, 2027, 2100}, 2027},
		{[]int{1970, 1970, 2027}, 2027}, {[]int{2027, 1970, 1970}, 2027}, {[]int{1970, 2100, 2027}, 2027}, {[]int{2100, 2027}, 2027},
		{[]int{1970, 1970, 1970}, 1970}, {[]int{1900}, 1970}, {[]int{2100}, 2100},
	} {
		c := newClusterForJumps(t, len(test.years), Config{})
		c.cutPower(c.nodes...)
		for index, year := range test.years {
			c.nodes[index].startTime = time.Date(year, time.March, 1, 0, 0, 0, 0, time.UTC)
		}
		c.start(c.nodes...)
		if jumps := c.listJumps(); len(jumps) == 0 || time.UnixMicro(int64(jumps[0].ClockMicros)).UTC().Year() != test.expected {
			t.Errorf("clocks in %v give the jumps %v, expected one in %d", test.years, jumps, test.expected)
		}
	}
}

func TestPausedLeaderJumpsAfterRollbackOfLaterTerm(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := newClusterForJumps(t, voterCount, Config{})
		c.runFor(100 * time.Millisecond)
		leader, commitCount, restore := c.getLeader(), len(c.committed), c.copyDisks()
		others := c.getOtherNodes(leader)
		leader.isPaused = true
		c.commitCommand()
		restore(others...)
		c.cutPower(others...)
		c.forgetCommitsAfter(commitCount)
		// The copies have forgotten the later term.
		clear(c.leaderIncarnations)
		c.packets, leader.isPaused = nil, false
		c.start(others...)
		if jumps := c.listJumps(); len(jumps) == 0 {
			t.Errorf("the leader of %d voters committed with the copies, and skipped no revision", voterCount)
		}
	}
}

// Bug 2120.
func TestUnverifiedElectionLeavesClusterVersion3AndJumpsIfAllMembersAllowIt(t *testing.T) {
	for _, test := range []struct {
		voterCount, startedCount, heldCount int
		expectsJump                         bool
	}{{1, 1, 0, true}, {3, 3, 0, true}, {5, 5, 0, true}, {3, 3, 1, false}} {
		c := newClusterForJumps(t, test.voterCount, Config{MaxVersion: version.Cluster3})
		c.cutPower(c.nodes...)
		c.start(c.nodes[:test.heldCount]...)
		c.template.MaxVersion = version.MaxCluster
		c.start(c.nodes[test.heldCount:test.startedCount]...)
		jumps := c.listJumps()
		if actual := c.getLeader().core.members.getLatest().GetVersion(); len(jumps) > 0 != test.expectsJump || actual > version.Cluster3 != test.expectsJump {
			t.Errorf("%+v: the jumps are %v in cluster version %d", test, jumps, actual)
		}
	}
}

// Bug 2311.
func TestUnverifiedElectionInClusterVersion3WaitsForStartingMembers(t *testing.T) {
	for _, test := range []struct {
		voterCount, learnerCount int
		// maxVersion is that of the last member, which starts late unless isAbsent.
		maxVersion            version.Cluster
		isAbsent, expectsJump bool
	}{
		{5, 0, version.MaxCluster, false, true}, {3, 1, version.MaxCluster, false, true}, {1, 1, version.MaxCluster, false, true},
		{3, 1, version.MaxCluster, true, true}, {3, 1, version.Cluster3, false, false}, {5, 0, version.Cluster3, false, false},
	} {
		c := newClusterForJumps(t, test.voterCount, Config{MaxVersion: version.Cluster3})
		c.addLearners(test.learnerCount)
		c.runFor(time.Second)
		c.cutPower(c.nodes...)
		c.template.MaxVersion = version.MaxCluster
		lastIndex := len(c.nodes) - 1
		c.start(c.nodes[:lastIndex]...)
		c.runFor(3 * time.Second)
		if c.template.MaxVersion = test.maxVersion; !test.isAbsent {
			c.start(c.nodes[lastIndex])
		}
		if jumps := c.listJumps(); len(jumps) > 0 != test.expectsJump {
			t.Errorf("%+v: the jumps are %v", test, jumps)
		}
	}
}

// Bug 2422.
func TestWaitForStartingMembersBeginsWithTheFirstQuorum(t *testing.T) {
	for _, test := range []struct {
		voterCount, learnerCount int
		// maxVersion is that of the last member, which starts 1 s after a quorum.
		maxVersion version.Cluster
	}{{3, 1, version.Cluster3}, {5, 0, version.MaxCluster}} {
		c := newClusterForJumps(t, test.voterCount, Config{MaxVersion: version.Cluster3})
		c.addLearners(test.learnerCount)
		c.runFor(time.Second)
		c.cutPower(c.nodes...)
		c.template.MaxVersion = version.MaxCluster
		lastIndex := len(c.nodes) - 1
		c.start(c.nodes[0])
		c.runFor(7 * time.Second)
		c.start(c.nodes[1:lastIndex]...)
		c.runFor(time.Second)
		c.template.MaxVersion = test.maxVersion
		c.start(c.nodes[lastIndex])
		jumps := c.listJumps()
		if actual := c.getLeader().core.members.getLatest().GetVersion(); actual != test.maxVersion || len(jumps) > 0 != (test.maxVersion > version.Cluster3) {
			t.Errorf("%+v: the jumps are %v in cluster version %d", test, jumps, actual)
		}
	}
}

// Bug 2441.
func TestWaitForStartingMembersBeginsAgainAfterASecondOutage(t *testing.T) {
	for _, startsReplica := range []bool{true, false} {
		c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
		c.addLearners(1)
		c.runFor(time.Second)
		c.cutPower(c.nodes...)
		c.template.MaxVersion = version.MaxCluster
		c.start(c.nodes[:3]...)
		c.runFor(2500 * time.Millisecond)
		c.cutPower(c.nodes[1:3]...)
		c.runFor(7 * time.Second)
		c.start(c.nodes[1:3]...)
		c.runFor(4 * time.Second)
		c.expectOutcomeOfWaitForReplica(startsReplica)
	}
}

// expectOutcomeOfWaitForReplica requires that the voters still wait for the last node, a replica that allows only cluster version 3.
// If startsReplica, they must then commit in that version. Otherwise they must leave it with a jump.
func (c *testCluster) expectOutcomeOfWaitForReplica(startsReplica bool) {
	if leader := c.getLeader(); leader != nil {
		c.failf("member %d leads before the timeout for the replica", leader.id)
	}
	expected := version.MaxCluster
	if startsReplica {
		expected, c.template.MaxVersion = version.Cluster3, version.Cluster3
		c.start(c.nodes[len(c.nodes)-1])
	}
	jumps := c.listJumps()
	if actual := c.getLeader().core.members.getLatest().GetVersion(); actual != expected || len(jumps) > 0 == startsReplica {
		c.failf("startsReplica=%t: the jumps are %v in cluster version %d, expected version %d", startsReplica, jumps, actual, expected)
	}
}

// electLeaderWithoutCommit returns the next leader once the others follow it. None of its entries arrives.
func (c *testCluster) electLeaderWithoutCommit() *testNode {
	c.block(func(message *Message) bool { return message.Type == MessageAppend })
	c.runUntil("a leader is elected", 7*time.Second, func() bool { return c.getLeader() != nil })
	leader := c.getLeader()
	c.runFor(50 * time.Millisecond)
	return leader
}

// Bug 2547.
func TestWaitForStartingMembersDoesNotRepeatAfterALeaderWithoutACommit(t *testing.T) {
	for _, needsOperator := range []bool{false, true} {
		c := newClusterForJumps(t, 5, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		c.cutPower(c.nodes...)
		c.template.MaxVersion = version.MaxCluster
		c.start(c.nodes[:4]...)
		failed := c.electLeaderWithoutCommit()
		if needsOperator {
			c.crash(failed)
			others := c.getOtherNodes(failed, c.nodes[4])
			c.waitForRecoveryAction(RecoveryAcceptUnverified, others...)
			others[0].core.AcceptUnverifiedDisks()
		} else {
			c.runUntil("the leader steps down", time.Second, func() bool { return c.getLeader() == nil })
		}
		c.heal()
		if duration := c.commitCommand(); duration > 2*time.Second {
			t.Errorf("needsOperator=%t: the first commit took %v after the failed leader, expected at most 2s", needsOperator, duration)
		}
	}
}

// The first election has not waited, because the replica was running.
func TestWaitForStartingMembersFollowsALeaderWithoutACommitThatHasNotWaited(t *testing.T) {
	for _, startsReplica := range []bool{true, false} {
		c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
		c.addLearners(1)
		c.runFor(time.Second)
		c.cutPower(c.nodes...)
		c.start(c.nodes[3])
		c.template.MaxVersion = version.MaxCluster
		c.start(c.nodes[:3]...)
		c.block(func(message *Message) bool { return message.From != c.nodes[3].id })
		c.runFor(7 * time.Second)
		c.electLeaderWithoutCommit()
		c.cutPower(c.nodes[3])
		c.block(func(*Message) bool { return true })
		c.runFor(7 * time.Second)
		c.heal()
		c.runFor(4 * time.Second)
		c.expectOutcomeOfWaitForReplica(startsReplica)
	}
}

// commitRecord is a RevisionRecord without a revision.
type commitRecord RecordedCommit

func (r commitRecord) GetRecordedCommit() RecordedCommit     { return RecordedCommit(r) }
func (commitRecord) GetRecordedRevision() uint64             { return 0 }
func (commitRecord) RaiseClock(clockMicros, _ uint64) uint64 { return clockMicros }

// Bug 2120. The higher version allows any number of copies, so the cluster then needs the last voter or the operator.
func TestUnverifiedElectionLeavesClusterVersion3WithoutOneVoterAfterALostJump(t *testing.T) {
	for _, returnsVoter := range []bool{false, true} {
		c := newClusterForJumps(t, 5, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		record := commitRecord{Index: c.getLeader().core.log.getLastIndex() + 1, HasJumped: true}
		c.cutPower(c.nodes...)
		c.template.MaxVersion, c.template.RevisionRecord = version.MaxCluster, record
		c.start(c.nodes[:4]...)
		c.runFor(8 * time.Second)
		c.waitForRecoveryAction(RecoveryAcceptUnverified, c.nodes[:4]...)
		if returnsVoter {
			c.start(c.nodes[4])
		} else {
			c.nodes[0].core.AcceptUnverifiedDisks()
		}
		if len(c.listJumps()) == 0 {
			t.Errorf("returnsVoter=%t: no revision was skipped", returnsVoter)
		}
	}
}

// Bug 2120.
func TestUnverifiedElectionInClusterVersion3CompactsOnlyIfTheLogLacksARecordedCommit(t *testing.T) {
	for _, test := range []struct{ voterCount, startedCount, heldCount int }{{3, 3, 1}, {3, 3, 3}, {5, 4, 0}} {
		for lostCount := range uint64(2) {
			c := newClusterForJumps(t, test.voterCount, Config{MaxVersion: version.Cluster3})
			c.runFor(time.Second)
			c.template.RevisionRecord = commitRecord{Index: c.getLeader().core.log.getLastIndex() + lostCount}
			c.cutPower(c.nodes...)
			c.start(c.nodes[:test.heldCount]...)
			c.template.MaxVersion = version.MaxCluster
			c.start(c.nodes[test.heldCount:test.startedCount]...)
			c.commitCommand()
			committed := c.getLeader().core.members.getCommitted()
			if committed.GetVersion() != version.Cluster3 || committed.RecoveryEntry.Index > 0 != (lostCount > 0) {
				t.Errorf("%+v, lostCount=%d: the RecoveryEntry is %+v in cluster version %d", test, lostCount, committed.RecoveryEntry, committed.GetVersion())
			}
		}
	}
}

func TestUnverifiedElectionInClusterVersion3JumpsWithoutOneVoter(t *testing.T) {
	knownbug.ExpectFailure(t, 2120, "skipped no revision")
	c := newClusterForJumps(t, 5, Config{MaxVersion: version.Cluster3})
	c.cutPower(c.nodes...)
	c.template.MaxVersion = version.MaxCluster
	c.start(c.nodes[:4]...)
	if len(c.listJumps()) == 0 {
		t.Error("4 of 5 voters skipped no revision")
	}
}

// rebootBesideEarlierRelease restarts all voters in cluster version 3. The messages of earlier are those of release 0.5.0, and it polls first.
func (c *testCluster) rebootBesideEarlierRelease(earlier *testNode, isBlocked func(*Message) bool) {
	c.cutPower(c.nodes...)
	c.block(func(message *Message) bool {
		if message.From == earlier.id && message.IsDatagram() {
			message.Extension.Release = "0.5.0"
		}
		return isBlocked(message)
	})
	c.start(c.nodes...)
	for _, node := range c.getOtherNodes(earlier) {
		node.core.SetDegraded(true)
	}
}

// Bug 2421.
func TestEarlierReleaseLosesUnverifiedElectionInClusterVersion3(t *testing.T) {
	for _, voterCount := range []int{2, 3, 5} {
		c := newClusterForJumps(t, voterCount, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		c.rebootBesideEarlierRelease(c.nodes[0], func(*Message) bool { return false })
		if c.commitCommand(); c.getLeader() == c.nodes[0] {
			t.Errorf("the earlier release leads %d voters", voterCount)
		}
	}
}

func TestEarlierReleaseWinsAfterATimeoutIfNoOtherVoterCan(t *testing.T) {
	c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
	c.runFor(time.Second)
	earlier := c.nodes[0]
	c.rebootBesideEarlierRelease(earlier, func(message *Message) bool { return message.From != earlier.id && message.To != earlier.id })
	c.runUntil("the earlier release leads", 12*time.Second, func() bool { return c.getLeader() == earlier })
	c.commitCommand()
}

func TestEarlierReleaseWithTheLongestLogLosesUnverifiedElectionInClusterVersion3(t *testing.T) {
	knownbug.ExpectFailure(t, 2421, "the earlier release leads")
	c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
	earlier := c.getLeader()
	c.isolate(earlier)
	if err := c.propose(earlier, 1); err != nil {
		t.Fatal(err)
	}
	c.runFor(50 * time.Millisecond)
	c.rebootBesideEarlierRelease(earlier, func(*Message) bool { return false })
	if c.commitCommand(); c.getLeader() == earlier {
		t.Error("the earlier release leads, and skips no revision")
	}
}
