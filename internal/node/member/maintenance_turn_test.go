package member

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// newTestTurns returns turns that see each other's flags in visibleClaims, which the caller updates.
func newTestTurns(now *time.Duration, visibleClaims []bool) (turns []*maintenanceTurn) {
	for index := range visibleClaims {
		turns = append(turns, &maintenanceTurn{
			id: uint64(index + 1), getTime: func() time.Duration { return *now }, logger: slog.New(slog.DiscardHandler),
			publishClaim: func(bool) {}, needsMemory: func() bool { return false },
			findLowestClaim: func() uint64 {
				others := slices.Clone(visibleClaims)
				others[index] = false
				return uint64(slices.Index(others, true) + 1)
			},
		})
	}
	return turns
}

func TestJobsThatAreDueTogetherRunOneAtATime(t *testing.T) {
	const memberCount, jobDuration, probeInterval = 5, 2 * time.Second, 20 * time.Millisecond
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var now time.Duration
		visibleClaims := make([]bool, memberCount)
		turns, remainingTimes := newTestTurns(&now, visibleClaims), slices.Repeat([]time.Duration{jobDuration}, memberCount)
		for ; slices.Max(remainingTimes) > 0; now += time.Millisecond {
			runningCount := 0
			for index, turn := range turns {
				if remainingTimes[index] == 0 {
					turn.Release()
				} else if (turn.isAcquired || random.IntN(20) == 0) && turn.TryAcquire(false) {
					runningCount++
					remainingTimes[index] -= time.Millisecond
				}
				if (now+time.Duration(index)*time.Millisecond)%probeInterval == 0 {
					visibleClaims[index] = turn.isClaimed
				}
			}
			if runningCount > 1 || now > (memberCount+1)*jobDuration {
				t.Fatalf("seed %d: %d jobs run at %v, expected at most one and an earlier end", seed, runningCount, now)
			}
		}
	}
}

func TestStuckPeerDelaysAJobForABoundedTime(t *testing.T) {
	var now time.Duration
	turns := newTestTurns(&now, []bool{true, false, false, false})
	for ; !turns[1].TryAcquire(false); now += time.Second {
	}
	turns[3].needsMemory = func() bool { return true }
	if now != maxTurnWait || !turns[2].TryAcquire(true) || !turns[3].TryAcquire(false) {
		t.Errorf("the job began after %v, expected %v, and urgent ones at once", now, maxTurnWait)
	}
}
