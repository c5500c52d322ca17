package sim

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
)

func TestWriteOfAFollowerThatFallsBehindTheLogHasAKnownOutcome(t *testing.T) {
	runConfigured(t, 3, func(p *parameters) { p.raft.MaxLogBytes = 4 << 10 }, func(s *simulation) {
		const lag = time.Second
		leader, follower := s.findLeader(), s.findFollower()
		for _, peer := range s.hosts {
			peer.getLink(follower.id).channelStalledUntil = s.now + lag
		}
		getOutcome := follower.proposeHashCheck()
		s.runFor(2 * lag)
		if isDone, err := getOutcome(); !isDone || err != nil && !errors.Is(err, apierror.ErrRedirect) {
			s.fail("scenario", "leader=%d isDone=%t err=%v, expected a success or ErrRedirect", leader.id, isDone, err)
		}
	})
}
