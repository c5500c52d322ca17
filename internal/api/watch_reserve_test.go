package api

import (
	"testing"
	"time"
)

func TestWatchReserveIsOpenOnlyAfterThePeerCountFalls(t *testing.T) {
	var reserve watchReserve
	now := time.Now()
	for _, step := range []struct {
		name                    string
		elapsed                 time.Duration
		servingCount, peerCount int
		expected                bool
	}{
		{"start", 0, 0, 4, false},
		{"all serve", time.Second, 4, 4, false},
		{"one stops", time.Second, 3, 4, true},
		{"it stays down", time.Hour, 3, 4, true},
		{"it returns", time.Second, 4, 4, true},
		{"its streams have returned", watchReserveDuration, 4, 4, false},
		{"one is removed", time.Second, 3, 3, true},
		{"its streams have moved", watchReserveDuration, 3, 3, false},
	} {
		now = now.Add(step.elapsed)
		if isOpen := reserve.recordPeers(now, step.servingCount, step.peerCount); isOpen != step.expected {
			t.Errorf("%s: isOpen=%v, expected %v", step.name, isOpen, step.expected)
		}
	}
}
