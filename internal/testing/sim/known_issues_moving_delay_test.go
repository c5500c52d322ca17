package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestDelayThatFollowsTheLeaderDelaysNoWriteForLong(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1512, "a write at a healthy member took")
	const delay, movePeriod, maxLatency = 200 * time.Millisecond, 5 * time.Second, 250 * time.Millisecond
	runConfigured(t, 5, configureTakeovers, func(s *simulation) {
		for moveIndex := range 4 {
			leader, end := s.findLeader(), s.now+movePeriod
			for _, peer := range s.hosts {
				l := leader.getLink(peer.id)
				l.degradedUntil, l.extraDelay = end, delay
			}
			for follower := s.findFollower(); s.now < end; s.runFor(10 * time.Millisecond) {
				if latency := follower.measureCommit(progressTimeout); latency > maxLatency {
					t.Errorf("a write at a healthy member took %v with moveIndex=%d, expected at most %v", latency, moveIndex, maxLatency)
				}
			}
		}
	})
}
