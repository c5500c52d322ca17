package raft

import (
	"testing"
	"time"

	"steadykv/internal/version"
)

func TestAcceptanceByEarlierReleaseRepeatsNoTerm(t *testing.T) {
	for seed := range uint64(40) {
		s := newCopyScenario(t, seed, Config{MaxVersion: version.Cluster2})
		s.route = func(m *Message) time.Duration {
			if m.From == s.restored.id && m.Extension.Release != "" {
				m.Extension.Release = "0.3.0-dev"
			}
			return 0
		}
		s.current.isPaused = true
		s.replaceMachine(s.current)
		s.forgetCommitsAfter(s.commitCount)
		s.start(s.restored, s.lagging)
		s.expectNoLeader()
		// This is the effect of the operator's command in that release.
		s.restored.core.trust.prepareGeneration()
		s.restored.core.trust.markVerified()
		s.waitUntilPromoted(s.restored, s.lagging)
		s.commitCommand()
		s.expectStopWithLostWrites(s.current)
	}
}
