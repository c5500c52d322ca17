package routing

import (
	"testing"
	"time"
)

func TestMemberHasResumedOnlyAfterItsPausesHaveEnded(t *testing.T) {
	for name, slow := range map[string]fault{"pauses": throttling, "delay": delayAllTraffic(200 * millisecond), "loss": clientLoss} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5, 0)
			c.setFault(2, slow)
			for range 1000 {
				c.run(10 * millisecond)
				if c.getDecision(2).HasResumed {
					t.Fatalf("HasResumed is set during the fault, at %v", c.now)
				}
			}
			c.setFault(2, fault{})
			c.run(2 * time.Second)
			if decision := c.getDecision(2); !decision.IsDrained || decision.HasResumed != (slow.stopPeriod != 0) {
				t.Errorf("decision=%+v after the fault", decision)
			}
		})
	}
}
