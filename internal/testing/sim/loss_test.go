package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
)

func TestLossyFollowerRedirectsCallsAfterOneStall(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		leader, follower := s.findLeader(), s.findFollower()
		checkMode := func(after time.Duration, expected routing.Mode) {
			s.runFor(after)
			if status := follower.process.replica.GetStatus(); status.Mode != expected {
				s.fail("scenario", "mode=%v reason=%q, expected %v", status.Mode, status.ModeReason, expected)
			}
		}
		for _, peer := range s.hosts {
			for _, l := range []*link{follower.getLink(peer.id), peer.getLink(follower.id)} {
				l.degradedUntil, l.lossProbability = s.now+5*time.Second, 0.1
			}
		}
		s.runFor(3 * time.Second)
		leader.getLink(follower.id).channelStalledUntil = s.now + 80*time.Millisecond
		// A stall causes lag only from the first commit in it, and the workload may pause.
		leader.proposeHashCheck()
		checkMode(2*time.Second, routing.ModeRedirectCalls)
		checkMode(11*time.Second, routing.ModeServe)
	})
}
