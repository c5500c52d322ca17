package sim

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestCappedFollowerDoesNotKeepTheLeadershipOfACappedLeader(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 1090, "a capped member leads")
	const timeout = 1500 * time.Millisecond
	for seed := range uint64(12) {
		for followerIndex := range 4 {
			runSeeded(t, seed, 5, configureTakeovers, func(s *simulation) {
				leader := s.findLeader().host
				follower := s.hosts[(int(leader.id)+followerIndex)%5]
				leader.networkInterface.sendBytesPerSecond, follower.networkInterface.sendBytesPerSecond = 20_000, 20_000
				s.runFor(timeout)
				if current := s.findLeader(); current != nil && (current.host == leader || current.host == follower) {
					s.fail("scenario", "a capped member leads after %v, with seed=%d and followerIndex=%d", timeout, seed, followerIndex)
				}
				leader.networkInterface, follower.networkInterface = networkInterface{}, networkInterface{}
			})
		}
	}
}

func TestStandbyTakesOverAfterTwoLongPausesWithAnySeed(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1130, "no member has taken over")
	for seed := range uint64(30) {
		runSeeded(t, seed, 3, configureTakeovers, func(s *simulation) { s.checkTakeover(s.findLeader().host, (*host).scheduleQuotaPauses) })
	}
}
