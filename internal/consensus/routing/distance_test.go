package routing

import (
	"testing"
	"time"
)

func TestCommitDistanceHasTheLinksThatAWriteNeeds(t *testing.T) {
	const delay = 150 * time.Millisecond
	distant, dead := fault{sendDelay: delay}, fault{isDead: true}
	for name, test := range map[string]struct {
		faults   []fault
		expected time.Duration
	}{
		"outside the quorum":     {[]fault{{}, {}, distant}, 0},
		"bare majority of three": {[]fault{{}, distant, dead}, delay},
		"bare majority of five":  {[]fault{{}, {}, distant, dead, dead}, delay},
	} {
		c := newCluster(t, 1, len(test.faults), 0, test.faults...)
		if actual := c.members[c.leaderID-1].signals.Delays.CommitDistance; (actual - test.expected).Abs() > delay/5 {
			t.Errorf("%s: CommitDistance=%v, expected about %v", name, actual, test.expected)
		}
	}
}
