package raft

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

var migratedVersions = []version.Cluster{version.Cluster1, version.Cluster2}

// convertConfiguration returns what the encoding of earlier keeps of configuration.
func (c *testCluster) convertConfiguration(configuration *Configuration, earlier version.Cluster) *Configuration {
	converted := configuration.clone()
	converted.Version = earlier
	decoded, err := DecodeConfiguration(AppendConfiguration(nil, converted))
	if err != nil {
		c.failf("%v", err)
	}
	return decoded
}

// crashAtVersion kills every machine, and converts its disk to what a cluster at earlier would have written.
func (c *testCluster) crashAtVersion(earlier version.Cluster) {
	c.crash(c.listMachines()...)
	c.packets = nil
	entries := slices.Clone(c.committed)
	for _, node := range c.listMachines() {
		entries = append(entries, node.disk.entries...)
		node.initialConfiguration = c.convertConfiguration(node.initialConfiguration, earlier)
		if earlier == version.Cluster1 {
			node.disk.hardState.Generations = nil
		}
	}
	for _, entry := range entries {
		if entry.Type == EntryConfiguration {
			configuration, _ := DecodeConfiguration(entry.Data) // A core has decoded it before.
			entry.Data = AppendConfiguration(nil, c.convertConfiguration(configuration, earlier))
		}
	}
}

func (c *testCluster) expectMigrated(expected version.Cluster, nodes ...*testNode) {
	c.t.Helper()
	c.waitUntilPromoted(nodes...)
	c.commitCommand()
	c.runFor(50 * time.Millisecond)
	for _, node := range nodes {
		committed := node.core.Status().CommittedConfiguration
		if committed.GetVersion() != expected || committed.getGeneration(node.id) == 0 {
			c.failf("member %d has committed %+v, expected version %d with its generation", node.id, committed, expected)
		}
	}
}

// divergeLogs runs a load while one random member after another is isolated.
func (c *testCluster) divergeLogs() {
	for range 3 {
		c.isolate(c.nodes[c.random.IntN(len(c.nodes))])
		c.runWithLoad(time.Duration(c.random.IntN(200))*time.Millisecond, 0)
	}
	c.heal()
}

// The harness checks that every leader has all committed entries, and a configuration at version.MinCluster or above.
func TestInterruptedMigrationKeepsCommittedEntries(t *testing.T) {
	interruptionCount := 0
	for seed := range uint64(240) {
		c, _ := newRunningCluster(t, []int{1, 2, 3, 5}[seed%4], seed, Config{MaxLogBytes: []int{0, 0, 4000}[seed%3]})
		learner := c.addMember(true)
		c.start(learner)
		c.waitUntilPromoted(learner)
		c.divergeLogs()
		c.crashAtVersion(migratedVersions[seed/4%2])
		c.start(c.nodes...)
		for range 4 {
			leaderCount := len(c.leaderIncarnations)
			c.runUntil("another leader is elected", 10*time.Second, func() bool { return len(c.leaderIncarnations) > leaderCount })
			c.runWithLoad(time.Duration(c.random.IntN(7))*time.Millisecond, 0)
			if slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.core.members.getCommitted().GetVersion() < version.MinCluster }) {
				interruptionCount++
			}
			c.crash(c.nodes...)
			c.cutPower(c.nodes[:c.random.IntN(len(c.nodes)+1)]...)
			c.start(c.nodes...)
		}
		c.expectMigrated(version.MaxCluster, c.nodes...)
	}
	if interruptionCount < 240 {
		t.Errorf("only %d migrations were interrupted, expected at least 240", interruptionCount)
	}
}

func TestMigrationStopsAtVersionThatVotersAllow(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	c.crashAtVersion(version.Cluster1)
	c.start(c.nodes...)
	c.nodes[0].core.config.MaxVersion = version.MinCluster
	c.nodes[0].core.SetDegraded(true)
	c.expectMigrated(version.MinCluster, c.nodes...)
}

// The marker of the old machine matches its disk, and no configuration shows that it was replaced.
func TestReplacedDiskOfVersion1CannotOutvoteAcknowledgedWrite(t *testing.T) {
	c, current := newRunningCluster(t, 3, 1, Config{})
	old, replacement := c.promoteReplacement(current)
	lagging := c.getOtherNodes(current, replacement)[0]
	c.crash(lagging)
	c.commitCommand()
	c.crashAtVersion(version.Cluster1)
	c.assignAddress(old)
	c.start(old, lagging)
	c.expectNoLeader()
	c.start(current)
	c.expectMigrated(version.MaxCluster, c.nodes...)
}

func TestMigrationWithoutOneVoterNeedsOperatorOnlyAtVersion1(t *testing.T) {
	for _, earlier := range migratedVersions {
		c, absent := newRunningCluster(t, 3, 1, Config{})
		others := c.getOtherNodes(absent)
		c.crashAtVersion(earlier)
		c.start(others...)
		if earlier == version.Cluster1 {
			c.expectNoLeader()
			c.expectRecovery(RecoveryAcceptUnverified, others...)
			others[0].core.AcceptUnverifiedDisks()
		}
		c.expectMigrated(version.MaxCluster, others...)
		c.start(absent)
		c.expectMigrated(version.MaxCluster, c.nodes...)
	}
}

func TestMigrationOfVersion1WaitsForEveryVoter(t *testing.T) {
	c, absent := newRunningCluster(t, 5, 1, Config{})
	c.crashAtVersion(version.Cluster1)
	c.start(c.getOtherNodes(absent)...)
	c.expectNoLeader()
	c.start(absent)
	c.expectMigrated(version.MaxCluster, c.nodes...)
}

func TestMemberThatIsLimitedToEarlierVersionIsNotHeard(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{})
	c.crashAtVersion(version.Cluster2)
	c.start(c.nodes[:2]...)
	c.nodes[0].core.config.MaxVersion = version.Cluster2
	c.expectNoLeader()
}

// The leader has trimmed the entry of the recovery, and only the stored list describes it.
func TestMemberWithLostWritesStopsAfterMigration(t *testing.T) {
	s := newCopyScenario(t, 1, Config{MaxLogBytes: 4000})
	s.recoverWithoutCurrent()
	s.runWithLoad(300*time.Millisecond, 100)
	recovery := s.getLeader().core.members.getLatest().RecoveryEntry
	// The harness cannot restart a member whose committed entries it has forgotten.
	pausedCore := s.current.core
	s.crashAtVersion(version.Cluster1)
	s.restored.disk.recoveries, s.lagging.disk.recoveries = []RecoveryEntry{recovery}, []RecoveryEntry{recovery}
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	s.lagging.core.AcceptUnverifiedDisks()
	s.expectMigrated(version.MaxCluster, s.restored, s.lagging)
	s.runWithLoad(300*time.Millisecond, 100)
	s.current.core = pausedCore
	s.expectStopWithLostWrites(s.current)
}

// Releases before 0.4.0 keep the stored recovery entries when they import a history that abandoned them.
func TestStoredRecoveryOfAbandonedHistoryStopsNoFollower(t *testing.T) {
	c, _ := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 4000})
	c.runWithLoad(20*time.Millisecond, 0)
	c.runFor(50 * time.Millisecond)
	term, lagging, others := c.getLeader().core.term, c.nodes[0], c.nodes[1:]
	restore, commitCount := c.copyDisks(), len(c.committed)
	c.crash(lagging)
	c.commitCommand()
	c.acceptColdCopy(restore, commitCount, others...)
	c.runWithLoad(300*time.Millisecond, 100)
	c.crashAtVersion(version.Cluster2)
	for _, node := range others {
		node.disk.recoveries = []RecoveryEntry{{Index: 5, Term: term + minSkippedTerms, PreviousTerm: term}}
	}
	c.start(others...)
	c.commitCommand()
	c.start(lagging)
	c.waitUntilPromoted(lagging)
}
