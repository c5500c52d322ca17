package sim

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// The leader that has appended the write is replaced while the follower lags, so its successor sends no log from its disk.
func TestWriteOfAFollowerThatMustImportHasAKnownOutcome(t *testing.T) {
	knownbug.ExpectFailure(t, 1027, "request timed out")
	runConfigured(t, 5, func(p *parameters) { p.raft.MaxLogBytes = 4 << 10 }, func(s *simulation) {
		const lag = 3 * time.Second
		leader, follower := s.findLeader(), s.findFollower()
		for _, peer := range s.hosts {
			peer.getLink(follower.id).channelStalledUntil = s.now + lag
		}
		getOutcome := follower.proposeHashCheck()
		s.runFor(100 * time.Millisecond)
		leader.killProcess()
		s.runFor(2 * lag)
		if isDone, err := getOutcome(); !isDone || err != nil && !errors.Is(err, apierror.ErrRedirect) {
			s.fail("scenario", "isDone=%t err=%v, expected a success or ErrRedirect", isDone, err)
		}
	})
}

func TestWritesContinueAfterACompareOfALostValueWithoutAHint(t *testing.T) {
	knownbug.ExpectFailure(t, 120, "no write at member")
	runConfigured(t, 3, configureLostCompare, func(s *simulation) { s.requireCommitAfterLostCompare(false) })
}
