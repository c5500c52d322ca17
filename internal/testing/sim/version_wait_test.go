package sim

import "testing"

// These seeds showed bug 2547. A change of the schedule can hide it, so package raft has a test of the rule.
func TestFailedLeaderInClusterVersion3IsReplacedWithoutASecondWait(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1799720004935, 1799720011590, 1799720015261} {
		if violation := Run(seed, newTestOptions()).Violation; violation != nil {
			t.Fatalf("seed %d: %v", seed, violation)
		}
	}
}
