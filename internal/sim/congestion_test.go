package sim

import (
	"testing"
	"time"

	"steadykv/internal/replica"
)

func TestCongestedLeaderOutlastsShortPause(t *testing.T) {
	for name, test := range map[string]struct {
		isCongested, isElectionExpected bool
		silence                         time.Duration
	}{
		"short":           {false, true, 500 * time.Millisecond},
		"short congested": {true, false, 500 * time.Millisecond},
		"long congested":  {true, true, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, 5, func(s *simulation) {
				leader := s.findLeader()
				term := leader.replica.GetTerm()
				leader.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = test.isCongested })
				s.runFor(50 * time.Millisecond)
				leader.pausedUntil = s.now + test.silence
				leader.clockGaps = append(leader.clockGaps, clockGap{s.now, leader.pausedUntil})
				follower := s.findFollower().process
				s.runFor(test.silence - time.Millisecond)
				if hasElected := follower.replica.GetTerm() != term; hasElected != test.isElectionExpected {
					s.fail("scenario", "hasElected=%t after %v of silence, expected %t", hasElected, test.silence, test.isElectionExpected)
				}
				// The leader may hand off when it resumes, because only it has paused.
				s.limitElections(1, func() { s.limitTimeouts(0, func() { s.runFor(time.Second) }) })
			})
		})
	}
}
