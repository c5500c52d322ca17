package hedging

import (
	"testing"
	"time"
)

func TestStarvedClientKeepsItsMembersAndStillLeavesAFrozenOne(t *testing.T) {
	p, _ := connectTwoOfThree()
	members := p.StartPings(0, startTime)
	// The process does not run for 2 s, and its timer precedes the goroutines that read the responses.
	now := startTime.Add(2 * time.Second)
	if plan := p.Maintain(now); len(plan.Dials) > 0 || members[0].IsSuspect() || members[1].IsSuspect() {
		t.Fatalf("a pause of the client caused %d dials, and the penalties %d and %d", len(plan.Dials), members[0].penalty, members[1].penalty)
	}
	p.RecordPing(members[1], now)
	for ; !members[0].hasFailed(); p.Maintain(now) {
		now = p.GetWakeTime()
		if now.IsZero() || now.Sub(startTime) > 6*time.Second {
			t.Fatal("the member that has not answered is still used")
		}
	}
}
