package frontend

import (
	"testing"
	"time"
)

func TestNameRoundsBecomeRareInAnOutage(t *testing.T) {
	s, now, roundCount := new(nameRoundSchedule), time.Now(), 0
	for range 600 {
		now = now.Add(time.Second)
		if s.takeTurn(now, false) {
			roundCount++
		}
	}
	if roundCount != 14 {
		t.Errorf("%d rounds in 10 minutes, expected 14", roundCount)
	}
	now = now.Add(2 * maxIndirectInterval)
	if !s.takeTurn(now, false) || s.interval != minNameRoundInterval {
		t.Errorf("the next outage starts with the interval %v, expected %v", s.interval, minNameRoundInterval)
	}
}
