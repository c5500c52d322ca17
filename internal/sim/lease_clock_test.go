package sim

import (
	"fmt"
	"testing"
	"time"
)

// checkExpiry fails the run if any of the pauses counts against a lease of the workload.
func TestRepeatedPausesDoNotCountAgainstLeases(t *testing.T) {
	for _, test := range []struct {
		memberCount                        int
		pauseMilliseconds, runMilliseconds time.Duration
		pausesLeader                       bool
	}{
		{1, 16, 24, true}, {3, 16, 24, true}, {3, 45, 45, true}, {5, 90, 200, true},
		{3, 45, 100, false}, {5, 80, 100, false},
	} {
		t.Run(fmt.Sprintf("members=%d,pause=%dms,leader=%t", test.memberCount, test.pauseMilliseconds, test.pausesLeader), func(t *testing.T) {
			runScripted(t, test.memberCount, func(s *simulation) {
				requireExpiries(s, func() {
					pause, leader := clockGap{s.now, s.now + test.pauseMilliseconds*time.Millisecond}, s.findLeader()
					for _, h := range s.hosts {
						// A leader without a quorum serves no more than a paused one.
						h.process.clockGaps = append(h.process.clockGaps, pause)
						if test.pausesLeader || h.process != leader {
							h.pausedUntil = pause.end
						}
					}
					s.runFor((test.pauseMilliseconds + test.runMilliseconds) * time.Millisecond)
				})
			})
		})
	}
}

func TestLeasesExpireWhileMostStepsAreLate(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		runConfigured(t, memberCount, func(p *parameters) { p.stepLatency, p.raft.ElectionTimeout = 15*time.Millisecond, time.Second }, func(s *simulation) {
			requireExpiries(s, func() { s.runFor(time.Second) })
		})
	}
}

// requireExpiries calls advance until five leases that are granted after this call have expired.
func requireExpiries(s *simulation, advance func()) {
	const expectedCount, timeout = 5, 20 * time.Second
	firstIndex, deadline := len(s.workload.leases), s.now+timeout
	for expiredCount := 0; expiredCount < expectedCount; {
		if s.now > deadline {
			s.fail("scenario", "%d leases expired within %v, expected %d", expiredCount, timeout, expectedCount)
		}
		advance()
		expiredCount = 0
		for _, client := range s.workload.leases[firstIndex:] {
			if client.expiry != nil {
				expiredCount++
			}
		}
	}
}
