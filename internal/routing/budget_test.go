package routing

import (
	"slices"
	"testing"
	"time"
)

var (
	healthyPeer  = Peer{IsServing: true}
	lossyPeer    = Peer{IsServing: true, HasLinkFault: true}
	drainingPeer = Peer{IsServing: true, RequestsDrain: true}
	laggingPeer  = Peer{}
	absentPeer   = Peer{IsAbsent: true}
)

// newView returns the view of the member at index, which has a symptom. IDs are indexes.
func newView(index int, members ...Peer) Cluster {
	members = slices.Clone(members)
	for i := range members {
		members[i].ID = uint64(i)
	}
	return Cluster{ID: uint64(index), Peers: slices.Delete(members, index, index+1), HasSymptom: true}
}

func TestComputeBudget(t *testing.T) {
	const fleetSize = 40_000
	single := newView(0, lossyPeer, healthyPeer, healthyPeer, healthyPeer, healthyPeer)
	pair := newView(0, lossyPeer, lossyPeer, healthyPeer, healthyPeer, healthyPeer)
	majority := newView(0, lossyPeer, lossyPeer, laggingPeer, healthyPeer, healthyPeer)
	isolated := newView(0, laggingPeer, absentPeer, absentPeer)
	isolated.IsCutOff = true
	furthestBehind := majority
	furthestBehind.IsFurthestBehind = true
	redirectingPair := newView(0, laggingPeer, Peer{IsServing: true, RedirectsCalls: true}, healthyPeer)
	type permissions struct{ redirect, streams, drain, stayDrained bool }
	for name, test := range map[string]struct {
		cluster  Cluster
		load     Load
		expected permissions
	}{
		"one faulty member":          {single, Load{ConnectionCount: fleetSize}, permissions{true, true, true, true}},
		"two faulty members":         {pair, Load{}, permissions{true, true, true, true}},
		"majority":                   {majority, Load{}, permissions{}},
		"symptom has ended":          {Cluster{Peers: single.Peers}, Load{}, permissions{true, false, true, true}},
		"symptom of two has ended":   {Cluster{Peers: pair.Peers}, Load{}, permissions{false, false, true, true}},
		"surge":                      {single, Load{IsSurging: true, ConnectionCount: fleetSize}, permissions{true, false, true, true}},
		"surge over few connections": {single, Load{IsSurging: true, ConnectionCount: MoveBurst}, permissions{true, true, true, true}},
		"surge on two members":       {redirectingPair, Load{IsSurging: true, ConnectionCount: fleetSize}, permissions{stayDrained: true}},
		"slowest of a majority":      {furthestBehind, Load{IsSurging: true}, permissions{redirect: true}},
		"congested CPU":              {single, Load{IsCPUCongested: true}, permissions{true, false, true, true}},
		"absent peer shares nothing": {newView(0, laggingPeer, absentPeer, healthyPeer), Load{}, permissions{true, true, false, false}},
		"isolated during a surge":    {isolated, Load{IsSurging: true, ConnectionCount: fleetSize}, permissions{true, true, false, false}},
		"unavailable for long":       {majority, Load{IsSurging: true, UnavailableDuration: maxUnavailableDuration}, permissions{streams: true}},
		"all are unavailable":        {newView(0, laggingPeer, laggingPeer, laggingPeer), Load{UnavailableDuration: time.Hour}, permissions{}},
	} {
		budget := ComputeBudget(test.cluster, test.load)
		if actual := (permissions{budget.MayRedirect, budget.MayMoveStreams, budget.MayDrain, budget.MayStayDrained}); actual != test.expected {
			t.Errorf("%s: permissions=%+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestEveryStateOfFiveMembersKeepsTheClusterBudget(t *testing.T) {
	states := [...]Peer{healthyPeer, lossyPeer, drainingPeer, laggingPeer, absentPeer}
	for combination := range 5 * 5 * 5 * 5 * 5 {
		var members [5]Peer
		for i := range members {
			members[i], combination = states[combination%len(states)], combination/len(states)
		}
		totalRate, drainedCount, absentCount := 0.0, 0, 0
		for i, state := range members {
			switch budget := ComputeBudget(newView(i, members[:]...), Load{}); {
			case state == absentPeer:
				absentCount++
			case state == drainingPeer && budget.MayDrain:
				totalRate, drainedCount = totalRate+budget.MoveRate, drainedCount+1
			case state == laggingPeer && budget.MayMoveStreams:
				totalRate += budget.MoveRate
			}
		}
		if totalRate > ClusterMoveRate || drainedCount > 0 && drainedCount+absentCount > 2 {
			t.Fatalf("members=%+v: totalRate=%v drainedCount=%d", members, totalRate, drainedCount)
		}
	}
}

func TestLowerIDDrainsFirst(t *testing.T) {
	for index, expected := range []bool{true, false} {
		cluster := newView(index, drainingPeer, drainingPeer, healthyPeer, healthyPeer, absentPeer)
		if actual := ComputeBudget(cluster, Load{}).MayDrain; actual != expected {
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
	var detector SurgeDetector
	var requestCount, connectionCount uint64
	now := time.Unix(1e9, 0)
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
			now = now.Add(time.Second / stepsPerSecond)
			requestCount, connectionCount = requestCount+phase.requestRate/stepsPerSecond, connectionCount+phase.connectionRate/stepsPerSecond
			isSurging = detector.Update(now, Arrivals{RequestCount: requestCount, ConnectionCount: connectionCount}, phase.hasSymptom)
		}
		if isSurging != phase.expected {
			t.Errorf("phase %d: isSurging=%t, expected %t", i, isSurging, phase.expected)
		}
	}
}

func TestArrivalsArePacedWhileASurgeDelaysAnyMember(t *testing.T) {
	for i, test := range []struct {
		peer                            Peer
		hasSymptom, isSurging, expected bool
	}{{healthyPeer, true, true, true}, {laggingPeer, false, true, true}, {absentPeer, false, true, false}, {laggingPeer, true, false, false}} {
		cluster := Cluster{Peers: []Peer{healthyPeer, test.peer}, HasSymptom: test.hasSymptom}
		if actual := ComputeBudget(cluster, Load{IsSurging: test.isSurging}).MustPaceArrivals; actual != test.expected {
			t.Errorf("case %d: MustPaceArrivals=%t, expected %t", i, actual, test.expected)
		}
	}
}

func TestRedirectedRequestsAreNoSurge(t *testing.T) {
	detector := SurgeDetector{recentRate: 10_000, baselineRate: 10_000, updateTime: time.Unix(1e9, 0)}
	if detector.Update(time.Unix(1e9+1, 0), Arrivals{RequestCount: 20_000, RedirectCount: 20_000}, true) {
		t.Error("Update returned true for twice the requests, all of them redirected")
	}
}
