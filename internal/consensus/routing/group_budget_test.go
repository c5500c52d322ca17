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
		members = append(members, newPeer(health.Report{IsServing: true, RequestsDrain: isFed}, health.CodeHealthy))
		members[index].IsLearner, members[index].IsFed = isFed, isFed
	}
	drainedCount := 0
	for index := voterCount; index < len(members); index++ {
		view := newView(index, members...)
		view.Self.Report = health.Report{IsPromoted: true, HasCompleteHistory: true}
		if computeBudget(&view, condition{hasSymptom: true}).mayDrain {
			drainedCount++
		}
	}
	if drainedCount != 1 {
		t.Errorf("%d of %d slow learners may drain, expected 1", drainedCount, learnerCount)
	}
}

func TestJoiningLearnerDoesNotDrain(t *testing.T) {
	voter := newPeer(health.Report{IsServing: true, IsPromoted: true}, health.CodeHealthy)
	for _, hasJoined := range []bool{false, true} {
		view := newView(0, health.MemberStatus{Member: health.Member{IsLearner: true, IsFed: true}}, voter, voter, voter)
		view.Self.Report = health.Report{IsPromoted: true, HasCompleteHistory: hasJoined}
		if computeBudget(&view, condition{hasSymptom: true}).mayDrain != hasJoined {
			t.Errorf("hasJoined=%t, expected a drain only after the join", hasJoined)
		}
	}
}
