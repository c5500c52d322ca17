package routing

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

func TestHealthyVoterWithHighestPriorityLeadsBesideADegradedOneInItsZone(t *testing.T) {
	knownbug.ExpectFailure(t, 1319, "does not lead despite its priority")
	c := newZonedCluster(t)
	c.setFault(4, delayEverySync(300*millisecond))
	c.run(5 * time.Second)
	c.setPriorities(0, 0, 1)
	c.run(2 * time.Minute)
	if c.leaderID != 3 {
		t.Errorf("member 3 does not lead despite its priority; the leader is %d", c.leaderID)
	}
}
