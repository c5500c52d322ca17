package routing

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
)

func newPeer(report health.Report, code health.Code) health.MemberStatus {
	report.IsPromoted, report.AppliedIndex = true, 1
	return health.MemberStatus{IsReachable: true, Report: report, HealthStatus: health.HealthStatus{}.AddSlowness(health.Slowness{Code: code})}
}

var (
	healthyPeer     = newPeer(health.Report{IsServing: true}, health.CodeHealthy)
	lossyPeer       = newPeer(health.Report{IsServing: true}, health.CodeSendLoss)
	drainingPeer    = newPeer(health.Report{IsServing: true, RequestsDrain: true}, health.CodeHealthy)
	redirectingPeer = newPeer(health.Report{IsServing: true, Mode: uint8(ModeRedirectCalls)}, health.CodeHealthy)
	laggingPeer     = newPeer(health.Report{}, health.CodeHealthy)
	absentPeer      = health.MemberStatus{Report: health.Report{IsPromoted: true}}
	importingPeer   = health.MemberStatus{IsReachable: true}

	symptom, surge = condition{hasSymptom: true}, condition{hasSymptom: true, isSurging: true}
)

// newView returns the signals of the member at index, which has a fleet's connections. IDs are indexes.
func newView(index int, members ...health.MemberStatus) Signals {
	members = slices.Clone(members)
	for i := range members {
		members[i].ID = uint64(i)
	}
	self := health.MemberStatus{Member: members[index].Member}
	return Signals{Self: self, Peers: slices.Delete(members, index, index+1), Clients: Clients{ConnectionCount: 40_000}}
}

func TestComputeBudget(t *testing.T) {
	single := newView(0, lossyPeer, healthyPeer, healthyPeer, healthyPeer, healthyPeer)
	pair := newView(0, lossyPeer, lossyPeer, healthyPeer, healthyPeer, healthyPeer)
	majority := newView(0, lossyPeer, lossyPeer, laggingPeer, healthyPeer, healthyPeer)
	isolated := newView(0, laggingPeer, absentPeer, absentPeer)
	furthestBehind, congested, congestedPair, small := majority, single, pair, single
	furthestBehind.Lag, small.Clients.ConnectionCount = time.Second, MoveBurst
	congested.Self.Report.IsCPUCongested, congestedPair.Self.Report.IsCPUCongested = true, true
	secondBehind := furthestBehind
	secondBehind.Self.Report.AppliedIndex = 1
	redirectingPair := newView(0, laggingPeer, redirectingPeer, healthyPeer)
	type permissions struct{ redirect, streams, drain, stayDrained bool }
	for name, test := range map[string]struct {
		signals  Signals
		own      condition
		expected permissions
	}{
		"one faulty member":            {single, symptom, permissions{true, true, true, true}},
		"two faulty members":           {pair, symptom, permissions{true, true, true, true}},
		"majority":                     {majority, symptom, permissions{}},
		"symptom has ended":            {single, condition{}, permissions{true, false, true, true}},
		"symptom of two has ended":     {pair, condition{}, permissions{false, false, true, true}},
		"surge":                        {single, surge, permissions{true, false, true, true}},
		"surge over few connections":   {small, surge, permissions{true, true, true, true}},
		"surge on two members":         {redirectingPair, surge, permissions{stayDrained: true}},
		"slowest of a majority":        {furthestBehind, surge, permissions{redirect: true}},
		"second slowest of a majority": {secondBehind, surge, permissions{}},
		"importing peer is absent":     {newView(0, laggingPeer, importingPeer, healthyPeer), symptom, permissions{true, true, false, false}},
		"sole member":                  {newView(0, laggingPeer), symptom, permissions{}},
		"congested CPU":                {congested, symptom, permissions{true, false, true, true}},
		"congested CPU of a second":    {congestedPair, symptom, permissions{false, false, true, true}},
		"absent peer shares nothing":   {newView(0, laggingPeer, absentPeer, healthyPeer), symptom, permissions{true, true, false, false}},
		"isolated during a surge":      {isolated, condition{isCutOff: true, isSurging: true}, permissions{true, true, false, false}},
		"unavailable for long":         {majority, condition{isSurging: true, unavailableDuration: maxUnavailableDuration}, permissions{streams: true}},
		"all are unavailable":          {newView(0, laggingPeer, laggingPeer, laggingPeer), condition{unavailableDuration: time.Hour}, permissions{}},
	} {
		budget := computeBudget(&test.signals, test.own)
		if actual := (permissions{budget.mayRedirect, budget.mayMoveStreams, budget.mayDrain, budget.mayStayDrained}); actual != test.expected {
			t.Errorf("%s: permissions=%+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestEveryStateOfFiveMembersKeepsTheClusterBudget(t *testing.T) {
	states := [...]health.MemberStatus{healthyPeer, lossyPeer, drainingPeer, laggingPeer, absentPeer}
	for combination := range 5 * 5 * 5 * 5 * 5 {
		var members [5]health.MemberStatus
		for i := range members {
			members[i], combination = states[combination%len(states)], combination/len(states)
		}
		totalRate, drainedCount, absentCount := 0.0, 0, 0
		for i, state := range members {
			signals := newView(i, members[:]...)
			switch budget := computeBudget(&signals, symptom); {
			case !state.IsReachable:
				absentCount++
			case state.Report.RequestsDrain && budget.mayDrain:
				totalRate, drainedCount = totalRate+budget.moveRate, drainedCount+1
			case !state.Report.IsServing && budget.mayMoveStreams:
				totalRate += budget.moveRate
			}
		}
		if totalRate > ClusterMoveRate || drainedCount > 0 && drainedCount+absentCount > 2 {
			t.Fatalf("members=%+v: totalRate=%v drainedCount=%d", members, totalRate, drainedCount)
		}
	}
}

func TestLowerIDDrainsFirst(t *testing.T) {
	for index, expected := range []bool{true, false} {
		signals := newView(index, drainingPeer, drainingPeer, healthyPeer, healthyPeer, absentPeer)
		if actual := computeBudget(&signals, symptom).mayDrain; actual != expected {
			t.Errorf("member %d has MayDrain=%t, expected %t", index, actual, expected)
		}
	}
}

func TestPacerBoundsBurstAndRate(t *testing.T) {
	var pacer Pacer
	now := time.Unix(1e9, 0)
	for i, step := range []struct {
		elapsed                       time.Duration
		requestedCount, expectedCount int
	}{{0, 6, 6}, {0, 1e6, MoveBurst - 6}, {0, 1, 0}, {125 * time.Millisecond, 1e6, 125}, {time.Hour, 1e6, MoveBurst}} {
		now = now.Add(step.elapsed)
		if count := pacer.TakeMoves(now, 1000, step.requestedCount); count != step.expectedCount {
			t.Errorf("step %d: TakeMoves returned %d, expected %d", i, count, step.expectedCount)
		}
	}
}

func TestSurgeDetector(t *testing.T) {
	const stepsPerSecond = 20
	var detector surgeDetector
	var requestCount, connectionCount uint64
	var now time.Duration
	for i, phase := range []struct {
		seconds, requestRate, connectionRate uint64
		hasSymptom, expected                 bool
	}{
		{5, 0, 0, false, false}, {2, 800, 0, false, false}, // a light load starts
		{15, 4000, 0, false, false}, {2, 5000, 0, true, false}, // a peer's clients arrive
		{1, 15000, 0, false, true}, {4, 15000, 0, false, true}, {2, 5000, 0, false, true}, {4, 5000, 0, false, false},
		{20, 3000, 0, false, false}, {1, 3000, 4000, true, true}, {12, 3000, 0, true, true}, {5, 3000, 0, true, false},
		{20, 30000, 0, false, false}, {1, 30000, 0, true, false}, // a fault at a lasting peak is still a fault
	} {
		var isSurging bool
		for range phase.seconds * stepsPerSecond {
			now += time.Second / stepsPerSecond
			requestCount, connectionCount = requestCount+phase.requestRate/stepsPerSecond, connectionCount+phase.connectionRate/stepsPerSecond
			isSurging = detector.update(now, Arrivals{RequestCount: requestCount, ConnectionCount: connectionCount}, phase.hasSymptom)
		}
		if isSurging != phase.expected {
			t.Errorf("phase %d: isSurging=%t, expected %t", i, isSurging, phase.expected)
		}
	}
}

func TestArrivalsArePacedWhileASurgeDelaysAnyMember(t *testing.T) {
	for i, test := range []struct {
		peer                            health.MemberStatus
		hasSymptom, isSurging, expected bool
	}{{healthyPeer, true, true, true}, {laggingPeer, false, true, true}, {absentPeer, false, true, false}, {laggingPeer, true, false, false}} {
		signals := newView(0, healthyPeer, healthyPeer, test.peer)
		if actual := computeBudget(&signals, condition{hasSymptom: test.hasSymptom, isSurging: test.isSurging}).mustPaceArrivals; actual != test.expected {
			t.Errorf("case %d: MustPaceArrivals=%t, expected %t", i, actual, test.expected)
		}
	}
}

func TestRedirectedRequestsAreNoSurge(t *testing.T) {
	detector := surgeDetector{recentRate: 10_000, baselineRate: 10_000}
	if detector.update(time.Second, Arrivals{RequestCount: 20_000, RedirectCount: 20_000}, true) {
		t.Error("Update returned true for twice the requests, all of them redirected")
	}
}
