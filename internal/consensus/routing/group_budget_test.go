package routing

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestOnlyAMinorityOfAGroupOfLearnersDrains(t *testing.T) {
	const voterCount, learnerCount = 5, 4
	var members []health.MemberStatus
	for index := range voterCount + learnerCount {
		isFed := index >= voterCount
		members = append(members, newPeer(health.Report{IsServing: true, IsPromoted: true, RequestsDrain: isFed}, health.CodeHealthy))
		members[index].IsLearner, members[index].IsFed = isFed, isFed
	}
	drainedCount := 0
	for index := voterCount; index < len(members); index++ {
		if view := newView(index, members...); computeBudget(&view, condition{hasSymptom: true}).mayDrain {
			drainedCount++
		}
	}
	if drainedCount != 1 {
		t.Errorf("%d of %d slow learners may drain, expected 1", drainedCount, learnerCount)
	}
}
