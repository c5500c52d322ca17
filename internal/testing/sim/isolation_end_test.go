package sim

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// An import makes the outcome of a sent write unknown. A retransmission can delay the message that announces it.
func TestWriteAtTheEndOfAnIsolationHasAKnownOutcome(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond} {
		counters := runScripted(t, 3, func(s *simulation) {
			const isolation = 5 * time.Second
			leader, follower := s.findLeader(), s.findFollower()
			for _, peer := range s.hosts {
				s.cutLink(follower, peer, isolation)
			}
			leader.getLink(follower.id).channelStalledUntil = s.now + isolation + delay
			s.runFor(isolation)
			// As a waiting call does, the write is repeated until it is not redirected.
			getOutcome := follower.proposeHashCheck()
			for deadline := s.now + progressTimeout; s.now < deadline; s.runFor(time.Millisecond) {
				decision, _ := follower.process.replica.GetDecision()
				switch isDone, err := getOutcome(); {
				case !isDone:
				case err == nil:
					return
				case !errors.Is(err, apierror.ErrRedirect):
					s.fail("scenario", "delay=%v: the write failed with %v", delay, err)
				case decision.Mode != routing.ModeUnavailable:
					getOutcome = follower.proposeHashCheck()
				}
			}
			s.fail("scenario", "delay=%v: the write has no result", delay)
		})
		if counters["import finished"] == 0 {
			t.Errorf("delay=%v: the member needed no import", delay)
		}
	}
}
