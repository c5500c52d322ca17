package frontend

import (
	"testing"
	"time"
)

func TestNameRoundsBecomeRareInAnOutage(t *testing.T) {
	l, now, roundCount := new(listener), time.Now(), 0
	for range 600 {
		if now = now.Add(time.Second); l.takeNameRoundTurn(now) {
			roundCount++
		}
	}
	if roundCount != 14 {
		t.Errorf("%d rounds in 10 minutes, expected 14", roundCount)
	}
	if now = now.Add(2 * maxIndirectInterval); !l.takeNameRoundTurn(now) || l.nameRoundInterval != minNameRoundInterval {
		t.Errorf("the next outage starts with the interval %v, expected %v", l.nameRoundInterval, minNameRoundInterval)
	}
}
