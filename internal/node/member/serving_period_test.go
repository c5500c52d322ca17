package member

import (
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/formation"
)

// Bug 1951.
func TestServingPeriodsAreInheritedAcrossDifferentClocks(t *testing.T) {
	var peer, own servingPeriod
	peerStart := time.Now()
	ownStart := peerStart.Add(-time.Hour)
	for _, seconds := range []time.Duration{0, 1, 10, 11} {
		peer.recordServing(peerStart.Add(seconds * time.Second))
	}
	peerNow, ownNow := peerStart.Add(12*time.Second), ownStart.Add(12*time.Second)
	own.recordServing(ownNow)
	own.addEarlierPeriods(peer.listEarlierPeriods(peerNow), ownNow)
	own.extendStart(ownNow.Add(-peer.getDuration(peerNow)))
	expected := formation.ServingPeriods{{Start: -20 * time.Second, End: -19 * time.Second}, {Start: -10 * time.Second, End: -8 * time.Second}}
	if periods := own.listEarlierPeriods(ownStart.Add(20 * time.Second)); !slices.Equal(periods, expected) {
		t.Errorf("the periods are %v, expected %v", periods, expected)
	}
}
