package api

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/rpc/frontend"
)

// countMoves grants the budgets of decision at now, and spends that of queue.
func countMoves(m *mover, queue *moveQueue, now time.Time, decision routing.Decision) (moveCount int) {
	m.grantBudgets(now, decision)
	queue.moveAllowed(func(*call) bool {
		moveCount++
		return true
	})
	return moveCount
}

func TestStreamsDepartOnlyAtTheMoveRate(t *testing.T) {
	const streamCount = 10 * routing.MoveBurst
	m, now := &mover{departures: moveQueue{streams: make([]*call, streamCount)}}, time.Now()
	step := func(decision routing.Decision, expectedCount int) {
		t.Helper()
		now = now.Add(time.Second)
		if moveCount := countMoves(m, &m.departures, now, decision); moveCount != expectedCount {
			t.Errorf("%+v: moveCount=%d, expected %d", decision, moveCount, expectedCount)
		}
	}
	step(routing.Decision{}, 0)
	step(routing.Decision{MoveRate: 100}, routing.MoveBurst)
	step(routing.Decision{MoveRate: 100}, 100)
	step(routing.Decision{}, 0)
	step(routing.Decision{HasNoState: true}, streamCount-routing.MoveBurst-100)
}

func TestRebalancingHasNoBurst(t *testing.T) {
	for _, rate := range []float64{0, 0.5, 200} {
		m, now, moveCount := &mover{excess: moveQueue{streams: make([]*call, 10000)}}, time.Now(), 0
		for range 10 * time.Second / frontend.SampleInterval {
			now = now.Add(frontend.SampleInterval)
			moveCount += countMoves(m, &m.excess, now, routing.Decision{RebalanceRate: rate})
		}
		if float64(moveCount) < 10*rate || float64(moveCount) > 10.1*rate {
			t.Errorf("RebalanceRate=%v: moveCount=%d in 10 s", rate, moveCount)
		}
	}
}

func TestStreamsStayOnceTheModeAllowsIt(t *testing.T) {
	m, now := mover{registry: new(streamRegistry)}, time.Now()
	m.registry.add(&call{method: new(method)})
	for _, step := range []struct {
		mode          routing.Mode
		expectedCount int
	}{{routing.ModeUnavailable, 1}, {routing.ModeRedirectCalls, 0}} {
		m.moveStreams(now, routing.Decision{Mode: step.mode}, 0)
		if len(m.departures.streams) != step.expectedCount {
			t.Errorf("mode=%v: %d streams wait for a move, expected %d", step.mode, len(m.departures.streams), step.expectedCount)
		}
	}
}

func TestWatchStreamsDepartBeforeKeepAliveStreams(t *testing.T) {
	const watchCount = 20
	m := mover{registry: new(streamRegistry)}
	for range watchCount {
		m.registry.add(&call{method: &method{fullName: pb.Lease_LeaseKeepAlive_FullMethodName}})
		m.registry.add(&call{method: &method{fullName: pb.Watch_Watch_FullMethodName}})
	}
	m.moveStreams(time.Now(), routing.Decision{Mode: routing.ModeUnavailable}, 0)
	for index := range 2 * watchCount {
		if isWatch := m.departures.streams[index].isWatch(); isWatch != (index < watchCount) {
			t.Errorf("index=%d: isWatch=%t, expected the watch streams first", index, isWatch)
		}
	}
}

func TestStopMovesTheSameShareOfAnyFleetPerSecond(t *testing.T) {
	for connectionCount, expectedRate := range map[int]float64{10: minStopMoveRate, 5500: 1000, 22_000: 4000} {
		if rate := computeStopMoveRate(context.Background(), connectionCount); rate != expectedRate {
			t.Errorf("connectionCount=%d gives rate=%v, expected %v", connectionCount, rate, expectedRate)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if rate := computeStopMoveRate(ctx, 5500); rate <= 5500 {
		t.Errorf("rate=%v misses the deadline", rate)
	}
}

// Bug 1942: the delay for a balancer and the moves together exceeded Docker's stop timeout.
func TestDelayedStopMovesClientsWithinTheTargetDuration(t *testing.T) {
	for stopDelay, expectedRate := range map[time.Duration]float64{0: 500, 7 * time.Second: 2250, 8 * time.Second: routing.ClusterMoveRate, maxStopDelay: 0} {
		if rate := computeTargetMoveRate(4500, stopDelay); rate != expectedRate {
			t.Errorf("after a delay of %v, 4500 connections move at %v per second, expected %v", stopDelay, rate, expectedRate)
		}
	}
}
