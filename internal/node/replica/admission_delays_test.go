package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
)

func TestOnlyAHealthyVoterTrails(t *testing.T) {
	const lagTicks = 8
	for name, test := range map[string]struct {
		change   func(*health.MemberStatus)
		expected time.Duration
	}{
		"healthy":   {func(*health.MemberStatus) {}, (lagTicks - 1) * TickInterval},
		"distant":   {func(peer *health.MemberStatus) { peer.QuorumRoundTrip = lagTicks * TickInterval }, 0},
		"only link": {func(peer *health.MemberStatus) { peer.RecentRoundTrip = lagTicks * TickInterval }, 0},
		"lossy":     {func(peer *health.MemberStatus) { peer.HealthStatus.Code = health.CodeSendLoss }, 0},
		"learner":   {func(peer *health.MemberStatus) { peer.IsLearner = true }, 0},
		"drained":   {func(peer *health.MemberStatus) { peer.Report.RequestsDrain = true }, 0},
	} {
		var meter trailingMeter
		signals := &routing.Signals{Peers: []health.MemberStatus{{IsReachable: true, Report: health.Report{IsServing: true}}}}
		test.change(&signals.Peers[0])
		for tick := range uint64(100) {
			signals.Self.Report.AppliedIndex, signals.Peers[0].Report.AppliedIndex = tick+lagTicks, tick
			meter.update(time.Duration(tick)*TickInterval, 0, 0, signals)
		}
		if actual := time.Duration(meter.lag.Load()); actual != test.expected {
			t.Errorf("%s: lag=%v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLearnerCountsTheStealOfItsPath(t *testing.T) {
	const leaderID, sourceID, otherLearnerID, delay = 1, 6, 7, 50 * time.Millisecond
	for name, test := range map[string]struct {
		starvedIDs []uint64
		sourceID   uint64
		expected   time.Duration
	}{
		"leader":              {[]uint64{leaderID}, sourceID, delay},
		"source":              {[]uint64{sourceID}, sourceID, delay},
		"three followers":     {[]uint64{2, 3, 4}, sourceID, delay},
		"outside the path":    {[]uint64{2, 3, otherLearnerID}, sourceID, 0},
		"the member is voter": {[]uint64{leaderID}, 0, 0},
	} {
		peers := make([]health.MemberStatus, otherLearnerID)
		for index := range peers {
			peers[index].ID, peers[index].IsLearner, peers[index].IsReachable = uint64(index+1), index+1 >= sourceID, true
		}
		for _, id := range test.starvedIDs {
			peers[id-1].Report.StealDelay = delay
		}
		if actual := measureUpstreamSteal(peers, test.sourceID, leaderID); actual != test.expected {
			t.Errorf("%s: delay=%v, expected %v", name, actual, test.expected)
		}
	}
}
