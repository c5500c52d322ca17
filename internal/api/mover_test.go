package api

import (
	"testing"
	"time"

	"steadykv/internal/member"
	"steadykv/internal/routing"
)

func TestMoverEndsStreamsOnlyWithinItsBudgetAndMode(t *testing.T) {
	m, now, endedCount := mover{registry: new(streamRegistry)}, time.Now(), 0
	for range 10 * routing.MoveBurst {
		m.registry.add(new(call), nil)
	}
	m.moveStream = func(*call, time.Time) bool {
		endedCount++
		return true
	}
	step := func(mayMove bool, expectedCount int) {
		t.Helper()
		now, endedCount = now.Add(time.Second), 0
		if m.moveStreams(now, routing.Budget{MayMoveStreams: mayMove, MoveRate: 100}); endedCount != expectedCount {
			t.Errorf("endedCount=%d, expected %d", endedCount, expectedCount)
		}
	}
	m.selectStreams(member.ModeRedirect)
	step(false, 0)
	step(true, routing.MoveBurst)
	step(true, 100)
	step(false, 0)
	m.selectStreams(member.ModeDeflectCalls)
	step(true, 0)
}
