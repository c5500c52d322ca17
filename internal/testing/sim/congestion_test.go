package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/node/replica"
)

func TestCongestedLeaderOutlastsShortPause(t *testing.T) {
	for name, test := range map[string]struct {
		isCongested, isElectionExpected bool
		inactivity                      time.Duration
		// A leader that is still in office after a pause of over 200 ms is slow, and hands off.
		maxHandoffCount int
	}{
		"150 ms":           {false, true, 150 * time.Millisecond, 0},
		"150 ms congested": {true, false, 150 * time.Millisecond, 0},
		"short":            {false, true, 500 * time.Millisecond, 0},
		"short congested":  {true, false, 500 * time.Millisecond, 1},
		"long congested":   {true, true, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, 5, func(s *simulation) {
				leader := s.findLeader()
				term := leader.replica.GetTerm()
				leader.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.IsCPUCongested = test.isCongested })
				s.runFor(50 * time.Millisecond)
				leader.pausedUntil = s.now + test.inactivity
				leader.clockGaps = append(leader.clockGaps, clockGap{s.now, leader.pausedUntil})
				follower := s.findFollower().process
				s.runFor(test.inactivity - time.Millisecond)
				if hasElected := follower.replica.GetTerm() != term; hasElected != test.isElectionExpected {
					s.fail("scenario", "hasElected=%t after %v of silence, expected %t", hasElected, test.inactivity, test.isElectionExpected)
				}
				s.limitElections(test.maxHandoffCount, func() { s.limitTimeouts(0, func() { s.runFor(time.Second) }) })
			})
		})
	}
}
