package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
)

// This is a test of bug 2200.
func TestOnlyASuccessfulHandoffIsRecordedAsTheOperatorsChoice(t *testing.T) {
	c := newChangeCluster(t, 3)
	isRecorded := func(term uint64) bool {
		last := c.members[2].monitor.GetLastHandoff()
		return last.Term == term && last.FaultKinds == routing.RecordOperatorHandoff(health.HandoffRecord{}, term).FaultKinds
	}
	term := c.members[0].GetTerm()
	c.members[1].isStopped = true
	if !c.members[0].HandOff(2, "the test asked for it") {
		t.Fatal("no handoff has started")
	}
	c.runFor(time.Second)
	if c.members[0].GetTerm() != term || isRecorded(term) {
		t.Fatalf("term=%d isRecorded=%t after a failed handoff, expected term %d and no record", c.members[0].GetTerm(), isRecorded(term), term)
	}
	c.moveLeader(3)
	if !isRecorded(term) {
		t.Errorf("the successor has the record %+v, expected the operator's of term %d", c.members[2].monitor.GetLastHandoff(), term)
	}
}
