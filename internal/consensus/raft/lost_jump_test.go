package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Bugs 2611 and 2612. An entry without the last voter would raise the version past it, and outrank its log.
func TestLostJumpAppendsNothingUntilTheLastVoterReturns(t *testing.T) {
	for _, lastMaxVersion := range []version.Cluster{version.Cluster3, version.MaxCluster} {
		c := newClusterForJumps(t, 5, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		lastIndex := c.getLeader().core.log.getLastIndex()
		c.cutPower(c.nodes...)
		c.template.MaxVersion, c.template.RevisionRecord = version.MaxCluster, commitRecord{Index: lastIndex + 1, HasJumped: true}
		c.start(c.nodes[:4]...)
		c.runFor(15 * time.Second)
		for _, node := range c.nodes[:4] {
			if actual := node.core.log.getLastIndex(); actual != lastIndex {
				t.Fatalf("the log of member %d ends at %d without the last voter, expected %d", node.id, actual, lastIndex)
			}
		}
		c.template.MaxVersion = lastMaxVersion
		c.start(c.nodes[4])
		c.commitCommand()
		if actual := c.getLeader().core.members.getCommitted().GetVersion(); actual != lastMaxVersion {
			t.Errorf("cluster version %d, expected %d, the highest of the last voter", actual, lastMaxVersion)
		}
	}
}

// Bug 2614. Only the member without a record can win. A record from before the last term of its log is stale.
func TestUnverifiedElectionInClusterVersion3CompactsOnlyIfTheLogLacksAVotersCurrentCommit(t *testing.T) {
	for _, test := range []struct {
		lostCount, termAge           uint64
		hasJumped, expectsCompaction bool
	}{{1, 0, false, true}, {0, 0, false, false}, {1, 1, false, false}, {1, 0, true, false}} {
		c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		log := &c.getLeader().core.log
		record := commitRecord{Index: log.getLastIndex() + test.lostCount, Term: log.getLastTerm() - test.termAge, HasJumped: test.hasJumped}
		c.cutPower(c.nodes...)
		c.block(func(message *Message) bool {
			return message.Type == MessagePreVoteRequest && message.From != c.nodes[0].id
		})
		c.start(c.nodes[:2]...)
		c.template.RevisionRecord = record
		c.start(c.nodes[2])
		c.commitCommand()
		if entry := c.nodes[0].core.members.getLatest().RecoveryEntry; entry.Index > 0 != test.expectsCompaction {
			t.Errorf("%+v: the RecoveryEntry is %+v", test, entry)
		}
	}
}

// Bug 2613. The quorum is complete only after the timeout of delaysEarlierRelease, and only the earlier release polls at first.
func TestEarlierReleaseLosesUnverifiedElectionWithALateVoter(t *testing.T) {
	for _, bootDelay := range []time.Duration{9 * time.Second, 13 * time.Second, 40 * time.Second} {
		c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
		c.runFor(time.Second)
		upgraded, late, areUpgradedPollsBlocked := c.nodes[0], c.nodes[2], true
		c.cutPower(c.nodes...)
		c.block(func(message *Message) bool {
			// The other two must not delay each other.
			if message.To == upgraded.id && message.IsDatagram() {
				message.Extension.Release = "0.5.0"
			}
			return areUpgradedPollsBlocked && message.From == upgraded.id && message.Type == MessagePreVoteRequest
		})
		c.start(c.nodes[:2]...)
		c.runFor(bootDelay)
		c.start(late)
		c.runFor(4 * time.Second)
		areUpgradedPollsBlocked = false
		if c.commitCommand(); c.getLeader() != upgraded {
			t.Errorf("bootDelay=%v: the earlier release leads", bootDelay)
		}
	}
}

// Release 0.4.0 has served since the rollback. It neither renews the record nor skips terms.
func TestPowerLossAfterAnUndoneUpgradeKeepsTheHistory(t *testing.T) {
	knownbug.ExpectFailure(t, 2690, "a power loss compacted the history")
	c := newClusterForJumps(t, 3, Config{MaxVersion: version.Cluster3})
	log := &c.getLeader().core.log
	record := commitRecord{Index: log.getLastIndex() + 100, Term: log.getLastTerm() + minSkippedTerms}
	c.commitCommand()
	c.cutPower(c.nodes...)
	c.template.RevisionRecord = record
	c.start(c.nodes...)
	c.commitCommand()
	if c.getLeader().core.members.getLatest().RecoveryEntry.Index != 0 {
		t.Error("a power loss compacted the history")
	}
}
