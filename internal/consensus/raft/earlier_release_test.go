package raft

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// simulateEarlierRelease replaces the release in the messages of node.
func (c *testCluster) simulateEarlierRelease(node *testNode) {
	c.route = func(m *Message) time.Duration {
		if m.From == node.id && m.Extension.Release != "" {
			m.Extension.Release = "0.3.0-dev"
		}
		return 0
	}
}

// acceptDisksAsEarlierRelease has the effect of the operator's command in an earlier release.
func acceptDisksAsEarlierRelease(nodes ...*testNode) {
	for _, node := range nodes {
		node.core.trust.prepareGeneration()
		node.core.trust.markVerified()
	}
}

func TestAcceptanceByEarlierReleaseRepeatsNoTerm(t *testing.T) {
	for seed := range uint64(40) {
		s := newCopyScenario(t, seed, Config{MaxVersion: version.Cluster2})
		s.simulateEarlierRelease(s.restored)
		s.current.isPaused = true
		s.replaceMachine(s.current)
		s.forgetCommitsAfter(s.commitCount)
		s.start(s.restored, s.lagging)
		s.expectNoLeader()
		acceptDisksAsEarlierRelease(s.restored)
		s.waitUntilPromoted(s.restored, s.lagging)
		s.commitCommand()
		s.expectStopWithLostWrites(s.current)
	}
}

func TestCommandFromFirstReleaseKeepsRequiredLog(t *testing.T) {
	s := newCopyScenario(t, 1, Config{MaxVersion: version.Cluster1})
	required := s.current.core.log.getEnd()
	s.crash(s.current)
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	core := s.restored.core
	core.AcceptDisksForLog(required)
	s.expectNoLeader()
	core.Step(s.now, Message{Type: MessageAcceptDisk, From: s.lagging.id, To: s.restored.id, Incarnation: s.lagging.core.config.Incarnation})
	s.expectNoLeader()
}

// restored is not among the command's endpoints, and lagging passes the command on as release 0.2.0 does.
func TestCommandOnlyFromFirstReleaseKeepsWritesOfRunningVoter(t *testing.T) {
	s := newCopyScenario(t, 1, Config{MaxVersion: version.Cluster1})
	s.isolate(s.current)
	s.start(s.restored, s.lagging)
	s.expectNoLeader()
	s.restored.core.Step(s.now, Message{Type: MessageAcceptDisk, From: s.lagging.id, To: s.restored.id, Incarnation: s.lagging.core.config.Incarnation})
	s.expectNoLeader()
}
