package routing

import (
	"testing"
	"time"
)

func TestHealthyVoterWithHighestPriorityLeadsBesideADegradedOneInItsZone(t *testing.T) {
	c := newZonedCluster(t)
	c.setFault(4, delayEverySync(300*millisecond))
	c.run(5 * time.Second)
	c.setPriorities(0, 0, 1)
	c.run(2 * time.Minute)
	if c.leaderID != 3 {
		t.Errorf("member 3 does not lead despite its priority; the leader is %d", c.leaderID)
	}
}

// Member 3 leads for its priority until it stalls, and member 4 is in its zone.
func TestNewPriorityTakesEffectDuringTheFaultThatMovedTheLeadership(t *testing.T) {
	c := newZonedCluster(t)
	c.setPriorities(0, 0, 1)
	c.run(20 * time.Second)
	c.setFault(3, periodicStall)
	c.run(time.Minute)
	c.expectLeader(2, 1, 2, 5)
	c.setPriorities(0, 0, 1, 1)
	c.run(time.Second)
	c.expectLeader(3, 4)
}
