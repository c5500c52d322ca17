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

func TestLagIsNoSymptomIfStealDelaysAllPeersAsMuch(t *testing.T) {
	stolen := fault{stealDelay: 300 * time.Millisecond}
	for name, test := range map[string]struct {
		peer     fault
		lag      time.Duration
		expected Mode
	}{
		"shared steal":   {stolen, 150 * time.Millisecond, ModeServe},
		"longer lag":     {stolen, 250 * time.Millisecond, ModeRedirectCalls},
		"a healthy peer": {fault{}, 150 * time.Millisecond, ModeRedirectCalls},
	} {
		c := newCluster(t, 1, 3, 0, stolen, test.peer, stolen)
		c.setFault(3, fault{stealDelay: stolen.stealDelay, lag: test.lag})
		c.run(time.Second)
		if actual := c.getDecision(3).Mode; actual != test.expected {
			t.Errorf("%s: mode=%v, expected %v", name, actual, test.expected)
		}
	}
}
