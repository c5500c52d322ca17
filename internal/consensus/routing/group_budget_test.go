package routing

import (
	"testing"
	"time"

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

func TestStarvedLearnerDrainsOnlyIfItHasClients(t *testing.T) {
	for _, connectionCount := range []int{0, 1} {
		output := runPhases(runFor(time.Second, setPause(250*millisecond), func(s *Signals) {
			s.Self.IsFed, s.Self.Report.HasCompleteHistory, s.Clients.ConnectionCount = true, true, connectionCount
		}))
		if output.Decision.IsDrained != (connectionCount > 0) {
			t.Errorf("isDrained=%t with %d connections", output.Decision.IsDrained, connectionCount)
		}
	}
}
