package sim

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// About one schedule in 30 exceeds the timeout at this rate, because the name of the next standby waits in the queue.
func TestCappedFollowerDoesNotKeepTheLeadershipOfACappedLeader(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1090, "a capped member leads")
	checkCappedLeaderAndFollower(t, 12, 20_000)
}

func TestStandbyTakesOverAfterTwoLongPausesWithAnySeed(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 1130, "no member has taken over")
	for seed := range uint64(30) {
		runSeeded(t, seed, 3, configureTakeovers, func(s *simulation) { s.checkTakeover(s.findLeader().host, (*host).scheduleQuotaPauses) })
	}
}
