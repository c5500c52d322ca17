package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestLeaderWithTwoLossyLinksHandsOffBesideAnotherLossyLink(t *testing.T) {
	knownbug.ExpectFailure(t, 2361, "expected 1")
	c := newCluster(t, 1, 5, 0)
	c.run(10 * time.Second)
	c.setFault(1, fault{sendLossTo: map[uint64]float64{2: 0.6, 3: 0.6}})
	c.setFault(2, fault{sendLossTo: map[uint64]float64{1: 0.6, 4: 0.6}})
	c.setFault(3, fault{sendLossTo: map[uint64]float64{1: 0.6}})
	c.run(12 * time.Second)
	c.expectHandoffs(1)
}
